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

// pathDelayMonitor reports half of the minimum of the last round trips of a viewer's current candidate pair.
type pathDelayMonitor struct {
	// setPathDelay may be nil.
	setPathDelay func(delay time.Duration, hasQueue bool)
	pairID       string
	roundTrips   []time.Duration
}

func (monitor *pathDelayMonitor) sampleRoundTrip(session *session) {
	if monitor.setPathDelay == nil {
		return
	}
	pair, isSelected := session.connection.SCTP().Transport().ICETransport().GetSelectedCandidatePairStats()
	roundTrip := time.Duration(pair.CurrentRoundTripTime * float64(time.Second))
	if isSelected && roundTrip > 0 {
		monitor.addRoundTrip(pair.ID, roundTrip)
	}
}

func (monitor *pathDelayMonitor) addRoundTrip(pairID string, roundTrip time.Duration) {
	if pairID != monitor.pairID {
		monitor.pairID, monitor.roundTrips = pairID, nil
	}
	if monitor.roundTrips = append(monitor.roundTrips, roundTrip); len(monitor.roundTrips) > queueSampleCount {
		monitor.roundTrips = monitor.roundTrips[1:]
	}
	current := slices.Min(monitor.roundTrips[max(len(monitor.roundTrips)-pathDelaySampleCount, 0):])
	sorted := slices.Sorted(slices.Values(monitor.roundTrips))
	monitor.setPathDelay(current/2, max(sorted[len(sorted)/2], current)-sorted[0] > sorted[0]/queueExcessDivisor)
}
