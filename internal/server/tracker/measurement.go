package tracker

import (
	"cmp"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// pageMeasurementBytes is what TCP sends to acknowledge the packet trains of a page.
	pageMeasurementBytes = 3500
	// measurementsPerTick bounds the ingress of packet trains at about 500 Mbit/s.
	measurementsPerTick = 60
	// A slow uplink is measured again after measurementInterval while upload is short, and that of a waiting member sooner.
	measurementInterval = 5 * time.Second
)

// measurements decides when a member measures its uplink with packet trains.
type measurements struct {
	topology  *topology
	budget    *serverBudget
	growth    *growth
	announcer *announcer

	// unmeasured holds the members that wait for their turn.
	unmeasured []*Member
	// meanPeakUplink is the mean Member.peakUplinkRate of the members that have one.
	meanPeakUplink int
	// lastUplinkRise is when a member last reported well over twice its previous uplink.
	lastUplinkRise clock.Instant
}

func newMeasurements(topology *topology, budget *serverBudget, growth *growth, announcer *announcer) *measurements {
	return &measurements{topology: topology, budget: budget, growth: growth, announcer: announcer}
}

// requestMeasurement has member measure its uplink as soon as the cell's ingress permits.
func (measurements *measurements) requestMeasurement(member *Member) {
	if member.peakUplinkRate > 0 && 10*member.peakUplinkRate < 9*measurements.meanPeakUplink && measurements.growth.isGrowthStarved() {
		return // It would not become a relay yet.
	}
	member.lastMeasurement, member.isRefused = measurements.topology.now, false
	if !member.isUnmeasured {
		member.isUnmeasured, measurements.unmeasured = true, append(measurements.unmeasured, member)
	}
}

// startMeasurements sends the directives for measurementsPerTick members, the highest relay class first.
func (measurements *measurements) startMeasurements() {
	if len(measurements.unmeasured) > measurementsPerTick {
		slices.SortStableFunc(measurements.unmeasured, func(left, right *Member) int { return cmp.Compare(right.getRelayClass(), left.getRelayClass()) })
	}
	count := 0
	for ; count < min(len(measurements.unmeasured), measurementsPerTick); count++ {
		member := measurements.unmeasured[count]
		if member.profile.IsPage && !member.isRemoved {
			if measurements.growth.joinBytes <= 0 {
				break
			}
			measurements.growth.joinBytes -= pageMeasurementBytes
		}
		member.isUnmeasured = false
		if !member.isRemoved {
			measurements.announcer.outbox.SendDirective(member, wire.Directive{Action: wire.MeasureAction})
		}
	}
	measurements.unmeasured = slices.Delete(measurements.unmeasured, 0, count)
}

// needsMeasurement reports whether member should measure its uplink now.
func (measurements *measurements) needsMeasurement(member *Member) bool {
	interval := measurementInterval
	if member.isWaiting {
		interval /= 3
	} else if member.spare < member.capacity && measurements.topology.now.Sub(measurements.lastUplinkRise) > measurementInterval {
		interval *= 6 // A packet train delays the whole subtree of a relay, so a few stand for all.
	}
	isFirst := member.uplinkRate == 0 && (member.lastMeasurement == 0 || measurements.topology.now.Sub(member.lastMeasurement) >= interval) &&
		(!member.isWaiting || member.isRefused)
	isUseful := member.uplinkRate < maxUploadRate && member.profile.Reachability <= wire.Cone && measurements.isUploadShort()
	if member.isWaiting {
		isUseful = member.isRefused && member.profile.Reachability <= wire.Cone &&
			member.uplinkRate < measurements.topology.getCost(measurements.topology.layout.GetLevelStripes(stripe.ThumbnailLevel))*3/4
	}
	if member.nodes[stripe.Base].weight >= EarningWeight && measurements.topology.getServerLoad() > busyShare*measurements.budget.limits.FeedRate {
		isUseful = false // The limit of the whole meeting leaves no room for the rescues that a train causes in its subtree.
	}
	if member.profile.IsPage && measurements.budget.isBeforeStart() {
		isUseful = false // The pace of promotions then limits the levels, and trains would slow it.
	}
	return member.canExport() && (isFirst || isUseful && measurements.topology.now.Sub(member.lastMeasurement) >= interval)
}

// isUploadShort reports whether more upload would raise the level of many members.
func (measurements *measurements) isUploadShort() bool {
	limitedCount := 0
	for _, counts := range measurements.topology.limitedCounts[:wire.Blocked] {
		for _, count := range counts {
			limitedCount += count
		}
	}
	return float64(limitedCount) > tolerableLimitedShare*float64(len(measurements.topology.members))
}

func (measurements *measurements) updateMeanUplink() {
	peakCount, peakSum := 0, 0
	for _, member := range measurements.topology.members {
		peakCount, peakSum = peakCount+min(member.peakUplinkRate, 1), peakSum+min(member.peakUplinkRate, maxCountedRate)
	}
	measurements.meanPeakUplink = peakSum / max(peakCount, 1)
}
