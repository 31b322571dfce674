package native

import (
	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/base/clock"
)

// ReadClock returns the time since the machine's boot. On macOS, CLOCK_MONOTONIC_RAW continues during
// sleep; the Go runtime's clock does not.
func ReadClock() clock.Instant {
	var reading unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &reading); err != nil {
		panic(err) // Every release that Go supports has this clock.
	}
	return clock.Instant(reading.Nano())
}

// readBootName returns a text that identifies the origin of ReadClock, or nil.
func readBootName() []byte {
	name, err := unix.Sysctl("kern.bootsessionuuid")
	if err != nil {
		return nil
	}
	return []byte(name)
}
