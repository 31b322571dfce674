package transport

import "golang.org/x/sys/unix"

// On macOS, CLOCK_MONOTONIC_RAW continues during sleep; the Go runtime's clock does not.
const suspendCountingClockID = unix.CLOCK_MONOTONIC_RAW
