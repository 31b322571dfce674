package attendee

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/attendee/mesh"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// firstSearchStep separates the steps of a scan before the first session, when the servers may be admitting a burst.
	firstSearchStep = time.Second
	// ServerCheckTimeout is the time after which the owner abandons a request of Config.CheckServer. It spans a new connection
	// to the other side of the earth.
	ServerCheckTimeout = 2 * time.Second
)

// serverSearch connects the serverSelector to the attendee's links.
type serverSearch struct {
	serverSelector
	// endpoints have been probed in the current state.
	endpoints []node.Endpoint
	// answeredServers have answered a search since the last new session or loss of all servers. Only the first answer of each counts as contact: a server with
	// another key answers every probe, and would keep a dead primary without end.
	answeredServers deployment.ServerSet
	// contactTime is the last packet from a server, or the last change of the region.
	contactTime clock.Instant
	// nextCheck is the earliest time of the next check beside probes on UDP.
	nextCheck clock.Instant
	// wasAlone is true if the attendee had a server and no neighbor before verifyingState.
	wasAlone bool
	// hasSwitched is true from a change of the region until the next membership. A whole audience then waits for its handshakes.
	hasSwitched bool
}

// isSearchNeeded reports whether the attendee is trying to reach a server, and none answers.
func (attendee *Attendee) isSearchNeeded() bool {
	connection := &attendee.connection
	primary, backup := connection.primary, connection.backup
	isPrimaryAnswering := primary.isEstablished() && connection.suspectSince == 0
	isBackupAnswering := backup.isEstablished() && attendee.getOverdueTime(backup) < 0
	isDialing := connection.isStream && connection.canDialStream(attendee.now) && !connection.discovery.expectsUDP || !connection.isStream && primary.isEstablished()
	return isDialing && !isPrimaryAnswering && !isBackupAnswering && !attendee.isLeavingSearchToSeeds() && !attendee.isPrimaryProven()
}

// isSearchingOnTCP is also true for a page between two dials.
func (attendee *Attendee) isSearchingOnTCP() bool {
	return attendee.connection.isStream || attendee.config.IsPage
}

// areServersUnheard reports whether the attendee has a fallback region, and no server has answered for failoverDelay.
func (attendee *Attendee) areServersUnheard() bool {
	connection := &attendee.connection
	isPrimaryAnswering := connection.primary.isEstablished() && connection.suspectSince == 0
	return connection.cells.hasFallbackRegion() && !isPrimaryAnswering && attendee.now.Sub(connection.search.contactTime) >= failoverDelay
}

func (attendee *Attendee) hasCurrentManifests() bool {
	return attendee.connection.sampleCount > 0 && attendee.mesh.GetManifestAge() < failoverDelay
}

func (attendee *Attendee) getSearchNeeds() (needs searchNeeds) {
	connection, outage := &attendee.connection, &attendee.outage
	search := &connection.search
	needs.needsScan = !outage.isWaiting() && attendee.isSearchNeeded()
	needs.keepsScan = outage.isWaiting() && attendee.now.Sub(outage.waitStart) <= failoverDelay
	needs.isSilent = attendee.areServersUnheard() && !attendee.hasCurrentManifests()
	if !needs.needsScan && !needs.isSilent && search.state == idleState {
		return needs
	}
	for _, link := range [...]*serverLink{connection.primary, connection.backup} {
		if link != nil {
			needs.linkedServers.Add(link.cell.Server)
		}
	}
	// While a whole audience may be in a queue of TLS handshakes, further connections would add to what the servers pay.
	var queueAllowance time.Duration
	needs.scanStep, needs.queueTimeout = handshakeRoundTripCount*attendee.getDialRoundTrip()+answerSlack, ServerCheckTimeout
	if connection.sampleCount == 0 {
		needs.scanStep, needs.queueTimeout, queueAllowance = firstSearchStep, queuedDialTimeout, queuedDialTimeout
	} else if search.hasSwitched {
		queueAllowance = streamDialTimeout
	}
	silence := attendee.now.Sub(search.contactTime)
	isQueued := silence < queueAllowance && (attendee.isConnecting(connection.primary) || connection.sampleCount == 0 && attendee.isConnecting(connection.backup))
	needs.canVerify = !isQueued && (attendee.mesh.GetServerNeed() != mesh.NoNeed || outage.isActive() && !outage.isWaiting())
	needs.verifyInterval = min(max(probeInterval, attendee.now.Sub(search.startTime)/2), outageRoundCount*outageProbeInterval)
	if attendee.isSearchingOnTCP() {
		needs.verifyInterval = ServerCheckTimeout
	}
	// Without other evidence, the silence may be a failure of the attendee's own link.
	needs.verifyTimeout = max(search.contactTime.Add(queuedDialTimeout).Sub(search.startTime), streamDialTimeout)
	if !search.hasSwitched && (search.wasAlone || attendee.mesh.GetLastNeighborContact() > search.startTime) {
		needs.verifyTimeout = max(minSearchInterval, (handshakeRoundTripCount+1)*attendee.getRoundTrip())
	}
	return needs
}

