package studio

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// A lateness is steady if its minimum differs by less than steadyTolerance between two windows of at least steadyWindow.
	steadyWindow, steadyTolerance = 500 * time.Millisecond, 50 * time.Millisecond
	// acceptedLateness is left to the meeting's playout delay, and maxSteadyDelay limits what is added to that.
	acceptedLateness, maxSteadyDelay = 100 * time.Millisecond, 5 * time.Second
	// steadyDelayTimeout is for how long a delay within the jitter outlasts the last window that needed it.
	steadyDelayTimeout = 15 * time.Second
)

// steadyDelay measures by how much a track's frames always leave the transcoder after their playout times, as when the
// encoder sends one track ahead of the other. A backlog grows or drains, and so adds no delay.
type steadyDelay struct {
	delay                    time.Duration
	windowStart, confirmTime clock.Instant
	windowMin, previousMin   time.Duration
}

// addLateness takes the next frame's lateness. The encoder's muxer can vary the minimum of a window by up to jitter.
func (filter *steadyDelay) addLateness(now clock.Instant, lateness, jitter time.Duration) {
	excess := max(lateness-acceptedLateness, 0)
	if now.Sub(filter.windowStart) >= steadyWindow {
		steady := max(filter.windowMin, filter.previousMin)
		isSteady := (filter.windowMin-filter.previousMin).Abs() < steadyTolerance+jitter && steady <= maxSteadyDelay
		if isSteady && now.Sub(filter.confirmTime) >= steadyDelayTimeout {
			filter.delay = steady
		}
		if isSteady && steady > filter.delay-steadyTolerance {
			filter.delay, filter.confirmTime = max(filter.delay, steady), now
		}
		filter.windowStart, filter.windowMin, filter.previousMin = now, excess, filter.windowMin
	}
	filter.windowMin, filter.delay = min(filter.windowMin, excess), min(filter.delay, excess+jitter)
}
