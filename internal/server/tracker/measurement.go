package tracker

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// pageMeasurementBytes is what TCP sends to acknowledge the packet trains of a page.
	pageMeasurementBytes = 3500
	// pageMeasurementTime is the processor time in which a cell reads those trains, of about 200 packets.
	pageMeasurementTime = 2 * time.Millisecond
	// measurementsPerTick bounds the ingress of packet trains at about 500 Mbit/s.
	measurementsPerTick = 60
	// measurementInterval is the least time between two measurements of an admitted member.
	measurementInterval = 5 * time.Second
	// sampleInterval separates a cell's repeated measurements until one of them finds a much faster uplink.
	sampleInterval = 300 * time.Millisecond
)

// measurements decides when a member measures its uplink with packet trains.
type measurements struct {
	topology  *topology
	budget    *serverBudget
	growth    *growth
	announcer *announcer

	// unmeasured holds the members that wait for their turn.
	unmeasured []*Member
	// idleShare is the argument of Tracker.SetIdleShare.
	idleShare float64
	// meanPeakUplink is the mean Member.peakUplinkRate of the members that have one.
	meanPeakUplink int
	// lastUplinkRise is when a member last reported well over twice its previous uplink.
	lastUplinkRise clock.Instant
	// nextSample is sampleInterval after an admitted member was last asked to repeat its measurement.
	nextSample clock.Instant
}

func newMeasurements(topology *topology, budget *serverBudget, growth *growth, announcer *announcer) *measurements {
	return &measurements{topology: topology, budget: budget, growth: growth, announcer: announcer, idleShare: math.Inf(1)}
}

// SetIdleShare takes the share of its processor that the cell may still use.
func (tracker *Tracker) SetIdleShare(share float64) { tracker.measurements.idleShare = share }

// countReadablePages returns the number of pages per tick whose trains the cell has the time to read. Requests for audio would
// wait behind further ones. While many members wait, their admissions get half of that time.
func (measurements *measurements) countReadablePages() int {
	pageCount := measurements.idleShare * float64(TickInterval/pageMeasurementTime)
	if measurements.growth.hasBacklog() {
		pageCount /= 2
	}
	return max(int(min(pageCount, measurementsPerTick)), 1)
}

// requestMeasurement has member measure its uplink as soon as the cell's ingress permits.
func (measurements *measurements) requestMeasurement(member *Member) {
	if member.peakUplinkRate > 0 && 10*member.peakUplinkRate < 9*measurements.meanPeakUplink && measurements.growth.isGrowthStarved() {
		return // It would not become a relay yet.
	}
	if member.uplinkRate > 0 && !member.isWaiting {
		measurements.nextSample = measurements.topology.now.Add(sampleInterval)
	}
	member.lastMeasurement, member.isRefused = measurements.topology.now, false
	if !member.isUnmeasured {
		member.isUnmeasured, measurements.unmeasured = true, append(measurements.unmeasured, member)
	}
}

// startMeasurements sends the directives for measurementsPerTick members, the highest relay class first. It stops
// after maxPageCount pages.
func (measurements *measurements) startMeasurements(maxPageCount int) {
	maxPageCount = min(maxPageCount, measurements.countReadablePages())
	if len(measurements.unmeasured) > min(measurementsPerTick, maxPageCount) {
		slices.SortStableFunc(measurements.unmeasured, func(left, right *Member) int { return cmp.Compare(right.getRelayClass(), left.getRelayClass()) })
	}
	count := 0
	for ; count < min(len(measurements.unmeasured), measurementsPerTick); count++ {
		member := measurements.unmeasured[count]
		if member.profile.IsPage && !member.isRemoved {
			if measurements.growth.joinBytes <= 0 || maxPageCount <= 0 {
				break
			}
			measurements.growth.commitBytes(pageMeasurementBytes)
			maxPageCount--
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
	topology, interval := measurements.topology, measurementInterval
	if member.isWaiting {
		interval /= 3
	}
	switch {
	case !member.canExport() || member.isWaiting && !member.isRefused:
		return false
	case member.lastMeasurement != 0 && topology.now.Sub(member.lastMeasurement) < interval:
		return false
	case member.uplinkRate == 0:
		return true
	case member.profile.Reachability > wire.Cone:
		return false
	case member.isWaiting:
		return member.uplinkRate < topology.getCost(topology.layout.GetLevelStripes(stripe.ThumbnailLevel))*3/4
	default:
		return member.uplinkRate < maxUploadRate && measurements.isUploadShort() && measurements.canRepeatMeasurement(member)
	}
}

// canRepeatMeasurement limits what packet trains cost: they delay the member's subtree, and TCP acknowledges those of a page.
func (measurements *measurements) canRepeatMeasurement(member *Member) bool {
	topology := measurements.topology
	switch {
	case member.profile.IsPage && measurements.budget.isBeforeStart():
		return false // The pace of promotions then limits the levels, and trains would slow it.
	case member.GetWeight(stripe.Base) >= EarningWeight && topology.getServerLoad() > busyShare*measurements.budget.limits.FeedRate:
		return false // The limit of the whole meeting leaves no room for the rescues in its subtree.
	case topology.now.Sub(measurements.lastUplinkRise) <= measurementInterval:
		return true
	default:
		return topology.now >= measurements.nextSample && max(member.GetWeight(stripe.Base), member.GetWeight(stripe.Fallback)) <= 1+topology.settings.MaxFanOut
	}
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
