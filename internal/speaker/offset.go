package speaker

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/clocksync"
)

const (
	// maxQueueError is the most by which a queue may make a capture time too late. With the errors of the hops between
	// servers, it must fit in the 10 ms that playout.OnTimeLimit reserves.
	maxQueueError = 2 * time.Millisecond
	// maxClockError replaces it as far as the calendars agree with the midpoint, and for an asymmetric route.
	maxClockError = 20 * time.Millisecond
	// A calendarOffset follows a sample by at most maxCalendarSlew, since a thread can be preempted between reading two
	// clocks. A difference of minCalendarStep is a step of a calendar.
	maxCalendarSlew, minCalendarStep = 250 * time.Microsecond, time.Second
	// The calendars confirm a midpoint within minCalendarTolerance plus jitterFactor times the uplink's jitter, since jitter
	// makes the least delays of the two directions differ. The sum is at most maxCalendarTolerance.
	minCalendarTolerance, maxCalendarTolerance, jitterFactor = 10 * time.Millisecond, 40 * time.Millisecond, 3
)

// calendarOffset is a server's clock minus the local one, if the calendars of both hosts are right.
type calendarOffset struct {
	value   time.Duration
	isKnown bool
	// isNearMidpoint is true while value confirms the round trips' midpoint.
	isNearMidpoint bool
}

func (offset *calendarOffset) addSample(sample time.Duration) {
	difference := sample - offset.value
	if offset.isKnown && difference.Abs() < minCalendarStep {
		difference = min(max(difference, -maxCalendarSlew), maxCalendarSlew)
	}
	offset.value, offset.isKnown = offset.value+difference, true
}

// compareMidpoint updates isNearMidpoint, with a hysteresis of half the tolerance. It becomes true only on a noisy path,
// since a calendar that is ahead by half of a standing queue is near the midpoint too.
func (offset *calendarOffset) compareMidpoint(midpoint time.Duration, path *pathDelayEstimator) {
	tolerance := min(minCalendarTolerance+jitterFactor*path.jitter, maxCalendarTolerance)
	if offset.isNearMidpoint {
		tolerance += tolerance / 2
	}
	offset.isNearMidpoint = offset.isKnown && (offset.isNearMidpoint || path.isNoisy()) && (midpoint-offset.value).Abs() <= tolerance
}

// getCaptureOffset returns what translates a capture time to the clock of a responsive server.
//
// The midpoint of the round trips is late behind an uplink queue that has stood since the first sample. So the time errs early
// by all of the uncertainty that is not the path's own delay, unless the calendars confirm the midpoint.
func (link *serverLink) getCaptureOffset(now clock.Instant) time.Duration {
	midpoint, _ := link.clock.GetOffset(now)
	errorBound := link.clock.GetErrorBound(now)
	if path, calendar := &link.path, link.calendar.value; path.minRoundTrip != 0 &&
		calendar-min(path.offset, midpoint) > maxClockError && (calendar-path.routeMidpoint).Abs() <= minCalendarTolerance {
		return min(calendar, midpoint+errorBound) // The present route is symmetric, and the fastest one was not.
	}
	uncertainty, lateness := link.path.getUncertainty(midpoint, errorBound), midpoint-link.calendar.value
	queueError := min(uncertainty, lateness.Abs())
	if link.calendar.isNearMidpoint {
		uncertainty, queueError = queueError, min(queueError, lateness)
	}
	uncertainty = max(uncertainty, clocksync.GetCalendarMargin(lateness, errorBound))
	return midpoint - max(uncertainty-maxClockError, queueError-maxQueueError, 0)
}
