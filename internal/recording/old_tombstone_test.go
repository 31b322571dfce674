package recording_test

import (
	"math"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/record"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
)

// runWithEachOldTombstone calls test after a meeting that an earlier release has deleted and closed, only on servers 0 and 1.
// All servers are down.
func runWithEachOldTombstone(t *testing.T, test func(run *meeting)) {
	for name, format := range map[string]struct {
		version uint8
		timing  []byte
	}{"version 1": {1, nil}, "without timing": {2, nil}, "before the end": {2, []byte{1}}, "after the end": {2, []byte{2}}} {
		t.Run(name, func(t *testing.T) {
			run := startMeeting(t, 19, 3, 1, 100)
			holders := run.Servers[:2]
			run.Servers[2].KillProcess()
			run.RunFor(time.Second)
			run.finishPublishing(time.Second)
			run.restartServers("other", holders...)
			deletion := run.prepareDeletion(holders...)
			run.commitDeletion(deletion, holders...)
			killServers(holders...)
			var content []byte
			if format.version == 2 {
				content, _ = ranges.AppendSet([]byte{0, 0, 0, 1}, deletion.Chunks, math.MaxInt) // Generation 1 meant closed.
			}
			fileName := segment.FileName{Meeting: segment.GetMeetingID("all-hands"), Type: segment.TombstoneFile}.String()
			for _, server := range holders {
				files := server.Disk.TakeSnapshot()
				files[fileName] = record.Format{Magic: "MRDL", Version: format.version}.AppendEnvelope(nil, append(content, format.timing...))
				server.ReplaceDisk(files)
			}
			run.published = nil
			test(run)
		})
	}
}

func TestOldTombstoneSparesALaterMeetingUntilThatIsDeleted(t *testing.T) {
	runWithEachOldTombstone(t, func(run *meeting) {
		run.recordOnLastServer()
		run.Speakers[0].KillProcess()
		run.restartServers("other", run.Servers...)
		run.checkIsDeleted(false, run.Servers...)
		for _, directory := range run.GetDirectories() {
			run.requireSubset("the later meeting", run.published, run.readChunks(directory))
		}
		run.commitDeletion(run.prepareDeletion(run.Servers...), run.Servers...)
		run.checkIsDeleted(true, run.Servers...)
	})
}

func TestEarlierTombstoneDoesNotDiscardTheSpoolOfALaterMeeting(t *testing.T) {
	runWithEachOldTombstone(t, func(run *meeting) {
		run.recordOnLastServer()
		run.restartServers("all-hands", run.Servers[:2]...)
		run.isPublishing = true // Only the spool has these chunks.
		run.RunFor(time.Second)
		run.finishPublishing(time.Second)
		run.restartServers("all-hands", run.Servers[2])
		run.checkIsDeleted(false, run.Servers...)
		run.requireOnlyPublishedChunks()
	})
}

func TestTombstoneSparesALaterMeetingOfAnEarlierBuild(t *testing.T) {
	runWithEachOldTombstone(t, func(run *meeting) {
		run.SetPhase(control.Ended)
		run.recordOnLastServer()
		run.Speakers[0].KillProcess()
		run.requireSubset("the later meeting", run.published, run.readChunks(run.GetDirectories()[2]))
		run.restartServers("other", run.Servers...)
		run.checkIsDeleted(false, run.Servers...)
	})
}

func TestOldTombstoneLetsASpeakerEmptyItsSpoolWhileASiblingIsDown(t *testing.T) {
	runWithEachOldTombstone(t, func(run *meeting) {
		run.SetPhase(control.Ended)
		run.isPublishing = true
		run.restartServers("all-hands", run.Servers[:2]...)
		run.finishPublishing(3 * time.Second)
		if status := run.Speakers[0].Spool.GetStatus(run.Now); len(run.published) == 0 || status.UnsavedBytes > 0 {
			run.t.Errorf("the spool's status is %+v after publishing %v, expected no unsaved chunk", status, run.published)
		}
	})
}
