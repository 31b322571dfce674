package attendee

import (
	"net/netip"
	"slices"
	"time"

	"example.com/meshrelay/internal/attendee/mesh"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/wire"
)

// After the return from the fallback region, the associations that send STUN keepalives to it are replaced. That starts once the
// neighbors have moved too, and at a random part of linkRenewalSpread. The links that are left after linkRenewalTimeout are closed.
const linkRenewalDelay, linkRenewalSpread, linkRenewalTimeout = 3 * time.Second, 4 * time.Second, 11 * time.Second

// regionSearch tests whether any server answers in the region that the attendee uses: its own, or the fallback region.
type regionSearch struct {
	// contactTime is the last packet from a server, or the last change of the region.
	contactTime clock.Instant
	// startTime is 0 without a search.
	startTime, nextProbe clock.Instant
	// wasAlone is true if the attendee had a server and no neighbor before the search.
	wasAlone bool
	// hasSwitched is true from a change of the region until the next membership. A whole audience then waits for its handshakes.
	hasSwitched bool
	endpoints   []node.Endpoint
	// renewalTime and renewalEnd bound the replacement of associations. renewalTime is clock.Never in the fallback region, and 0 afterwards.
	renewalTime, renewalEnd clock.Instant
}

func (selector *cellSelector) hasFallbackRegion() bool {
	return len(selector.region.Servers) > deployment.FirstFallbackIndex
}

// isInFallbackRegion reports whether the assigned primary is a server of the fallback region.
func (selector *cellSelector) isInFallbackRegion() bool {
	return deployment.IsFallbackServer(selector.assignment.Primary.Server)
}

// isCandidate reports whether server exists, and is in the region of the assigned primary.
func (selector *cellSelector) isCandidate(server uint8) bool {
	return !selector.region.Servers[server].IsVacant && deployment.IsFallbackServer(server) == selector.isInFallbackRegion()
}

func (selector *cellSelector) listCandidates() []uint8 {
	return selector.listServers(selector.isInFallbackRegion())
}

// listServers returns the servers of the fallback region if isFallback is true, and otherwise those of the attendee's own.
func (selector *cellSelector) listServers(isFallback bool) (servers []uint8) {
	for index, server := range selector.region.Servers {
		if !server.IsVacant && deployment.IsFallbackServer(uint8(index)) == isFallback {
			servers = append(servers, uint8(index))
		}
	}
	return servers
}

// switchRegion assigns cells of the other region. They depend only on the group, so that neighbors meet in one cell.
func (selector *cellSelector) switchRegion() {
	assignment := &selector.assignment
	assignment.Primary.Server ^= deployment.FirstFallbackIndex
	servers := selector.listCandidates()
	for offset, cell := range [...]*wire.CellID{&assignment.Primary, &assignment.Backup} {
		cell.Server = servers[(int(assignment.Group)+offset)%len(servers)]
		cell.Shard = uint8(int(assignment.Group) / len(servers) % len(selector.region.Servers[cell.Server].CellAddresses))
	}
	selector.latest, selector.unansweredServers = *assignment, 0
	clear(selector.holds)
}

// superviseRegion changes between the attendee's region and its fallback region when no server answers. The return from
// a fallback region that works is an ordinary move, which its cells assign or a homeSearch starts.
func (attendee *Attendee) superviseRegion() {
	connection := &attendee.connection
	search, cells := &connection.search, &connection.cells
	if !cells.hasFallbackRegion() {
		return
	}
	for _, link := range [...]*serverLink{connection.primary, connection.backup} {
		if link.isEstablished() {
			search.contactTime = max(search.contactTime, link.supplier.Link.LastReceive)
		}
	}
	if search.contactTime == 0 {
		search.contactTime = attendee.now
	}
	search.hasSwitched = search.hasSwitched && attendee.state != Joined
	attendee.renewLinks()
	hasMedia := connection.sampleCount > 0 && attendee.mesh.GetManifestAge() < failoverDelay
	// A server that has nothing to send is silent for longer than failoverDelay, and one lost segment makes it suspect.
	isBrieflySuspect := connection.primary.isEstablished() && attendee.now.Sub(connection.suspectSince) < failoverDelay
	switch {
	case attendee.now.Sub(search.contactTime) < failoverDelay || connection.primary.isEstablished() && connection.suspectSince == 0:
		attendee.endRegionSearch()
	case hasMedia && deployment.IsFallbackServer(attendee.mesh.GetSigner()) != cells.isInFallbackRegion() && !isBrieflySuspect:
		attendee.switchRegion()
	case hasMedia:
		attendee.endRegionSearch()
	case search.startTime != 0:
		attendee.continueRegionSearch()
	case attendee.isConnecting(connection.primary) && (search.hasSwitched || connection.sampleCount == 0) && attendee.now.Sub(search.contactTime) < streamDialTimeout:
		// Further connections would lengthen the queue in which this one may be.
	case attendee.mesh.GetServerNeed() != mesh.NoNeed || attendee.outage.isActive() && !attendee.outage.isWaiting():
		attendee.startRegionSearch()
	}
}

