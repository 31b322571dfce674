// Package clocksync estimates the offset between two nodes' clocks from timestamped round trips.
//
// A packet cannot arrive before it is sent, so each direction of a round trip bounds the offset from
// one side. The estimator keeps the tightest bound of each side, widens both at the greatest
// possible drift rate, and reports the midpoint. Queueing delay only loosens a sample's bounds, so it
// does not move the estimate. The error is half the difference of the two least one-way delays.
//
// The caller supplies a sample every few seconds and calls Reset when the remote node changes.
package clocksync

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// roundTripPeriod is the least time for which a minimum round trip is kept.
	roundTripPeriod = 15 * time.Second
	// smoothingDivisor is the inverse weight of a new round trip, as in RFC 6298.
	smoothingDivisor = 8
)

// Estimator tracks one remote clock. Its zero value has no samples.
type Estimator struct {
	// The offset was between lowerBound and upperBound at local time sampleTime.
	lowerBound, upperBound time.Duration
	sampleTime             clock.Instant
	// The least round trips of the period that began at periodStart and of the one before.
	minRoundTrip, previousMinRoundTrip time.Duration
	periodStart                        clock.Instant
	smoothedRoundTrip                  time.Duration
	hasSample                          bool
}

// AddSample records a round trip. localSend and localReceive are on the local clock, the others on
// the remote clock. A sample with impossible durations is ignored. A sample that contradicts the
// current bounds proves that a clock has stepped, and replaces them.
func (estimator *Estimator) AddSample(localSend, remoteReceive, remoteSend, localReceive clock.Instant) {
	elapsed, remoteDelay := localReceive.Sub(localSend), remoteSend.Sub(remoteReceive)
	if elapsed < 0 || remoteDelay < 0 || remoteDelay-elapsed > elapsed/clock.DriftDivisor {
		return
	}
	lower, upper := remoteSend.Sub(localReceive), remoteReceive.Sub(localSend)+elapsed/clock.DriftDivisor
	roundTrip := max(elapsed-remoteDelay, 0)
	if !estimator.hasSample {
		*estimator = Estimator{
			lowerBound: lower, upperBound: upper, sampleTime: localReceive, hasSample: true,
			minRoundTrip: roundTrip, previousMinRoundTrip: roundTrip, periodStart: localReceive, smoothedRoundTrip: roundTrip,
		}
		return
	}
	drift := estimator.getMaxDrift(localReceive)
	if commonLower, commonUpper := max(lower, estimator.lowerBound-drift), min(upper, estimator.upperBound+drift); commonLower <= commonUpper {
		lower, upper = commonLower, commonUpper
	}
	estimator.lowerBound, estimator.upperBound, estimator.sampleTime = lower, upper, localReceive

	estimator.smoothedRoundTrip += (roundTrip - estimator.smoothedRoundTrip) / smoothingDivisor
	if localReceive.Sub(estimator.periodStart) >= roundTripPeriod {
		estimator.previousMinRoundTrip, estimator.minRoundTrip, estimator.periodStart = estimator.minRoundTrip, roundTrip, localReceive
	}
	estimator.minRoundTrip = min(estimator.minRoundTrip, roundTrip)
}

func (estimator *Estimator) getMaxDrift(now clock.Instant) time.Duration {
	return now.Sub(estimator.sampleTime).Abs() / clock.DriftDivisor
}

// GetOffset returns remote time minus local time. isKnown is false before the first sample. The
// midpoint does not change between samples; GetErrorBound grows instead.
func (estimator *Estimator) GetOffset(_ clock.Instant) (remoteMinusLocal time.Duration, isKnown bool) {
	return estimator.lowerBound + (estimator.upperBound-estimator.lowerBound)/2, estimator.hasSample
}

// GetErrorBound returns the most by which GetOffset can be wrong at now, for any asymmetry of the
// path, unless a clock has stepped. It is about half the least round trip, and 0 without samples.
func (estimator *Estimator) GetErrorBound(now clock.Instant) time.Duration {
	if !estimator.hasSample {
		return 0
	}
	return (estimator.upperBound-estimator.lowerBound+1)/2 + estimator.getMaxDrift(now)
}

// GetMinRoundTrip returns the least round trip of the last 15 to 30 s of samples.
func (estimator *Estimator) GetMinRoundTrip() time.Duration {
	return min(estimator.minRoundTrip, estimator.previousMinRoundTrip)
}

// GetSmoothedRoundTrip returns the exponential moving average of the round trips.
func (estimator *Estimator) GetSmoothedRoundTrip() time.Duration { return estimator.smoothedRoundTrip }

// SetRoundTrip replaces all measured round trips, after a change to a path of another length.
func (estimator *Estimator) SetRoundTrip(roundTrip time.Duration) {
	estimator.minRoundTrip, estimator.previousMinRoundTrip, estimator.smoothedRoundTrip = roundTrip, roundTrip, roundTrip
}

// ShiftOffset follows a step of the remote clock that is known to within errorBound.
func (estimator *Estimator) ShiftOffset(step, errorBound time.Duration) {
	estimator.lowerBound, estimator.upperBound = estimator.lowerBound+step-errorBound, estimator.upperBound+step+errorBound
}

// Reset discards all samples.
func (estimator *Estimator) Reset() { *estimator = Estimator{} }
