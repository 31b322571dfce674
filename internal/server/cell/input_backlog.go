package cell

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// A cell that has not been idle for maxBusyDuration has unread input, which may hold requests for audio. That is half of
	// the time within which those precede video, and longer than the tick of the largest cell.
	maxBusyDuration = 50 * time.Millisecond
	// minIdleDuration exceeds the error of two readings of different clocks.
	minIdleDuration = time.Millisecond
)

// inputBacklog detects that a cell's processor has fallen behind its input.
type inputBacklog struct {
	// idleTime is the last sample that followed an idle processor, and busyTime the total of node.Environment.GetBusyTime then.
	idleTime clock.Instant
	busyTime time.Duration
}

// addSample takes the total busyTime at now, and reports whether the processor has been busy for maxBusyDuration.
func (backlog *inputBacklog) addSample(now clock.Instant, busyTime time.Duration) bool {
	if now.Sub(backlog.idleTime)-(busyTime-backlog.busyTime) >= minIdleDuration {
		backlog.idleTime, backlog.busyTime = now, busyTime
	}
	return now.Sub(backlog.idleTime) >= maxBusyDuration
}
