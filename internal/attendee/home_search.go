package attendee

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// The interval between two probes of a homeSearch is half its duration, or 1/searchBackoffDivisor without audio, within these bounds.
	// Browsers delay all new connections after many failures.
	minHomeProbeInterval, maxHomeProbeInterval, maxHomeStreamProbeInterval = time.Second, 2 * time.Second, 30 * time.Second
	// homeConfirmationDelay is the time in which the fallback region hears a region that has returned, unless the link between them is down.
	homeConfirmationDelay = 2 * time.Second
)

// homeSearch probes the servers of the attendee's own region in turn, while its primary in the fallback region hears none of them.
// That primary cannot tell their loss from a partition, in which it lacks their speakers and commands.
type homeSearch struct {
	// startTime is 0 without a search.
	startTime, probeTime, nextProbe clock.Instant
	probeCount                      int
	// endpoints has that of the last probe.
	endpoints []node.Endpoint
	// hint is from the first answer, which arrived at answerTime.
	hint       wire.Assignment
	answerTime clock.Instant
	// moveEnd is 0 until the move starts. Until moveEnd the attendee ignores the assignments of the fallback region.
	moveEnd clock.Instant
	// nextEvidence is the earliest time at which to return another manifest of those servers.
	nextEvidence clock.Instant
}

func (attendee *Attendee) superviseHomeSearch() {
	connection := &attendee.connection
	search, primary := &connection.homeSearch, connection.primary
	if !primary.isEstablished() || !primary.isHomeUnreachable || attendee.leaveTime != 0 || search.moveEnd != 0 && attendee.now >= search.moveEnd {
		attendee.closeUnusedStreams(search.endpoints)
		*search = homeSearch{}
		return
	}
	attendee.reportHomeManifest()
	hasAudio := attendee.now.Sub(attendee.lastAudioTime) < homeConfirmationDelay
	switch {
	case search.startTime == 0:
		search.startTime, search.nextProbe = attendee.now, attendee.now.Add(attendee.getRandomDuration(attendee.getHomeProbeSpread()))
	case search.moveEnd != 0:
	case search.answerTime != 0:
		// With audio it can wait for the fallback region to assign the return, which moves the groups in turn.
		if !hasAudio || primary.lastStatus.Sub(search.answerTime) > homeConfirmationDelay {
			attendee.moveHome()
		}
	case attendee.now >= search.nextProbe:
		attendee.probeHomeServer(hasAudio)
	case attendee.now.Sub(search.probeTime) > streamDialTimeout:
		attendee.closeUnusedStreams(search.endpoints)
		search.endpoints = nil
	}
}

// reportHomeManifest proves to the primary that the attendee's own region runs, if a neighbor has passed on one of its manifests.
func (attendee *Attendee) reportHomeManifest() {
	if search := &attendee.connection.homeSearch; attendee.now >= search.nextEvidence {
		if encoded := attendee.mesh.FindHomeManifest(); encoded != nil {
			search.nextEvidence = attendee.now.Add(homeConfirmationDelay)
			attendee.sendToPrimary(wire.Manifest{Encoded: encoded})
		}
	}
}

// getHomeProbeSpread returns the time in which the floor of the attendee's own region pays for one probe of each attendee.
func (attendee *Attendee) getHomeProbeSpread() time.Duration {
	if attendee.connection.isStream {
		return attendee.connection.redialSpread
	}
	return 0
}

func (attendee *Attendee) probeHomeServer(hasAudio bool) {
	connection := &attendee.connection
	search, cells := &connection.homeSearch, &connection.cells
	servers := cells.listServers(false)
	server := servers[(int(cells.assignment.Group)+search.probeCount)%len(servers)]
	attendee.closeUnusedStreams(search.endpoints)
	search.endpoints = []node.Endpoint{attendee.getEndpoint(wire.CellID{Server: server})}
	attendee.table.SendProbe(search.endpoints[0])
	interval, maxInterval := attendee.now.Sub(search.startTime)/searchBackoffDivisor, maxHomeProbeInterval
	if hasAudio {
		interval = attendee.now.Sub(search.startTime) / 2
	}
	if connection.isStream {
		maxInterval = maxHomeStreamProbeInterval
	}
	interval = max(min(interval, maxInterval), minHomeProbeInterval, attendee.getHomeProbeSpread())
	search.probeCount, search.probeTime, search.nextProbe = search.probeCount+1, attendee.now, attendee.now.Add(interval)
}

// noteHomeAnswer takes the probe reply of a server that admits attendees.
func (attendee *Attendee) noteHomeAnswer(server uint8, hint wire.Assignment) {
	if search := &attendee.connection.homeSearch; search.startTime != 0 && search.answerTime == 0 && !deployment.IsFallbackServer(server) {
		search.hint, search.answerTime = hint, attendee.now
	}
}

// moveHome assigns cells of the attendee's own region. The primary stays until one of them answers, as in any move.
func (attendee *Attendee) moveHome() {
	connection := &attendee.connection
	attendee.env.Logger.Debug("own region answers", "cell", connection.homeSearch.hint.Primary)
	if connection.cells.isInFallbackRegion() {
		connection.cells.switchRegion()
	}
	connection.cells.setHint(connection.homeSearch.hint)
	connection.homeSearch.moveEnd = attendee.now.Add(queuedDialTimeout)
}

// isReturningHome reports whether the primary is in the fallback region, and the attendee has started to leave it by itself.
func (attendee *Attendee) isReturningHome() bool {
	connection := &attendee.connection
	return connection.homeSearch.moveEnd != 0 && connection.primary.isHomeUnreachable
}
