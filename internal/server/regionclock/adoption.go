package regionclock

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// maxAdoptionError is the largest error bound of an offset that is adopted at once.
	maxAdoptionError = 2 * time.Millisecond
	// Any other offset must first be stable for minStableDuration. With an error bound above maxSlewError that
	// is slowStableDuration, and the calendars must not contradict the offset.
	minStableDuration, slowStableDuration = 100 * time.Millisecond, time.Second
	// adoptionTimeout bounds the wait for a confirmed offset, during which a starting server saves nothing.
	adoptionTimeout = 4 * time.Second
)

// stableOffset is the offset that a sibling has had since startTime.
type stableOffset struct {
	offset    time.Duration
	startTime clock.Instant
}

// confirmOffset records sibling.Offset, and reports whether a timeline may be adopted with it. A round trip during which the
// latency changes has a wrong midpoint, whose correction would found a timeline and cost every attendee audio.
func (stable *stableOffset) confirmOffset(now clock.Instant, sibling Sibling) bool {
	if stable.startTime == 0 || (sibling.Offset-stable.offset).Abs() > max(sibling.ErrorBound/4, maxAdoptionError) {
		stable.offset, stable.startTime = sibling.Offset, now
	}
	switch duration := now.Sub(stable.startTime); {
	case sibling.ErrorBound <= maxAdoptionError:
		return true
	case sibling.ErrorBound <= maxSlewError:
		return duration >= minStableDuration
	case sibling.IsAsymmetric:
		return false
	default:
		return duration >= slowStableDuration
	}
}
