package speaker

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/clocksync"
)

const (
	// maxClockError is the most by which a capture time may be too late, which would make attendees play late.
	maxClockError = 20 * time.Millisecond
	// A calendarOffset follows a sample by at most maxCalendarSlew, since a thread can be preempted between reading two
	// clocks. A difference of minCalendarStep is a step of a calendar.
	maxCalendarSlew, minCalendarStep = 250 * time.Microsecond, time.Second
)

// calendarOffset is a server's clock minus the local one, if the calendars of both hosts are right.
type calendarOffset struct {
	value   time.Duration
	isKnown bool
}

func (offset *calendarOffset) addSample(sample time.Duration) {
	difference := sample - offset.value
	if offset.isKnown && difference.Abs() < minCalendarStep {
		difference = min(max(difference, -maxCalendarSlew), maxCalendarSlew)
	}
	offset.value, offset.isKnown = offset.value+difference, true
}

// getCaptureOffset returns what translates a capture time to the clock of a responsive server.
//
// The midpoint of the round trips is late behind an uplink queue that has stood since the first sample. So the time errs early
// by all of the uncertainty that is not the path's own delay. The calendars can only make it earlier.
func (link *serverLink) getCaptureOffset(now clock.Instant) time.Duration {
	midpoint, _ := link.clock.GetOffset(now)
	errorBound := link.clock.GetErrorBound(now)
	uncertainty := max(link.path.getUncertainty(midpoint, errorBound), clocksync.GetCalendarMargin(midpoint-link.calendar.value, errorBound))
	return midpoint - max(uncertainty-maxClockError, 0)
}
