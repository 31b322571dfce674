package gateway

import (
	"slices"
	"time"
)

// pathDelayInterval is the interval of pion's consent checks, each of which measures a round trip.
const pathDelayInterval = 2 * time.Second

// pathDelaySampleCount is the number of samples after which a round trip expires, since the route can change.
const pathDelaySampleCount = 3

// A path has a queue if the current round trip, or the median of the last queueSampleCount, exceeds their minimum by
// 1/queueExcessDivisor. The traffic that keeps a queue standing varies its delay, whereas jitter leaves most samples near the minimum.
const queueSampleCount, queueExcessDivisor = 15, 16

// baseSampleCount samples, or 5 minutes, give the delays of the path without a queue. Clocks drift by about 30 ms in that time.
const baseSampleCount = 150

// A downlink whose delay has grown by more than maxDownlinkGrowth has no time left for the audio of a distant region.
const maxDownlinkGrowth = 180 * time.Millisecond

// pathSample is the latest round trip, and the result of downlinkProbe.takeTransit.
type pathSample struct {
	roundTrip, transit time.Duration
	hasTransit         bool
}

// pathDelayMonitor reports the one-way delay to a viewer on its current candidate pair. With transit times, that is half of
// the least round trip plus the measured growth of the downlink's delay. Without, it is half of the current round trip.
type pathDelayMonitor struct {
	// setPathDelay may be nil.
	setPathDelay func(delay time.Duration, hasQueue bool)
	pairID       string
	samples      []pathSample
	// hasDownlinkQueue is true if the last sample showed a growth above maxDownlinkGrowth.
	hasDownlinkQueue bool
}

func (monitor *pathDelayMonitor) samplePath(session *session, probe *downlinkProbe) {
	if monitor.setPathDelay == nil {
		return
	}
	pair, isSelected := session.connection.SCTP().Transport().ICETransport().GetSelectedCandidatePairStats()
	sample := pathSample{roundTrip: time.Duration(pair.CurrentRoundTripTime * float64(time.Second))}
	if sample.transit, sample.hasTransit = probe.takeTransit(); isSelected && sample.roundTrip > 0 {
		monitor.addSample(pair.ID, sample)
	}
}

// sortRoundTrips returns the round trips of the last sampleCount samples in ascending order.
func (monitor *pathDelayMonitor) sortRoundTrips(sampleCount int) (roundTrips []time.Duration) {
	for _, sample := range monitor.samples[max(len(monitor.samples)-sampleCount, 0):] {
		roundTrips = append(roundTrips, sample.roundTrip)
	}
	slices.Sort(roundTrips)
	return roundTrips
}

func (monitor *pathDelayMonitor) addSample(pairID string, latest pathSample) {
	if pairID != monitor.pairID {
		monitor.pairID, monitor.samples = pairID, nil
	}
	// A viewer whose audio is skipped may get no packet to measure.
	if count := len(monitor.samples); count > 0 && !latest.hasTransit {
		latest.transit, latest.hasTransit = monitor.samples[count-1].transit, monitor.samples[count-1].hasTransit
	}
	if monitor.samples = append(monitor.samples, latest); len(monitor.samples) > baseSampleCount {
		monitor.samples = monitor.samples[1:]
	}
	current, recent := monitor.sortRoundTrips(pathDelaySampleCount)[0], monitor.sortRoundTrips(queueSampleCount)
	delay, hasQueue := current/2, max(recent[len(recent)/2], current)-recent[0] > recent[0]/queueExcessDivisor
	var growth time.Duration
	if latest.hasTransit {
		// Both minima come from the same intervals, so a queue that precedes the first feedback counts as symmetric.
		base := latest
		for index, sample := range monitor.samples {
			if sample.hasTransit { // It covers the time since the previous sample.
				base.roundTrip = min(base.roundTrip, sample.roundTrip, monitor.samples[max(index-1, 0)].roundTrip)
				base.transit = min(base.transit, sample.transit)
			}
		}
		// The round trip bounds the effect of a viewer's clock that drifts or jumps.
		growth = min(latest.transit-base.transit, latest.roundTrip-base.roundTrip)
		delay = base.roundTrip/2 + growth
	}
	monitor.hasDownlinkQueue = growth > maxDownlinkGrowth
	monitor.setPathDelay(delay, hasQueue && !monitor.hasDownlinkQueue)
}
