package export_test

import (
	"testing"
	"time"
)

func TestSkippedLeadOfAnUndeclaredFileIsExportedWhole(t *testing.T) {
	for _, lead := range []time.Duration{500 * time.Millisecond, 1500 * time.Millisecond} {
		getQueueDelay := func(mediaTime time.Duration) time.Duration { return max(lead-mediaTime, 0) }
		for trackIndex, frames := range selectQueuedFrames(t, getQueueDelay, func(int) bool { return true }) {
			checkTrueTimes(t, trackIndex, frames, 10)
		}
	}
}
