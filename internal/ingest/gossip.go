package ingest

import (
	"encoding/binary"
	"fmt"
	"time"

	"example.com/meshrelay/internal/backbone"
	"example.com/meshrelay/internal/binenc"
	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/layout"
	"example.com/meshrelay/internal/regionclock"
)

const (
	// A starting server stops waiting for silent servers after silentMergeTimeout, which covers a
	// handshake with one retransmission on the longest link, and for all after mergeTimeout.
	silentMergeTimeout, mergeTimeout = 1500 * time.Millisecond, 5 * time.Second
	// A server asks for missing control entries at most once in syncInterval, and one peer at most once
	// in peerSyncInterval.
	syncInterval, peerSyncInterval = 100 * time.Millisecond, 500 * time.Millisecond
	// joinDuration is how long after a start, a pause or an isolation a server copies a sibling's channels
	// instead of waiting for key frames.
	joinDuration = 1500 * time.Millisecond
	// joinRequestDelay is how long it requests no key frame then, if it has a sibling to copy.
	joinRequestDelay = 400 * time.Millisecond
)

// peerGossip is what a peer's heartbeats have told.
type peerGossip struct {
	// hasMatched is true once the peer's control digest has been equal to this server's.
	hasMatched, isReady bool
	nextSyncTime        clock.Instant
	layoutStartMs       int64
}

type gossipState struct {
	peers        map[*backbone.Peer]*peerGossip
	nextSyncTime clock.Instant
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

// hasMergedControl reports whether the control log is as current as the reachable servers can make it.
func (machine *Machine) hasMergedControl(now clock.Instant) bool {
	uptime := now.Sub(machine.startTime)
	isWaiting := !machine.replica.IsLoaded()
	for _, peer := range machine.links.GetPeers() {
		state := machine.gossip.peers[peer]
		if state.hasMatched && state.isReady {
			return true
		}
		isWaiting = isWaiting || (!state.hasMatched && (uptime < silentMergeTimeout || peer.IsReachable(now)))
	}
	return !isWaiting || uptime >= mergeTimeout
}

// appendGossip appends the payload of a heartbeat.
func (machine *Machine) appendGossip(now clock.Instant, peer *backbone.Peer, buffer []byte) []byte {
	buffer = binenc.AppendBool(binenc.AppendBool(buffer, machine.replica.IsLoaded()), machine.isReady())
	buffer = layout.AppendClaim(binary.BigEndian.AppendUint64(buffer, machine.replica.GetDigest()), machine.layout.GetClaim())
	buffer = machine.meetingBudget.AppendReport(now, buffer)
	if !peer.IsSibling {
		return buffer
	}
	buffer = binary.AppendVarint(regionclock.AppendAnnouncement(buffer, machine.keeper.GetAnnouncement()), machine.gossip.layoutStartMs)
	return machine.relay.AppendBudgetReport(machine.layout.AppendState(buffer))
}

func (machine *Machine) handleGossip(now clock.Instant, peer *backbone.Peer, payload []byte) error {
	reader := binenc.NewReader(payload)
	isLoaded, isReady, digest, claim := reader.ReadBool(), reader.ReadBool(), reader.ReadUint64(), layout.ReadClaim(&reader)
	machine.meetingBudget.ReadReport(now, peer.ID, &reader)
	if err := reader.GetError(); err != nil {
		return fmt.Errorf("parse gossip: %w", err)
	}
	if machine.layout.MergeClaim(now, claim) {
		machine.links.BroadcastHeartbeat(now, machine.links.GetSiblings())
		machine.requestAwaitedKeyFrames(now)
	}
	if isLoaded && machine.replica.IsLoaded() {
		machine.compareControl(now, peer, digest, isReady)
	}
	if !peer.IsSibling {
		return nil
	}
	announcement, layoutStartMs, state := regionclock.ReadAnnouncement(&reader), reader.ReadVarint(), layout.ReadState(&reader)
	if err := machine.relay.ReadBudgetReport(now, peer, &reader); err != nil {
		return fmt.Errorf("parse gossip: %w", err)
	}
	if offset, isKnown := peer.Clock.GetOffset(now); isKnown {
		machine.keeper.HandleAnnouncement(now, regionclock.Sibling{Index: peer.ID.Index, Offset: offset, ErrorBound: peer.Clock.GetErrorBound(now)}, announcement)
	}
	if machine.gossip.peers[peer].layoutStartMs = layoutStartMs; machine.findLayoutLeader(now) == peer {
		machine.layout.AdoptState(now, state, machine.isJoining(now, peer))
	}
	return nil
}

func (machine *Machine) compareControl(now clock.Instant, peer *backbone.Peer, digest uint64, isReady bool) {
	state := machine.gossip.peers[peer]
	switch {
	case digest == machine.replica.GetDigest():
		state.hasMatched, state.isReady = true, isReady
	case now >= state.nextSyncTime && now >= machine.gossip.nextSyncTime && peer.IsReachable(now):
		state.nextSyncTime, machine.gossip.nextSyncTime = now.Add(peerSyncInterval), now.Add(syncInterval)
		machine.links.SendMessage(peer, machine.buildMessage(controlType, machine.replica.GetBucketsMessage()))
	}
}
