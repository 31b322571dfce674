//go:build linux || darwin

package transport

import (
	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/clock"
)

// ReadClock returns the time since the machine's boot, including time spent in suspend. All processes
// of a machine read the same clock.
func ReadClock() clock.Instant {
	var reading unix.Timespec
	if err := unix.ClockGettime(suspendCountingClockID, &reading); err != nil {
		panic(err) // Every kernel that Go supports has this clock.
	}
	return clock.Instant(reading.Nano())
}
