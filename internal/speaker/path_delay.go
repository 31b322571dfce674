package speaker

import (
	"cmp"
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// An uplink without a standing queue returns to within floorTolerance of its least delay in every floorWindow.
	floorWindow, floorTolerance = 250 * time.Millisecond, 2 * time.Millisecond
	// maxFloorLoss is the loss share from which a constant delay counts as that of a full queue.
	maxFloorLoss = 0.06
	// A floor is accepted at acceptedScore, revoked at 0, and irrevocable at confirmedScore.
	minFloorScore, acceptedScore, confirmedScore = -8, 4, 60
	// acceptedFloorTolerance replaces floorTolerance from acceptedScore, so that jitter revokes no floor.
	acceptedFloorTolerance = 10 * time.Millisecond
	// jitterDivisor and lossShareDivisor are the inverse weights of a new sample in jitter and lossShare.
	jitterDivisor, lossShareDivisor = 32, 128
	// minNoisyLoss is the loss share from which the acceptance of a floor is unreliable.
	minNoisyLoss = 0.02
)

// offsetBounds limits a server's clock minus the local one. upper includes the uplink's delay, and lower the downlink's.
type offsetBounds struct{ lower, upper time.Duration }

func (bounds offsetBounds) getRoundTrip() time.Duration {
	return max(bounds.upper-bounds.lower, time.Nanosecond)
}

func (bounds offsetBounds) getMidpoint() time.Duration { return bounds.lower + bounds.getRoundTrip()/2 }

// pathDelayEstimator tells a long path from an uplink queue that has stood since the first sample. The traffic that keeps
// a queue standing varies its delay or overflows it, whereas a path has a constant least delay: its floor.
type pathDelayEstimator struct {
	// The samples and packets since windowStart, which is 0 before the first sample.
	windowStart            clock.Instant
	window                 offsetBounds
	packetCount, lostCount int
	// score rises by 1 for each window without loss whose upper bound is at floor, and falls for the others.
	floor time.Duration
	score float64
	// offset is the server's clock minus the local one at the last accepted window, and minRoundTrip the least of those windows.
	offset, minRoundTrip time.Duration
	// routeMidpoint is the midpoint of the last accepted window, also on a route that is slower than minRoundTrip.
	routeMidpoint time.Duration
	// delay is the one-way delay that both directions have without a queue. A revocation returns it to confirmedDelay.
	delay, confirmedDelay time.Duration
	// jitter is the moving average of half the second difference of the samples' upper bounds, which a steadily growing or
	// draining queue does not raise. lastUpper and lastChange are the last bound and its first difference.
	jitter, lastUpper, lastChange time.Duration
	lossShare                     float64
}

func (path *pathDelayEstimator) addOutcome(isReceived bool) {
	path.lossShare -= path.lossShare / lossShareDivisor
	if path.packetCount++; !isReceived {
		path.lostCount++
		path.lossShare += 1.0 / lossShareDivisor
	}
}

// isNoisy reports whether jitter or loss can make a long path look like a standing queue.
func (path *pathDelayEstimator) isNoisy() bool {
	return path.jitter >= floorTolerance || path.lossShare >= minNoisyLoss
}

func (path *pathDelayEstimator) addSample(now clock.Instant, sample offsetBounds) {
	change := sample.upper - path.lastUpper
	if path.windowStart == 0 {
		change = 0
	}
	path.jitter += (min((change-path.lastChange).Abs()/2, maxCalendarTolerance/2) - path.jitter) / jitterDivisor
	path.lastUpper, path.lastChange = sample.upper, change
	if path.windowStart != 0 {
		if now.Sub(path.windowStart) < floorWindow {
			path.window = offsetBounds{lower: max(path.window.lower, sample.lower), upper: min(path.window.upper, sample.upper)}
			return
		}
		path.finishWindow()
	}
	path.windowStart, path.window, path.packetCount, path.lostCount = now, sample, 0, 0
}

func (path *pathDelayEstimator) finishWindow() {
	const maxDrift = floorWindow / clock.DriftDivisor
	window, tolerance := path.window, floorTolerance
	if window.lower-window.upper > floorTolerance {
		return // A clock has stepped within the window.
	}
	if path.floor == 0 || path.offset < window.lower-maxClockError || path.offset > window.upper+maxClockError {
		path.floor, path.offset = window.upper, min(window.lower+path.delay, window.upper) // The server's clock is new.
	}
	if path.score >= acceptedScore {
		tolerance = acceptedFloorTolerance
	}
	change, drift := window.upper-path.floor, time.Duration(0)
	switch {
	case change.Abs() <= tolerance:
		drift = min(max(change, -maxDrift), maxDrift)
		path.floor += drift
		path.score = max(path.score+1-float64(path.lostCount)/float64(max(path.packetCount, 1))/maxFloorLoss, minFloorScore)
	case change.Abs() <= floorTolerance+path.jitter:
		// Jitter can delay all samples of a window, so this one is no evidence of a queue, and the floor may be too high.
		path.floor = min(path.floor, window.upper)
	case path.score > 1:
		path.score--
	default:
		path.floor, path.score = window.upper, min(path.score, 0)
	}
	if path.score <= 0 {
		path.delay = path.confirmedDelay
	} else if change.Abs() <= tolerance && path.score >= acceptedScore {
		// The fastest route so far counts as symmetric. A slower one leaves the offset as it is.
		if path.offset += drift; path.minRoundTrip == 0 || window.getRoundTrip() <= path.minRoundTrip+acceptedFloorTolerance {
			path.offset, path.minRoundTrip = window.getMidpoint(), min(cmp.Or(path.minRoundTrip, window.getRoundTrip()), window.getRoundTrip())
		}
		path.routeMidpoint = window.getMidpoint()
		path.delay = min(max(path.offset-window.lower, 0), window.getRoundTrip()/2)
	}
	if path.score >= confirmedScore {
		path.confirmedDelay, path.score = path.delay, acceptedScore
	}
}

// getUncertainty returns by how much midpoint, which is wrong by at most errorBound, may exceed the offset.
func (path *pathDelayEstimator) getUncertainty(midpoint, errorBound time.Duration) time.Duration {
	return max(errorBound-path.delay, min(midpoint-path.offset, errorBound))
}
