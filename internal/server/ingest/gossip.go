package ingest

import (
	"encoding/binary"
	"fmt"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/server/backbone"
	"example.com/meshrelay/internal/server/layout"
	"example.com/meshrelay/internal/server/regionclock"
)

const (
	// joinDuration is how long after a start, a pause or an isolation a server copies a sibling's channels
	// instead of waiting for key frames.
	joinDuration = 1500 * time.Millisecond
	// joinRequestDelay is how long it requests no key frame then, if it has a sibling to copy.
	joinRequestDelay = 400 * time.Millisecond
)

// peerGossip is what a peer's heartbeats have told.
type peerGossip struct {
	layoutStartMs int64
	// sharesClock is true if the peer keeps the same region clock.
	sharesClock bool
}

type gossipState struct {
	peers map[*backbone.Peer]*peerGossip
	// layoutStartMs is the calendar time in milliseconds from which the layout has run without interruption.
	// joinTime is the same instant. The sibling with the earliest layoutStartMs leads the layout.
	layoutStartMs int64
	joinTime      clock.Instant
}

func (machine *Machine) resetLayoutStart(now clock.Instant) {
	machine.gossip.layoutStartMs, machine.gossip.joinTime = machine.env.GetWallTime().UnixMilli(), now
}

// findLayoutLeader returns the most senior reachable sibling, or nil if this server is more senior.
func (machine *Machine) findLayoutLeader(now clock.Instant) (leader *backbone.Peer) {
	earliestStartMs, bestIndex := machine.gossip.layoutStartMs, machine.config.ID.Index
	for _, sibling := range machine.links.GetSiblings() {
		layoutStartMs := machine.gossip.peers[sibling].layoutStartMs
		if sibling.IsReachable(now) && (layoutStartMs < earliestStartMs || (layoutStartMs == earliestStartMs && sibling.ID.Index < bestIndex)) {
			leader, earliestStartMs, bestIndex = sibling, layoutStartMs, sibling.ID.Index
		}
	}
	return leader
}

// isJoining reports whether this server has just started, resumed or left an isolation, while leader
// has been running. It then has no attendees that a switch without a key frame would disturb.
func (machine *Machine) isJoining(now clock.Instant, leader *backbone.Peer) bool {
	gossip := &machine.gossip
	return now.Sub(gossip.joinTime) < joinDuration && leader != nil && gossip.peers[leader].layoutStartMs < gossip.layoutStartMs-joinDuration.Milliseconds()
}

// appendGossip appends the payload of a heartbeat.
func (machine *Machine) appendGossip(now clock.Instant, peer *backbone.Peer, buffer []byte) []byte {
	buffer = layout.AppendClaim(machine.replica.AppendReport(now, peer.ID, buffer), machine.layout.GetClaim())
	buffer = machine.meetingBudget.AppendReport(now, buffer)
	if machine.gossip.peers[peer].sharesClock {
		buffer = regionclock.AppendAnnouncement(buffer, machine.keeper.GetAnnouncement())
	}
	if !peer.IsSibling {
		return buffer
	}
	buffer = binary.AppendVarint(buffer, machine.gossip.layoutStartMs)
	return machine.relay.AppendBudgetReport(now, machine.layout.AppendState(buffer))
}

func (machine *Machine) handleGossip(now clock.Instant, peer *backbone.Peer, payload []byte) error {
	reader := binenc.NewReader(payload)
	report, claim := control.ReadReport(&reader), layout.ReadClaim(&reader)
	machine.meetingBudget.ReadReport(now, peer.ID, &reader)
	if err := reader.GetError(); err != nil {
		return fmt.Errorf("parse gossip: %w", err)
	}
	machine.noteHeartbeatTime(now, peer)
	if machine.layout.MergeClaim(now, claim) {
		machine.links.BroadcastHeartbeat(now, machine.links.GetSiblings())
		machine.requestAwaitedKeyFrames(now)
	}
	machine.replica.HandleReport(now, peer.ID, report)
	if reader.GetRemainingBytes() > 0 {
		machine.readClockAnnouncement(now, peer, &reader)
	}
	if !peer.IsSibling {
		return nil
	}
	layoutStartMs, state := reader.ReadVarint(), layout.ReadState(&reader)
	if err := machine.relay.ReadBudgetReport(now, peer, &reader); err != nil {
		return fmt.Errorf("parse gossip: %w", err)
	}
	if machine.gossip.peers[peer].layoutStartMs = layoutStartMs; machine.findLayoutLeader(now) == peer {
		machine.layout.AdoptState(now, state, machine.isJoining(now, peer))
	}
	return nil
}

func (machine *Machine) readClockAnnouncement(now clock.Instant, peer *backbone.Peer, reader *binenc.Reader) {
	announcement := regionclock.ReadAnnouncement(reader)
	if offset, isKnown := peer.Clock.GetOffset(now); isKnown && reader.GetError() == nil && machine.gossip.peers[peer].sharesClock {
		machine.keeper.HandleAnnouncement(now, regionclock.Sibling{
			RegionDistance: int(machine.config.ID.Region) - int(peer.ID.Region), Index: peer.ID.Index,
			Offset: offset, ErrorBound: peer.Clock.GetErrorBound(now), IsAsymmetric: machine.links.IsPathAsymmetric(now, peer),
		}, announcement)
	}
}
