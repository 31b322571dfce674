package backbone

import (
	"encoding/binary"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
)

const (
	// offsetWindow is the time over which the least delay of each direction counts. The first window of a peer's process
	// is firstOffsetWindow, since its error stays.
	offsetWindow, firstOffsetWindow = time.Second, 3 * time.Second
	// minRouteStep is the least jump of a window's midpoint, beyond drift, that counts as a change of the path.
	minRouteStep = 5 * time.Millisecond
)

// pathAsymmetry says that at roundTrip the delay from the peer exceeds the delay to it by twice bias.
type pathAsymmetry struct {
	bias, roundTrip time.Duration
}

// getBiasAt returns the part of the bias that remains at roundTrip, if one direction has changed.
func (asymmetry pathAsymmetry) getBiasAt(roundTrip time.Duration) time.Duration {
	return asymmetry.bias - clampMagnitude(asymmetry.bias, (roundTrip-asymmetry.roundTrip).Abs()/2)
}

func clampMagnitude(value, limit time.Duration) time.Duration { return min(max(value, -limit), limit) }

// appendAsymmetry appends the round trip and, unless that is 0, the delay from the peer, in milliseconds.
func appendAsymmetry(buffer []byte, asymmetry pathAsymmetry) []byte {
	bias := clampMagnitude(asymmetry.bias, asymmetry.roundTrip/2)
	if bias.Abs() <= maxClockError {
		return append(buffer, 0)
	}
	buffer = binary.AppendUvarint(buffer, uint64(asymmetry.roundTrip.Milliseconds()))
	return binary.AppendUvarint(buffer, uint64((asymmetry.roundTrip/2 + bias).Milliseconds()))
}

func readAsymmetry(reader *binenc.Reader) pathAsymmetry {
	readDelay := func() time.Duration {
		return time.Duration(min(reader.ReadUvarint(), uint64(time.Minute.Milliseconds()))) * time.Millisecond
	}
	roundTrip := readDelay()
	if roundTrip == 0 {
		return pathAsymmetry{}
	}
	return pathAsymmetry{bias: min(readDelay(), roundTrip) - roundTrip/2, roundTrip: roundTrip}
}

// asymmetryTracker follows the clock offset of a server of another region through changes of the path.
//
// The fastest path so far counts as symmetric. Clocks drift slowly, so a jump of the round trips' midpoint is a change of the
// path's asymmetry, and leaves the offset as it is. The asymmetry involves no clock, so it outlives the process at either end.
type asymmetryTracker struct {
	// known is inherited until the first window ends, and measured afterwards.
	known pathAsymmetry
	// startTime is the arrival of the first sample. The samples since windowStart have the offset between the two bounds.
	startTime, windowStart clock.Instant
	lowerBound, upperBound time.Duration
	// offset is the peer's clock minus the local one, as of the window that began at offsetTime, which is 0 during the first.
	offset     time.Duration
	offsetTime clock.Instant
	// symmetricRoundTrip is twice the least delay that either direction has had.
	symmetricRoundTrip time.Duration
	// displacement is by how much faster paths have lowered offset, as far as the round trips still allow the former value.
	displacement time.Duration
	// isConfirmed is true while the calendars agree with offset. hasWrongCalendar is true from a window that
	// excludes the calendars' offset until then.
	isConfirmed, hasWrongCalendar bool
}

func (tracker *asymmetryTracker) getRoundTrip() time.Duration {
	return max(tracker.upperBound-tracker.lowerBound, 0)
}

// addSample takes the bounds of the offset that one round trip gives.
func (tracker *asymmetryTracker) addSample(now clock.Instant, lowerBound, upperBound time.Duration) {
	switch {
	case tracker.startTime == 0:
		tracker.startTime = now
	case now.Sub(tracker.windowStart) >= offsetWindow && now.Sub(tracker.startTime) >= firstOffsetWindow:
		tracker.finishWindow(now)
	default:
		tracker.lowerBound, tracker.upperBound = max(tracker.lowerBound, lowerBound), min(tracker.upperBound, upperBound)
		return
	}
	tracker.windowStart, tracker.lowerBound, tracker.upperBound = now, lowerBound, upperBound
}

