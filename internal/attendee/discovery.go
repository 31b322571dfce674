package attendee

import (
	"hash/fnv"
	"net/netip"
	"slices"
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/deployment"
	"example.com/meshrelay/internal/node"
	"example.com/meshrelay/internal/wire"
)

const (
	// Probes are repeated after probeInterval, and then after half the time since discovery began, up to
	// maxProbeInterval. They continue on the TCP fallback, in case UDP begins to work.
	probeInterval    = 80 * time.Millisecond
	maxProbeInterval = 10 * time.Second
	// fallbackDelay is how long UDP has to answer before the TCP fallback is dialed as well.
	fallbackDelay = 170 * time.Millisecond
	// knownUDPDelay applies instead on a network where UDP has worked, unless the previous discovery failed.
	knownUDPDelay = 2 * time.Second
	// siteHashBits is how much of the local address selects the cell, so that the subnets of one office
	// share a cell.
	siteHashBits = 16
)

// discovery is what probes have shown about this attendee's network.
type discovery struct {
	startTime, nextProbe, fallbackTime clock.Instant
	localAddress                       netip.AddrPort
	prefixBits                         int
	// observed is this attendee's address as each server of the region saw it.
	observed [deployment.MaxServersPerRegion]netip.AddrPort
	hasReply bool
	// probeHash selects the shard to probe, so that all cells pay for the replies to a join burst.
	probeHash uint64
	// cellHash selects the primary server and the shard.
	cellHash uint64
}

// startDiscovery probes every server of the region. The first reply selects the cell.
func (attendee *Attendee) startDiscovery() {
	attendee.state = Connecting
	found := &attendee.connection.discovery
	previous := *found
	*found = discovery{startTime: attendee.now, fallbackTime: attendee.now.Add(fallbackDelay), probeHash: attendee.env.Random.Uint64()}
	found.localAddress, found.prefixBits = attendee.env.Network.GetLocalAddress()
	if previous.hasReply && previous.localAddress == found.localAddress {
		found.fallbackTime = attendee.now.Add(knownUDPDelay)
	}
	attendee.connection.isStream, attendee.connection.lastContact = false, attendee.now
	attendee.superviseDiscovery()
}

func (attendee *Attendee) superviseDiscovery() {
	connection := &attendee.connection
	found := &connection.discovery
	if found.hasReply {
		return
	}
	elapsed := attendee.now.Sub(found.startTime)
	if attendee.now >= found.nextProbe {
		found.nextProbe = attendee.now.Add(min(max(probeInterval, elapsed/2), maxProbeInterval))
		for _, server := range attendee.getServers() {
			attendee.table.SendProbe(node.Endpoint{Address: server.CellAddresses[found.probeHash%uint64(len(server.CellAddresses))]})
		}
	}
	if attendee.now >= found.fallbackTime && !connection.isStream && connection.canDialStream(attendee.now) {
		connection.isStream, found.cellHash = true, attendee.env.Random.Uint64()
		attendee.dialCell()
	}
}

func (attendee *Attendee) handleProbeReply(_ clock.Instant, server node.Endpoint, observed netip.AddrPort) {
	connection := &attendee.connection
	found := &connection.discovery
	for index, candidate := range attendee.getServers() {
		if slices.Contains(candidate.CellAddresses, server.Address) {
			found.observed[index] = observed
		}
	}
	if found.hasReply || attendee.leaveTime != 0 {
		return
	}
	if connection.isStream {
		attendee.resetLinks()
	}
	found.hasReply, connection.isStream = true, false
	subnet, _ := found.localAddress.Addr().Prefix(siteHashBits)
	hash := fnv.New64a()
	_, _ = hash.Write(append(observed.Addr().AsSlice(), subnet.Addr().AsSlice()...)) // A hash never fails.
	found.cellHash = hash.Sum64() * 0x9e3779b97f4a7c15 >> 32                         // The low bits of FNV mix poorly.
	attendee.dialCell()
}

// getReachability classifies the NAT from the addresses that the servers observed. With one reply a
// symmetric NAT looks like a cone; the tracker corrects that after failed dials.
func (found *discovery) getReachability() wire.Reachability {
	if !found.hasReply {
		return wire.Blocked
	}
	var first netip.AddrPort
	for _, observed := range found.observed {
		if !first.IsValid() {
			first = observed
		} else if observed.IsValid() && observed != first {
			return wire.Symmetric
		}
	}
	if first == found.localAddress {
		return wire.Open
	}
	return wire.Cone
}
