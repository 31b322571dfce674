package spool

import "example.com/meshrelay/internal/base/clock"

// HasEarlierChunks reports whether chunks of an earlier start can be unsaved.
func (spool *Spool) HasEarlierChunks(now clock.Instant) bool {
	_, isOfEarlierStart := spool.files.getOldestCaptureTime(now)
	return isOfEarlierStart
}
