package backbone

import (
	"math"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// This server's link to a region is lossy for lossyUplinkHold once its loss has been maxExcessLossPercent above twice the
	// mean of its siblings' for minExcessLossDuration.
	maxExcessLossPercent, minExcessLossDuration, lossyUplinkHold = 5, 1500 * time.Millisecond, time.Minute
	// A server that loses maxSiblingLossPercent toward every sibling loses as much toward its attendees.
	maxSiblingLossPercent = 15
	// A narrow uplink loses packets only while the server is in use. So the hold of a withdrawal that follows within
	// lossyUplinkHold of the previous one is lossHoldFactor times as long, up to maxLossHold.
	lossHoldFactor, maxLossHold = 4, 2 * time.Minute
	// unusableLink is reported in place of the loss of a link that is lossy or down.
	unusableLink = math.MaxUint8
)

// uplinkLoss is the verdict on this server's link to one region.
type uplinkLoss struct {
	excessDuration time.Duration
	lossyUntil     clock.Instant
	// isAvoided is true while the link is lossy and a sibling has a usable one.
	isAvoided bool
}

// getLossPercent returns the mean loss toward the reachable servers of region, or unusableLink. For this server's region it
// returns the least loss toward minWitnessCount or more siblings, which is that of its own uplink.
func (links *Links) getLossPercent(now clock.Instant, region int) uint8 {
	lossSum, minLoss, peerCount := 0.0, 1.0, 0
	for _, peer := range links.regions[region] {
		if peer.IsReachable(now) || peer.IsSibling && now.Sub(peer.reachableUntil) < queueSampleLifetime {
			lossSum, minLoss, peerCount = lossSum+peer.path.lossShare, min(minLoss, peer.path.lossShare), peerCount+1
		}
	}
	isOwnRegion := region == int(links.config.ID.Region)
	if peerCount == 0 || isOwnRegion && peerCount < minWitnessCount {
		return unusableLink
	}
	loss := lossSum / float64(peerCount)
	if isOwnRegion {
		loss = minLoss
	}
	return uint8(math.Round(100 * min(max(loss, 0), 1)))
}

// withdrawForLoss starts or extends a withdrawal.
func (monitor *downlinkMonitor) withdrawForLoss(now clock.Instant) {
	switch {
	case now < monitor.lossHoldEnd:
	case monitor.lossHoldEnd != 0 && now.Sub(monitor.lossHoldEnd) < lossyUplinkHold:
		monitor.lossHold = min(lossHoldFactor*monitor.lossHold, maxLossHold)
	default:
		monitor.lossHold = congestionHold
	}
	monitor.lossHoldEnd = now.Add(monitor.lossHold)
	monitor.congestedUntil, monitor.isWithdrawn = monitor.lossHoldEnd, true
}

// releaseLossHold ends a withdrawal for loss once fewer than minWitnessCount siblings run, so that attendees keep a backup.
func (links *Links) releaseLossHold(now clock.Instant) {
	runningCount := 0
	for _, sibling := range links.GetSiblings() {
		if now.Sub(sibling.heartbeatTime) < queueSampleLifetime {
			runningCount++
		}
	}
	if monitor := &links.downlink; runningCount < minWitnessCount && monitor.congestedUntil == monitor.lossHoldEnd {
		monitor.congestedUntil = min(monitor.congestedUntil, now)
	}
}

// updateUplinkLoss compares this server's loss toward each region with that of its siblings.
func (links *Links) updateUplinkLoss(now clock.Instant) {
	links.releaseLossHold(now)
	queuedSiblings := links.getQueuedSiblings(now)
	for region := range links.regions {
		state, ownPercent := &links.uplinks[region], links.getLossPercent(now, region)
		var percentSum, siblingCount, betterSiblingCount int
		for _, sibling := range links.GetSiblings() {
			if sibling.isAvailable(now) && region < len(sibling.lossPercents) && sibling.lossPercents[region] != unusableLink {
				percentSum, siblingCount = percentSum+int(sibling.lossPercents[region]), siblingCount+1
				// The loss that a sibling reports from behind a queue is out of date.
				if int(ownPercent) > 2*int(sibling.lossPercents[region])+maxExcessLossPercent && !queuedSiblings.Contains(sibling.ID.Index) {
					betterSiblingCount++
				}
			}
		}
		// A full queue drops the packets of whichever server forwards.
		isComparable := siblingCount > 0 && ownPercent != unusableLink && !links.controllers[region].isLimiting(auxiliaryClass)
		if state.excessDuration += TickInterval; !isComparable || int(ownPercent) <= 2*percentSum/siblingCount+maxExcessLossPercent {
			state.excessDuration = 0
		}
		if state.excessDuration >= minExcessLossDuration {
			if now >= state.lossyUntil {
				links.env.Logger.Warn("link to a region loses packets; speakers move to a sibling",
					"region", links.config.Deployment.Regions[region].Name, "loss_percent", ownPercent)
			}
			state.lossyUntil = now.Add(lossyUplinkHold)
			isLossyToAll := region == int(links.config.ID.Region) && ownPercent >= maxSiblingLossPercent && slices.Min(links.lossPercents) > maxExcessLossPercent
			// Loss that the attendees' load causes follows them. betterSiblingCount omits the servers that they have left within lossyUplinkHold.
			if isLossyToAll && betterSiblingCount >= minWitnessCount {
				links.downlink.withdrawForLoss(now)
			}
		}
		if now < state.lossyUntil {
			ownPercent = unusableLink
		}
		links.lossPercents[region], state.isAvoided = ownPercent, now < state.lossyUntil && siblingCount > 0
	}
}