// HandleRegionLoss takes what Config.IsRegionLost says, after a request for the deployment. An attendee without a session and without
// neighbors has no other way to tell a lost region from a queue of TLS handshakes.
func (attendee *Attendee) HandleRegionLoss(now clock.Instant) {
	connection := &attendee.connection
	isAlone := !connection.primary.isEstablished() && !connection.backup.isEstablished() && !attendee.outage.isActive()
	if isAlone && !attendee.isStopped() && attendee.leaveTime == 0 && connection.cells.hasFallbackRegion() && !connection.cells.isInFallbackRegion() {
		attendee.beginEvent(now)
		attendee.switchRegion()
		attendee.finishEvent()
	}
}

func (attendee *Attendee) startRegionSearch() {
	connection := &attendee.connection
	search := &connection.search
	search.startTime, search.nextProbe = attendee.now, attendee.now
	search.wasAlone = attendee.now.Sub(attendee.membership.lastReport) < contactTimeout && connection.sampleCount > 0 && attendee.mesh.GetLastNeighborContact() == 0
	for index, server := range attendee.getServers() {
		// The attendee's own region is always probed, since the fallback region may be down too.
		if !server.IsVacant && (connection.cells.isInFallbackRegion() || !deployment.IsFallbackServer(uint8(index))) {
			search.endpoints = append(search.endpoints, node.Endpoint{Address: server.CellAddresses[0], IsStream: connection.isStream || attendee.config.IsPage})
		}
	}
	attendee.continueRegionSearch()
}

// handleReadyServer takes a probe reply of a server that admits attendees.
func (attendee *Attendee) handleReadyServer(server uint8) {
	connection := &attendee.connection
	if connection.cells.isCandidate(server) {
		connection.search.contactTime = attendee.now
		attendee.takeSearchResult(server)
	} else if connection.search.startTime != 0 && !deployment.IsFallbackServer(server) && attendee.leaveTime == 0 {
		attendee.switchRegion()
	}
}

func (attendee *Attendee) continueRegionSearch() {
	search := &attendee.connection.search
	if attendee.now >= search.nextProbe {
		if search.nextProbe = attendee.now.Add(min(max(probeInterval, attendee.now.Sub(search.startTime)/2), outageRoundCount*outageProbeInterval)); search.endpoints[0].IsStream {
			search.nextProbe = clock.Never
		}
		for _, endpoint := range search.endpoints {
			attendee.table.SendProbe(endpoint)
		}
	}
	isRefused := !slices.ContainsFunc(search.endpoints, func(endpoint node.Endpoint) bool {
		return !endpoint.IsStream || attendee.table.GetStreamState(endpoint) != node.StreamClosed
	})
	// Without other evidence, silence may be a queue of TLS handshakes or a failure of the attendee's own link.
	timeout := queuedDialTimeout
	if isRefused {
		timeout = probeInterval
	} else if !search.hasSwitched && (search.wasAlone || attendee.mesh.GetLastNeighborContact() > search.startTime) {
		timeout = max(minSearchInterval, (handshakeRoundTripCount+1)*attendee.getRoundTrip())
	}
	if attendee.now.Sub(search.startTime) >= timeout {
		attendee.switchRegion()
	}
}

func (attendee *Attendee) endRegionSearch() {
	connection := &attendee.connection
	attendee.closeUnusedStreams(connection.search.endpoints)
	connection.search.startTime, connection.search.endpoints = 0, nil
}

func (attendee *Attendee) switchRegion() {
	connection := &attendee.connection
	attendee.closeServers()
	attendee.endRegionSearch()
	attendee.endServerSearch()
	connection.serverSearch.nextRound = 0
	connection.cells.switchRegion()
	attendee.env.Logger.Debug("region changed", "cell", connection.cells.assignment.Primary)
	connection.search.contactTime, connection.search.hasSwitched = attendee.now, true
	attendee.handleLossOfServers()
}

func (attendee *Attendee) renewLinks() {
	search, primary := &attendee.connection.search, attendee.connection.primary
	isFallbackCell := func(address netip.AddrPort) bool {
		return slices.ContainsFunc(attendee.getServers()[deployment.FirstFallbackIndex:], func(server deployment.Server) bool {
			return slices.Contains(server.CellAddresses, address)
		})
	}
	switch {
	case attendee.state != Joined || primary == nil:
	case deployment.IsFallbackServer(primary.cell.Server):
		search.renewalTime = clock.Never
	case search.renewalTime == clock.Never:
		search.renewalTime = attendee.now.Add(linkRenewalDelay + attendee.getRandomDuration(linkRenewalSpread))
		search.renewalEnd = attendee.now.Add(linkRenewalTimeout)
		if attendee.config.IsPage && attendee.membership.join.Reachability == wire.Blocked {
			attendee.startPageDiscovery() // The unanswered one repeats its STUN requests to the fallback region.
		}
	case search.renewalTime == 0 || attendee.now < search.renewalTime || attendee.channels == nil:
	case attendee.now < search.renewalEnd:
		attendee.channels.ReplaceAssociations(isFallbackCell)
	default:
		search.renewalTime = 0
		attendee.channels.CloseLinks(isFallbackCell)
	}
}
