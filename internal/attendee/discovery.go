package attendee

import (
	"net/netip"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// Probes are repeated after probeInterval, and then after half the time since discovery began, up to
	// maxProbeInterval. They continue on the TCP fallback, in case UDP begins to work.
	probeInterval    = 80 * time.Millisecond
	maxProbeInterval = 10 * time.Second
	// fallbackDelay is how long UDP has to answer before the TCP fallback is dialed as well.
	fallbackDelay = 170 * time.Millisecond
	// knownUDPDelay applies instead on a network where UDP has worked. If TCP then fails too, the servers may be down.
	// Their whole audience must not meet them with handshakes that no budget pays for, so each further attempt follows after
	// streamDialCost and a random part of outageFallbackSpread, and UDP is probed at least every outageProbeInterval.
	knownUDPDelay                             = 2 * time.Second
	outageFallbackSpread, outageProbeInterval = 2 * streamDialCost, 500 * time.Millisecond
	// One in outageRoundCount of those probes goes to the other servers than the assigned one too.
	outageRoundCount = 3
)

// discovery is what probes have shown about this attendee's network.
type discovery struct {
	startTime, nextProbe, fallbackTime clock.Instant
	localAddress                       netip.AddrPort
	prefixBits                         int
	// observed is this attendee's address as each server of the region saw it.
	observed map[uint8]netip.AddrPort
	hasReply bool
	// expectsUDP is true if the last session on this network used UDP.
	expectsUDP bool
	probeCount int
	// isRepeated is true if the previous discovery had no reply either.
	isRepeated bool
	// wasComplete is true if an earlier discovery on this network has classified the NAT, which one reply cannot. wasSymmetric
	// is its result.
	wasComplete, wasSymmetric bool
}

// startDiscovery probes every server of the region. The first reply names the cell.
func (attendee *Attendee) startDiscovery(streamDelay time.Duration) {
	attendee.state = Connecting
	found := &attendee.connection.discovery
	previous := *found
	*found = discovery{observed: map[uint8]netip.AddrPort{}, startTime: attendee.now, fallbackTime: attendee.now.Add(fallbackDelay)}
	found.localAddress, found.prefixBits = attendee.env.Network.GetLocalAddress()
	found.expectsUDP = (previous.hasReply || previous.expectsUDP) && previous.localAddress == found.localAddress
	if found.expectsUDP && previous.hasReply {
		found.wasComplete, found.wasSymmetric = previous.isComplete(), previous.getReachability() == wire.Symmetric
	} else if found.expectsUDP {
		found.wasComplete, found.wasSymmetric, found.isRepeated = previous.wasComplete, previous.wasSymmetric, true
	}
	if found.expectsUDP && previous.hasReply {
		found.fallbackTime = attendee.now.Add(knownUDPDelay)
	} else if found.expectsUDP {
		// Discovery starts again after each contactTimeout, which must not postpone a pending attempt.
		if found.fallbackTime = previous.fallbackTime; found.fallbackTime <= attendee.now {
			found.fallbackTime = found.fallbackTime.Add(streamDialCost + time.Duration(attendee.env.Random.Int64N(int64(outageFallbackSpread))))
		}
	}
	if attendee.config.IsPage && !attendee.outage.isActive() { // Links that work show that its address is the same.
		attendee.startPageDiscovery()
	}
	if attendee.config.IsPage || attendee.connection.transport.ExcludesUDP() {
		found.fallbackTime, found.nextProbe = attendee.now, clock.Never
	}
	found.fallbackTime = max(found.fallbackTime, attendee.now.Add(streamDelay))
	attendee.connection.isStream, attendee.connection.lastContact = false, attendee.now.Add(streamDelay)
	attendee.superviseDiscovery()
}

func (attendee *Attendee) superviseDiscovery() {
	connection := &attendee.connection
	found := &connection.discovery
	if found.isComplete() {
		return
	}
	elapsed := attendee.now.Sub(found.startTime)
	if attendee.now >= found.nextProbe {
		found.nextProbe = attendee.now.Add(min(max(probeInterval, elapsed/2), maxProbeInterval))
		if found.expectsUDP && !found.hasReply {
			found.nextProbe = min(found.nextProbe, attendee.now.Add(outageProbeInterval))
		}
		// A region that restarts has little budget, and one reply is enough for an attendee that knows its NAT.
		found.probeCount++
		isToAll := !found.isRepeated || !found.wasComplete || found.probeCount%outageRoundCount == 0
		for _, index := range connection.cells.listCandidates() {
			if !found.observed[index].IsValid() && (isToAll || index == connection.cells.assignment.Primary.Server) {
				attendee.table.SendProbe(node.Endpoint{Address: attendee.getServers()[index].CellAddresses[0]}) // The other cells may be idle, and slower to answer.
			}
		}
	}
	if !found.hasReply && attendee.now >= found.fallbackTime && !connection.isStream && connection.canDialStream(attendee.now) {
		// A server search can have found one while the attendee waited in an outage.
		if connection.isStream = true; !connection.primary.isEstablished() {
			attendee.dialCell()
		}
	}
}

func (attendee *Attendee) handleProbeReply(_ clock.Instant, server node.Endpoint, observed netip.AddrPort, hint session.ProbeHint) {
	connection := &attendee.connection
	found := &connection.discovery
	index := attendee.findServer(server)
	assignment := wire.DecodeAssignment(hint)
	if index >= 0 && assignment.IsValid() { // A server that is not ready gives no hint, and ignores dials.
		attendee.noteHomeAnswer(uint8(index), assignment)
		attendee.handleReadyServer(uint8(index))
	}
	if server.IsStream || index < 0 || !connection.cells.isCandidate(uint8(index)) {
		return
	}
	if connection.transport.NoteProbeReply(); connection.transport.ExcludesUDP() {
		return
	}
	found.observed[uint8(index)] = observed
	if attendee.leaveTime != 0 || attendee.outage.isWaiting() {
		return
	}
	if found.hasReply {
		if connection.primary.isEstablished() && !connection.isStream && attendee.membership.join.Reachability != found.getReachability() {
			attendee.startJoin()
		}
		return
	}
	if connection.isStream && attendee.outage.isActive() && found.expectsUDP {
		attendee.closeServers()
	} else if connection.isStream {
		attendee.resetLinks()
	}
	found.hasReply, connection.isStream = true, false
	connection.cells.setHint(assignment)
	attendee.dialCell()
}

// isComplete reports whether no further reply could change the reachability.
func (found *discovery) isComplete() bool {
	replyCount := len(found.observed)
	return replyCount > 1 || replyCount == 1 && found.wasComplete || found.getReachability() == wire.Open
}

// getReachability classifies the NAT from the addresses that the servers observed. With one reply a
// symmetric NAT looks like a cone, so the attendee joins again if the second one shows that.
func (found *discovery) getReachability() wire.Reachability {
	if !found.hasReply {
		return wire.Blocked
	}
	var first netip.AddrPort
	isSymmetric := found.wasSymmetric
	for _, observed := range found.observed {
		if !first.IsValid() {
			first = observed
		} else if observed.IsValid() {
			if observed != first {
				return wire.Symmetric
			}
			isSymmetric = false
		}
	}
	switch {
	case first == found.localAddress:
		return wire.Open
	case isSymmetric:
		return wire.Symmetric
	default:
		return wire.Cone
	}
}