// superviseSearch also changes between the attendee's region and its fallback region when no server answers. The return from
// a fallback region that works is an ordinary move, which its cells assign or a homeSearch starts.
func (attendee *Attendee) superviseSearch() {
	connection := &attendee.connection
	search, cells := &connection.search, &connection.cells
	for _, link := range [...]*serverLink{connection.primary, connection.backup} {
		if link.isEstablished() {
			search.contactTime = max(search.contactTime, link.supplier.Link.LastReceive)
		}
	}
	if search.contactTime == 0 {
		search.contactTime = attendee.now
	}
	search.hasSwitched = search.hasSwitched && attendee.state != Joined
	// A server that has nothing to send is silent for longer than failoverDelay, and one lost segment makes it suspect.
	isBrieflySuspect := connection.primary.isEstablished() && attendee.now.Sub(connection.suspectSince) < failoverDelay
	if attendee.areServersUnheard() && !isBrieflySuspect && attendee.hasCurrentManifests() && deployment.IsFallbackServer(attendee.mesh.GetSigner()) != cells.isInFallbackRegion() {
		attendee.switchRegion()
		return
	}
	needs := attendee.getSearchNeeds()
	if state := search.selectState(attendee.now, &needs); state != search.state {
		attendee.endSearch()
		search.enterState(attendee.now, state, cells.rankServers(attendee.mesh.GetSigner()))
		search.wasAlone = attendee.now.Sub(attendee.membership.lastReport) < contactTimeout && connection.sampleCount > 0 && attendee.mesh.GetLastNeighborContact() == 0
		needs = attendee.getSearchNeeds()
	}
	for _, server := range search.takeDueServers(attendee.now, &needs) {
		attendee.askServer(server)
	}
	if server, isFound := search.takeAdmittingServer(attendee.now, needs.linkedServers); isFound {
		attendee.takeSearchResult(server)
	}
	if search.state == verifyingState {
		attendee.superviseProbes()
	}
	if search.isRegionLost(attendee.now, &needs) {
		attendee.switchRegion()
	} else if search.state == idleState && search.endpoints != nil {
		attendee.endSearch()
	}
}

// askServer probes server. On TCP that opens the connection which a dial then uses, and waits in the same queue. So verifyingState, which
// needs the answer in time, uses Config.CheckServer unless there is a session.
func (attendee *Attendee) askServer(server uint8) {
	connection := &attendee.connection
	search, isStream, cell := &connection.search, attendee.isSearchingOnTCP(), connection.cells.getCellOnServer(server)
	switch link := connection.findLink(server); {
	case link.isEstablished():
		cell = link.cell
	case isStream && search.state == verifyingState && attendee.checkServer(server):
		return
	}
	endpoint := node.Endpoint{Address: attendee.getEndpoint(cell).Address, IsStream: isStream}
	isRepeated := slices.Contains(search.endpoints, endpoint)
	if !isRepeated {
		search.endpoints = append(search.endpoints, endpoint)
	}
	if !isRepeated || !isStream {
		attendee.table.SendProbe(endpoint)
	}
}

// checkServer calls Config.CheckServer, and reports whether there is one.
func (attendee *Attendee) checkServer(server uint8) bool {
	if attendee.config.CheckServer != nil {
		attendee.config.CheckServer(&attendee.getServers()[server])
	}
	return attendee.config.CheckServer != nil
}