func (tracker *asymmetryTracker) finishWindow(now clock.Instant) {
	if tracker.lowerBound-tracker.upperBound > minRouteStep {
		return // A clock has stepped within the window.
	}
	roundTrip := tracker.getRoundTrip()
	midpoint, maxDrift := tracker.lowerBound+roundTrip/2, now.Sub(tracker.offsetTime)/clock.DriftDivisor
	bias := tracker.known.bias
	switch change := midpoint + bias - tracker.offset; {
	case tracker.offsetTime == 0 || (tracker.offset-midpoint).Abs() > roundTrip/2+maxDrift:
		bias = tracker.known.getBiasAt(roundTrip)
		tracker.offset, tracker.symmetricRoundTrip = midpoint+bias, max(roundTrip-2*bias.Abs(), 0)
	case change.Abs() > minRouteStep+maxDrift:
		bias -= change
	default:
		tracker.offset += clampMagnitude(change, maxDrift)
	}
	isFasterRoute := roundTrip < tracker.symmetricRoundTrip-minRouteStep
	tracker.symmetricRoundTrip = min(tracker.symmetricRoundTrip, roundTrip)
	maxBias := (roundTrip - tracker.symmetricRoundTrip) / 2
	formerOffset := tracker.offset + tracker.displacement
	tracker.offset, tracker.offsetTime = midpoint+clampMagnitude(tracker.offset-midpoint, maxBias), tracker.windowStart
	if isFasterRoute {
		tracker.displacement = formerOffset - tracker.offset
	}
	if (tracker.offset + tracker.displacement - midpoint).Abs() > roundTrip/2 {
		tracker.displacement = 0
	}
	tracker.known = pathAsymmetry{bias: clampMagnitude(bias, maxBias), roundTrip: roundTrip}
}

// getWindowMidpoint returns the offset if the path of the last window is symmetric.
func (tracker *asymmetryTracker) getWindowMidpoint() time.Duration {
	return tracker.offset - tracker.known.bias
}

// compareCalendars takes the path of the last window for symmetric if calendarOffset agrees with that and not with offset.
func (tracker *asymmetryTracker) compareCalendars(calendarOffset time.Duration) {
	if tracker.offsetTime == 0 {
		return
	}
	midpoint := tracker.getWindowMidpoint()
	disagreement := (calendarOffset - midpoint).Abs()
	if !tracker.hasWrongCalendar && disagreement <= calendarTolerance && tracker.known.bias.Abs() > 2*calendarTolerance {
		tracker.offset, tracker.known.bias = midpoint, 0
	}
	if tracker.isConfirmed = (calendarOffset - tracker.offset).Abs() <= calendarTolerance; tracker.isConfirmed {
		tracker.hasWrongCalendar, tracker.displacement = false, 0
	} else if disagreement > tracker.known.roundTrip/2+calendarTolerance {
		tracker.hasWrongCalendar = true
	}
}

// getCorrection returns the offset minus midpoint, an estimate that assumes a symmetric path.
func (tracker *asymmetryTracker) getCorrection(midpoint time.Duration) time.Duration {
	if tracker.offsetTime == 0 {
		return tracker.known.getBiasAt(tracker.getRoundTrip())
	}
	// If a former route returns, it may have been the symmetric one.
	return max(tracker.offset, min(tracker.offset+tracker.displacement, tracker.getWindowMidpoint())) - midpoint
}

// inheritAsymmetry gives a new pair of processes the largest asymmetry that either end knows of the link between their regions.
func (links *Links) inheritAsymmetry(now clock.Instant, peer *Peer, reported pathAsymmetry) {
	tracker := &peer.asymmetry
	if tracker.startTime == 0 || tracker.offsetTime != 0 {
		return
	}
	considerCandidate := func(candidate pathAsymmetry) {
		if roundTrip := tracker.getRoundTrip(); candidate.getBiasAt(roundTrip).Abs() > tracker.known.getBiasAt(roundTrip).Abs() {
			tracker.known = candidate
		}
	}
	considerCandidate(pathAsymmetry{bias: -reported.bias, roundTrip: reported.roundTrip})
	for _, other := range links.regions[peer.ID.Region] {
		if other.IsReachable(now) {
			considerCandidate(other.asymmetry.known)
		}
	}
}
