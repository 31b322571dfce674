package backbone

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
)

const (
	// maxQueueError is the most by which a queue may make the times of one hop too late. The 10 ms that
	// playout.OnTimeLimit reserves cover three hops, the speaker and the region clock.
	maxQueueError = 2 * time.Millisecond
	// maxClockError is the bias up to which a route counts as symmetric.
	maxClockError = 5 * time.Millisecond
)

// handshakeLifetime is how long after the first clock sample the handshake's round trip describes the route.
const handshakeLifetime = 30 * time.Second

// GetReachableRegionCount returns the number of regions with another server that is reachable, this one included.
// It omits a region toward which this server loses many more packets than its siblings.
func (links *Links) GetReachableRegionCount(now clock.Instant) (count int) {
	for region := range links.regions {
		if links.isRegionReachable(now, uint8(region)) && !links.uplinks[region].isAvoided {
			count++
		}
	}
	return count
}

// SelectPeer returns one of the best servers of another region, or nil if there is no session.
// Consecutive values of rotation cycle through them. The best are those that most servers of that
// region report as available, so a failure shows as soon as the failed server's siblings notice it.
func (links *Links) SelectPeer(now clock.Instant, region uint8, rotation uint32) *Peer {
	candidates := links.findCandidates(now, region)
	if len(candidates) == 0 {
		return nil
	}
	return candidates[rotation%uint32(len(candidates))]
}

// selectStandby returns a server of region that is avoided for its loss, if SelectPeer has only one other to return, and otherwise nil.
func (links *Links) selectStandby(now clock.Instant, region uint8) *Peer {
	candidates := links.findCandidates(now, region)
	if len(candidates) != 1 {
		return nil
	}
	var standby *Peer
	for _, peer := range links.regions[region] {
		if peer != candidates[0] && peer.isAvailable(now) && peer.path.isLossy(now) && (standby == nil || peer.path.lossShare < standby.path.lossShare) {
			standby = peer
		}
	}
	return standby
}

// getReceivers returns the bit of each reachable server of another region that SelectPeer can return.
func (links *Links) getReceivers(now clock.Instant, region uint8) (receivers deployment.ServerSet) {
	if region == links.config.ID.Region {
		return 0
	}
	for _, peer := range links.findCandidates(now, region) {
		if peer.IsReachable(now) {
			receivers.Add(peer.ID.Index)
		}
	}
	return receivers
}

// IsBypassed reports whether this server reaches no sibling, while the other regions send their chunks only to its siblings.
func (links *Links) IsBypassed(now clock.Instant) bool {
	var receivers deployment.ServerSet
	for _, peer := range links.peers {
		switch {
		case !peer.IsReachable(now):
		case peer.IsSibling:
			return false
		default:
			receivers |= peer.receivers
		}
	}
	return receivers != 0 && !receivers.Contains(links.config.ID.Index)
}

// findCandidates returns the best servers of region, in a slice that the next call reuses.
func (links *Links) findCandidates(now clock.Instant, region uint8) []*Peer {
	peers, bestScore := links.regions[region], 0
	links.candidates = links.candidates[:0]
	for _, peer := range peers {
		score := getScore(now, peer, peers)
		if score > bestScore {
			links.candidates, bestScore = links.candidates[:0], score
		}
		if score == bestScore && peer.outbound != nil {
			links.candidates = append(links.candidates, peer)
		}
	}
	return links.candidates
}

// getScore orders peers by the reports of servers without loss, then by their own loss, then by the other reports.
func getScore(now clock.Instant, peer *Peer, reporters []*Peer) int {
	if !peer.IsReachable(now) || peer.outbound == nil {
		return 0
	}
	const losslessScore, losslessReportScore = deployment.MaxServersPerRegion, 2 * deployment.MaxServersPerRegion
	score := 1
	if !peer.path.isLossy(now) && !isPresumedFailed(now, peer, reporters) {
		score += losslessScore
	}
	for _, reporter := range reporters {
		switch {
		case !reporter.IsReachable(now) || !reporter.availableServers.Contains(peer.ID.Index):
		case reporter.path.isLossy(now) || isPresumedFailed(now, reporter, reporters):
			score++
		default:
			score += losslessReportScore
		}
	}
	return score
}

// isPresumedFailed reports whether a reporter that is marked as lossy credibly reports peer as unavailable. Loss causes
// false reports, so the reporter's loss must have ended, or peer's heartbeat must be overdue here too.
func isPresumedFailed(now clock.Instant, peer *Peer, reporters []*Peer) bool {
	isOverdue := now.Sub(peer.heartbeatTime) > peer.heartbeatInterval+2*TickInterval
	return slices.ContainsFunc(reporters, func(reporter *Peer) bool {
		return reporter.path.isLossy(now) && reporter.IsReachable(now) && !reporter.availableServers.Contains(peer.ID.Index) &&
			(isOverdue || reporter.path.lossShare < maxExcessLoss)
	})
}

// getClockMargin returns by how much a queue or an asymmetric route may have made peer's times too late, beyond their limits.
// The fastest path to the peer's region counts as symmetric. The margin is negative if the midpoint is left from a former route.
func (links *Links) getClockMargin(now clock.Instant, peer *Peer) time.Duration {
	var symmetricDelay time.Duration
	if !peer.IsSibling {
		symmetricDelay = peer.Clock.GetMinRoundTrip() / 2
		if peer.outbound != nil && now.Sub(peer.asymmetry.startTime) < handshakeLifetime {
			// The handshake measures the path too, in case all samples so far were delayed.
			symmetricDelay = min(symmetricDelay, peer.outbound.GetHandshakeRoundTrip()/2)
		}
		for _, other := range links.regions[peer.ID.Region] {
			if _, hasSample := other.Clock.GetOffset(now); hasSample && other.IsReachable(now) {
				symmetricDelay = min(symmetricDelay, other.Clock.GetMinRoundTrip()/2)
			}
		}
	}
	errorBound := peer.Clock.GetErrorBound(now)
	margin := max(errorBound-symmetricDelay-maxQueueError, 0)
	midpoint, _ := peer.Clock.GetOffset(now)
	if !peer.IsSibling {
		margin = max(margin, min(peer.asymmetry.getCorrection(midpoint), errorBound)-maxClockError, links.getCalendarMargin(now, peer)-calendarTolerance-maxClockError)
	}
	if tracker := &peer.asymmetry; tracker.isConfirmed {
		margin = min(margin, max(tracker.offset, tracker.getWindowMidpoint())-midpoint+maxClockError)
	}
	return margin
}

// isSelected reports whether rotation selects this server among the available ones of its region. It
// passes over a sibling that has missed one heartbeat, since a sibling's failure causes gaps at once.
func (links *Links) isSelected(now clock.Instant, rotation uint32) bool {
	var count, lowerCount uint32
	for _, sibling := range links.GetSiblings() {
		if sibling.isAvailable(now) && now.Sub(sibling.heartbeatTime) < siblingHeartbeatInterval+TickInterval {
			if count++; sibling.ID.Index < links.config.ID.Index {
				lowerCount++
			}
		}
	}
	if !links.isAvailable(now) {
		return count == 0
	}
	return rotation%(count+1) == lowerCount
}
