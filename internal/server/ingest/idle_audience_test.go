package ingest_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/ranges"
)

// The note makes an absent sibling reopen its tombstone of an earlier meeting with the same name.
func TestFirstAttendeeOfAnIdleMeetingAddsAnIsolationNoteIfASiblingIsDown(t *testing.T) {
	for _, isSiblingDown := range []bool{false, true} {
		t.Run(fmt.Sprint("isSiblingDown=", isSiblingDown), func(t *testing.T) {
			cluster := newCluster(t, getDefaultConfig())
			server := cluster.servers[0]
			if isSiblingDown {
				cluster.servers[2].killProcess()
			}
			cluster.RunFor(3 * time.Second)
			server.setAttendeeCount(1)
			cluster.RunFor(500 * time.Millisecond)
			chunks := server.machine.GetRecordingStore().GetDurableChunks(meetingName)
			if hasNote := slices.ContainsFunc(chunks, func(part ranges.Range) bool { return history.IsIsolationStream(part.Stream) }); hasNote != isSiblingDown {
				t.Errorf("hasNote is %t and isSiblingDown is %t, expected equal values", hasNote, isSiblingDown)
			}
		})
	}
}
