package attendee

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/wire"
)

// firstSearchStep separates the steps of a search before the first session, when the servers may be admitting a burst.
const firstSearchStep = time.Second

// serverSearch finds a running server while neither the primary nor the backup answers. A dial cannot tell a dead server from a
// queue of TLS handshakes, so it keeps waiting, and further servers are probed beside it: one, and twice as many in each later step.
// The first that answers becomes the backup. A round probes each server once.
type serverSearch struct {
	// nextStep is 0 without a round. nextRound is the earliest start of a round after one without an answer.
	nextStep, nextRound clock.Instant
	// pendingServers have not been probed in this round, and endpoints are those that have.
	pendingServers []uint8
	endpoints      []node.Endpoint
	// answeredServers have answered a search since the last new session or loss of all servers. Only the first answer of each counts as contact: a server with
	// another key answers every probe, and would keep a dead primary without end.
	answeredServers deployment.ServerSet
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

func (attendee *Attendee) superviseServerSearch() {
	connection := &attendee.connection
	search := &connection.serverSearch
	step := firstSearchStep
	if connection.sampleCount > 0 {
		step = handshakeRoundTripCount*attendee.getDialRoundTrip() + answerSlack
	}
	switch {
	case attendee.outage.isWaiting() && attendee.now.Sub(attendee.outage.waitStart) > failoverDelay || !attendee.outage.isWaiting() && !attendee.isSearchNeeded():
		attendee.endServerSearch()
	case search.nextStep == 0:
		if attendee.now >= search.nextRound {
			search.nextStep, search.pendingServers = attendee.now.Add(step), attendee.listSearchedServers()
		}
	case attendee.now < search.nextStep:
	case len(search.pendingServers) == 0:
		attendee.endServerSearch()
		search.nextRound = attendee.now.Add(queuedDialTimeout) // All are down. Their return must not meet several handshakes of each attendee.
	default:
		search.pendingServers = slices.DeleteFunc(search.pendingServers, connection.hasLinkTo)
		probeCount := min(len(search.endpoints)+1, len(search.pendingServers))
		for _, server := range search.pendingServers[:probeCount] {
			endpoint := attendee.getEndpoint(connection.cells.getCellOnServer(server))
			attendee.table.SendProbe(endpoint)
			search.endpoints = append(search.endpoints, endpoint)
		}
		if search.pendingServers = search.pendingServers[probeCount:]; len(search.pendingServers) == 0 {
			step = max(step, minSearchInterval)
		}
		search.nextStep = attendee.now.Add(step)
	}
}

// listSearchedServers returns the servers other than the assigned ones, which the dials try. They are in the order of their
// indices, in which the coordinator replaces failed servers, after the one that signs the neighbors' media.
func (attendee *Attendee) listSearchedServers() []uint8 {
	cells := &attendee.connection.cells
	servers := slices.DeleteFunc(cells.listCandidates(), func(server uint8) bool {
		return server == cells.assignment.Primary.Server || server == cells.assignment.Backup.Server
	})
	if index := slices.Index(servers, attendee.mesh.GetSigner()); index > 0 {
		servers = slices.Concat(servers[index:], servers[:index])
	}
	return servers
}

// takeSearchResult replaces the backup by server, which has answered a probe, if the search has sent that, or a regionSearch beside a silent
// primary. Only the latter probes the assigned servers.
func (attendee *Attendee) takeSearchResult(server uint8) {
	connection := &attendee.connection
	cell := connection.cells.getCellOnServer(server)
	wasProbed := slices.Contains(connection.serverSearch.endpoints, attendee.getEndpoint(cell)) || connection.search.startTime != 0 && connection.primary.isEstablished()
	if !wasProbed || !attendee.isSearchNeeded() || attendee.leaveTime != 0 {
		return
	}
	if connection.refusedServers.Contains(server) {
		return
	}
	if !connection.hasLinkTo(server) {
		attendee.dropFailedServer(connection.backup)
		connection.backup = attendee.dialServer(cell)
	}
	if answered := &connection.serverSearch.answeredServers; !answered.Contains(server) {
		answered.Add(server)
		connection.lastContact = attendee.now
	}
	attendee.endServerSearch()
}

func (attendee *Attendee) endServerSearch() {
	search := &attendee.connection.serverSearch
	attendee.closeUnusedStreams(search.endpoints)
	search.nextStep, search.pendingServers, search.endpoints = 0, nil, nil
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

func (connection *connection) hasLinkTo(server uint8) bool {
	return connection.primary != nil && connection.primary.cell.Server == server || connection.backup != nil && connection.backup.cell.Server == server
}

func (attendee *Attendee) getEndpoint(cell wire.CellID) node.Endpoint {
	return node.Endpoint{Address: attendee.getServers()[cell.Server].CellAddresses[cell.Shard], IsStream: attendee.connection.isStream}
}
