package spool

import "example.com/meshrelay/internal/base/clock"

// HasEarlierChunks reports whether chunks of an earlier start, or from before startTime, can be unsaved.
func (spool *Spool) HasEarlierChunks(now, startTime clock.Instant) bool {
	oldestTime, isOfEarlierStart := spool.files.getOldestCaptureTime(now)
	return isOfEarlierStart || oldestTime < startTime
}
