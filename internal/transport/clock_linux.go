package transport

import "golang.org/x/sys/unix"

const suspendCountingClockID = unix.CLOCK_BOOTTIME
