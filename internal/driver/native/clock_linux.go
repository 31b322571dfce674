package native

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/base/clock"
)

// ReadClock returns the time since the machine's boot, including time spent in suspend. All processes
// of a machine read the same clock.
func ReadClock() clock.Instant {
	var reading unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&reading)), 0); errno != 0 {
		panic(errno) // Every kernel that Go supports has this clock.
	}
	return clock.Instant(reading.Nano())
}

// readBootName returns a text that identifies the origin of ReadClock, or nil. A time namespace shifts that origin.
func readBootName() []byte {
	name, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || len(name) == 0 {
		return nil
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // A kernel without the file has no time namespaces.
	return append(name, offsets...)
}
