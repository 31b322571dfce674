//go:build !linux && !darwin

package native

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

// clockOrigin precedes the process's start, so that instants in the recent past are positive too.
var clockOrigin = time.Now().Add(-time.Hour)

// ReadClock returns the Go runtime's monotonic clock, which on Windows includes time spent in suspend.
func ReadClock() clock.Instant { return clock.Instant(time.Since(clockOrigin)) }

// readBootName returns nil, since the origin of ReadClock is new in each process.
func readBootName() []byte { return nil }
