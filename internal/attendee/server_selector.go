package attendee

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
)

// selectorState is the stage of an attendee's search for a server.
type selectorState uint8

const (
	// idleState asks no server.
	idleState selectorState = iota
	// scanningState asks the unassigned servers beside the pending dials: one, and twice as many in each later step.
	scanningState
	// verifyingState asks all ranked servers, and ends with the change to the other region if none answers.
	verifyingState
	// queuedState has found servers that admit attendees, so the dials only wait for their TLS handshakes.
	queuedState
)

// searchNeeds is what the attendee's links show in one tick.
type searchNeeds struct {
	// needsScan is true while the attendee dials and no server answers. keepsScan continues a scan without it.
	needsScan, keepsScan bool
	// isSilent is true if there is a fallback region, and neither a server nor the media shows that the current region runs.
	// canVerify is true if this attendee is then one of those that find out.
	isSilent, canVerify bool
	// linkedServers have a session or a pending dial.
	linkedServers deployment.ServerSet
	// scanStep and verifyInterval separate the requests of those states. verifyTimeout and queueTimeout end theirs.
	scanStep, verifyInterval, verifyTimeout, queueTimeout time.Duration
}

// serverSelector finds a running server while neither the primary nor the backup answers. A dial cannot tell a dead server from a
// queue of TLS handshakes, so it keeps waiting while servers are asked in the order of their rank. The zero value is idle.
type serverSelector struct {
	state selectorState
	// startTime is that of state, and nextStep is when it next asks.
	startTime, nextStep clock.Instant
	// nextScan is the earliest start of a scan after one without an answer.
	nextScan clock.Instant
	// rankedServers is the list of the current search. askedServers of them have been asked, and admittingServers and
	// refusingServers have answered.
	rankedServers                                   []uint8
	askedServers, admittingServers, refusingServers deployment.ServerSet
}

// assignedRankCount is the number of ranks that the assigned primary and backup have. The dials try those.
const assignedRankCount = 2

// rankServers returns the assigned servers, then the others of their region, and then those of the attendee's own if that is another.
// The others follow signer in the order of their indices, in which the coordinator replaces failed servers.
func (selector *cellSelector) rankServers(signer uint8) []uint8 {
	assigned := []uint8{selector.assignment.Primary.Server, selector.assignment.Backup.Server}
	if !selector.isCandidate(assigned[1]) {
		assigned[1] = assigned[0]
	}
	others := slices.DeleteFunc(selector.listCandidates(), func(server uint8) bool { return slices.Contains(assigned, server) })
	start := max(slices.Index(others, signer), 0)
	ranked := slices.Concat(assigned, others[start:], others[:start])
	if selector.isInFallbackRegion() {
		ranked = append(ranked, selector.listServers(false)...) // The fallback region may be down too.
	}
	return ranked
}

func (selector *serverSelector) enterState(now clock.Instant, state selectorState, rankedServers []uint8) {
	*selector = serverSelector{state: state, startTime: now, nextStep: now, nextScan: selector.nextScan, rankedServers: rankedServers}
}

// selectState returns the state that needs call for.
func (selector *serverSelector) selectState(now clock.Instant, needs *searchNeeds) selectorState {
	switch {
	case needs.isSilent && selector.state == queuedState && now.Sub(selector.startTime) < needs.queueTimeout:
		return queuedState
	case needs.isSilent && (needs.canVerify || selector.state == verifyingState):
		return verifyingState
	case selector.state == scanningState && (needs.needsScan || needs.keepsScan), needs.needsScan && now >= selector.nextScan:
		return scanningState
	default:
		return idleState
	}
}

// takeDueServers returns the servers to ask now.
func (selector *serverSelector) takeDueServers(now clock.Instant, needs *searchNeeds) (due []uint8) {
	switch {
	case selector.state == verifyingState && now >= selector.nextStep:
		due, selector.nextStep = slices.Compact(slices.Clone(selector.rankedServers)), now.Add(needs.verifyInterval)
	case selector.state == scanningState && now >= max(selector.nextStep, selector.startTime.Add(needs.scanStep)):
		due = selector.takeScanStep(now, needs)
	}
	selector.askedServers |= deployment.NewServerSet(due...)
	return due
}

func (selector *serverSelector) takeScanStep(now clock.Instant, needs *searchNeeds) []uint8 {
	pending := slices.DeleteFunc(slices.Clone(selector.rankedServers[assignedRankCount:]), func(server uint8) bool {
		isInRegion := deployment.IsFallbackServer(server) == deployment.IsFallbackServer(selector.rankedServers[0])
		return !isInRegion || (selector.askedServers | needs.linkedServers).Contains(server)
	})
	if len(pending) == 0 && (selector.nextStep > selector.startTime || len(selector.rankedServers) == assignedRankCount) {
		selector.nextScan = now.Add(queuedDialTimeout) // All are down. Their return must not meet several handshakes of each attendee.
		selector.enterState(now, idleState, nil)
		return nil
	}
	count := min(selector.askedServers.CountServers()+1, len(pending))
	if selector.nextStep = now.Add(needs.scanStep); count == len(pending) {
		selector.nextStep = max(selector.nextStep, now.Add(minSearchInterval))
	}
	return pending[:count]
}

// noteAdmitting takes the answer of a server of the current region that has waited in no queue.
func (selector *serverSelector) noteAdmitting(now clock.Instant, server uint8) {
	if selector.state == verifyingState {
		selector.state, selector.startTime, selector.nextStep = queuedState, now, now.Add(answerSlack) // Those of a better rank may follow.
	}
	if selector.state == queuedState {
		selector.admittingServers.Add(server)
	}
}

// takeAdmittingServer returns, once in queuedState, the best of admittingServers. One of linkedServers precedes the others.
func (selector *serverSelector) takeAdmittingServer(now clock.Instant, linkedServers deployment.ServerSet) (server uint8, isFound bool) {
	if selector.state != queuedState || now < selector.nextStep {
		return 0, false
	}
	selector.nextStep = clock.Never
	candidates := selector.admittingServers
	if candidates&linkedServers != 0 {
		candidates &= linkedServers
	}
	return selector.rankedServers[slices.IndexFunc(selector.rankedServers, candidates.Contains)], true
}

// isRegionLost reports whether no server has answered in time, or all have refused.
func (selector *serverSelector) isRegionLost(now clock.Instant, needs *searchNeeds) bool {
	timeout := needs.verifyTimeout
	if selector.askedServers&^selector.refusingServers == 0 {
		timeout = probeInterval
	}
	return selector.state == verifyingState && now.Sub(selector.startTime) >= timeout
}
