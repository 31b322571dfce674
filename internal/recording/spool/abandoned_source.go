package spool

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/recording"
)

// closingReportDelay is the time in which a program that was just replaced reports its end, and the servers store that.
const closingReportDelay = 3 * time.Second

// hasAbandonedSource returns Status.HasAbandonedSource. One healthy server that has the closing report refutes the others.
func (spool *Spool) hasAbandonedSource(now clock.Instant) (isAbandoned bool) {
	for server, state := range spool.servers {
		if !spool.isReachable(now, server) || state.health != recording.Healthy {
			continue
		}
		if isAbandoned = state.abandonedSourceTime != 0 && now.Sub(state.abandonedSourceTime) >= closingReportDelay; !isAbandoned {
			return false
		}
	}
	return isAbandoned
}
