package spool_test

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/recordingtest"
	"example.com/meshrelay/internal/testbed/testutil"
)

// TestSpoolMemoryIsBoundedWithoutServers reads the process's heap, so it is the only test of this package.
// The spool's behaviour under faults is tested in package recording, together with the store.
func TestSpoolMemoryIsBoundedWithoutServers(t *testing.T) {
	for _, isDiskFull := range []bool{false, true} {
		region := recordingtest.NewRegion(7, 2, 1)
		speaker := region.Speakers[0]
		speaker.IsIsolated, speaker.Disk.IsFull = true, isDiskFull
		for range 100_000 {
			speaker.PublishChunk(media.MainVideo, make([]byte, 1000))
			region.RunFor(time.Millisecond)
		}
		status := speaker.Spool.GetStatus(region.Now)
		speaker.ReplaceDisk(nil)
		if heapBytes, limit := testutil.GetHeapBytes(), map[bool]int64{false: 16 << 20, true: 100 << 20}[isDiskFull]; heapBytes > limit {
			t.Errorf("full disk %t: the heap has %d bytes after 100 MB of chunks, expected at most %d", isDiskFull, heapBytes, limit)
		}
		if (status.DiscardedChunkCount > 0) != isDiskFull || status.HasOverflowed != isDiskFull || strings.Contains(status.DiskError, "no space") != isDiskFull {
			t.Errorf("full disk %t: status is %+v, expected discards and an error only with a full disk", isDiskFull, status)
		}
		runtime.KeepAlive(region)
	}
}