// superviseProbes checks the servers whose probes may fail on the attendee's side. Its connections end when its address changes,
// and a policer or a firewall can stop its datagrams.
func (attendee *Attendee) superviseProbes() {
	search := &attendee.connection.search
	search.endpoints = slices.DeleteFunc(search.endpoints, func(endpoint node.Endpoint) bool {
		isClosed := endpoint.IsStream && attendee.table.GetStreamState(endpoint) == node.StreamClosed
		if server := uint8(attendee.findServer(endpoint)); isClosed && !attendee.checkServer(server) {
			search.refusingServers.Add(server)
		}
		return isClosed
	})
	if !attendee.isSearchingOnTCP() && attendee.now >= max(search.nextCheck, search.startTime.Add(2*probeInterval)) {
		search.nextCheck = attendee.now.Add(ServerCheckTimeout)
		attendee.checkServer(search.rankedServers[0])
	}
}

// HandleServerCheck takes the result of Config.CheckServer for the server with name. isAdmitting is false if
// the server is down. One that is not ready, or does not answer in time, has no result.
func (attendee *Attendee) HandleServerCheck(now clock.Instant, name string, isAdmitting bool) {
	connection := &attendee.connection
	index := slices.IndexFunc(attendee.getServers(), func(server deployment.Server) bool { return server.Name == name })
	if index < 0 || attendee.isStopped() || !connection.search.askedServers.Contains(uint8(index)) {
		return
	}
	attendee.beginEvent(now)
	switch server := uint8(index); {
	case !isAdmitting:
		connection.search.refusingServers.Add(server)
	case connection.cells.isCandidate(server):
		connection.search.noteAdmitting(now, server)
	default:
		attendee.handleReadyServer(server)
	}
	attendee.finishEvent()
}

// handleReadyServer takes a probe reply of a server that admits attendees.
func (attendee *Attendee) handleReadyServer(server uint8) {
	connection := &attendee.connection
	search := &connection.search
	if connection.cells.isCandidate(server) {
		if search.contactTime = attendee.now; search.askedServers.Contains(server) && attendee.takeSearchResult(server) {
			attendee.endSearch()
		}
	} else if search.state == verifyingState && !deployment.IsFallbackServer(server) && attendee.leaveTime == 0 {
		attendee.switchRegion()
	}
}

// takeSearchResult replaces the backup by server, which has answered, and reports whether that is of use.
func (attendee *Attendee) takeSearchResult(server uint8) (isTaken bool) {
	connection := &attendee.connection
	if !attendee.isSearchNeeded() || attendee.leaveTime != 0 || connection.refusedServers.Contains(server) {
		return false
	}
	if connection.findLink(server) == nil {
		attendee.dropFailedServer(connection.backup)
		connection.backup = attendee.dialServer(connection.cells.getCellOnServer(server))
	}
	if answered := &connection.search.answeredServers; !answered.Contains(server) {
		answered.Add(server)
		connection.lastContact = attendee.now
	}
	return true
}

func (attendee *Attendee) endSearch() {
	search := &attendee.connection.search
	attendee.closeUnusedStreams(search.endpoints)
	search.enterState(attendee.now, idleState, nil)
	search.endpoints = nil
}

// closeUnusedStreams closes the TCP connections to endpoints that only probes have used.
func (attendee *Attendee) closeUnusedStreams(endpoints []node.Endpoint) {
	connection := &attendee.connection
	for _, endpoint := range endpoints {
		isInUse := func(link *serverLink) bool { return link != nil && link.session.GetEndpoint() == endpoint }
		if endpoint.IsStream && !isInUse(connection.primary) && !isInUse(connection.backup) {
			attendee.env.Network.CloseStream(endpoint)
		}
	}
}

// findLink returns the primary or the backup if it is a cell of server, and otherwise nil.
func (connection *connection) findLink(server uint8) *serverLink {
	for _, link := range [...]*serverLink{connection.primary, connection.backup} {
		if link != nil && link.cell.Server == server {
			return link
		}
	}
	return nil
}

// findServer returns the index of the server that has a cell at endpoint, or -1.
func (attendee *Attendee) findServer(endpoint node.Endpoint) int {
	return slices.IndexFunc(attendee.getServers(), func(server deployment.Server) bool { return slices.Contains(server.CellAddresses, endpoint.Address) })
}

func (attendee *Attendee) getEndpoint(cell wire.CellID) node.Endpoint {
	return node.Endpoint{Address: attendee.getServers()[cell.Server].CellAddresses[cell.Shard], IsStream: attendee.connection.isStream}
}
