package recording_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/recording/store"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestDeletionAppliesToAServerThatOutlastedItsSiblings(t *testing.T) {
	checkDeletionWithoutLastServer(t, false)
}

func TestDeletionAppliesToAServerThatRestartedWithoutItsSiblings(t *testing.T) {
	knownbug.ExpectFailure(t, "n-archive4")
	checkDeletionWithoutLastServer(t, true)
}

func checkDeletionWithoutLastServer(t *testing.T, isRestarted bool) {
	t.Helper()
	run := startMeeting(t, 19, 3, 1, 100)
	run.RunFor(time.Second)
	run.Servers[2].CallMachine(func() { // A relay notes each live chunk.
		run.Servers[2].Store.NoteLiveChunk(run.Now, store.LiveChunk{Stream: run.published[0].Stream, CaptureTime: run.Now, IsOnAir: true})
	})
	run.RunFor(5 * time.Second)
	holders := run.Servers[:2]
	killServers(holders...)
	if isRestarted {
		run.Servers[2].KillProcess()
		run.Servers[2].StartProcess()
	}
	run.RunFor(9 * time.Second)
	run.finishPublishing(time.Second)
	run.Servers[2].KillProcess()
	run.Speakers[0].KillProcess()
	run.restartServers("other", holders...)
	run.commitDeletion(run.prepareDeletion(holders...), holders...)
	run.restartServers("other", run.Servers[2])
	run.checkIsDeleted(true, run.Servers...)
	for index, directory := range run.GetDirectories()[:2] {
		if chunks := run.readChunks(directory); len(chunks) > 0 {
			t.Errorf("server %d has the chunks %v, expected none", index, chunks)
		}
	}
}

func TestTombstoneWithoutTimingReachesASpeakerWhileASiblingIsDown(t *testing.T) {
	knownbug.ExpectFailure(t, "n-archive3")
	run := startMeeting(t, 19, 3, 1, 100)
	run.RunFor(time.Second)
	run.SetPhase(control.Ended)
	run.finishPublishing(6 * time.Second)
	run.commitDeletion(run.prepareDeletion(run.Servers...), run.Servers...)
	killServers(run.Servers...)
	run.Speakers[0].KillProcess()
	fileName := segment.FileName{Meeting: segment.GetMeetingID("all-hands"), Type: segment.TombstoneFile}.String()
	for _, server := range run.Servers {
		files := server.Disk.TakeSnapshot()
		tombstone, err := segment.ParseTombstone(files[fileName])
		testutil.CheckNoError(t, err)
		tombstone.Timing = segment.UnknownTiming
		files[fileName] = segment.EncodeTombstone(tombstone)
		server.ReplaceDisk(files)
	}
	run.Speakers[0].StartProcess()
	run.isPublishing = true
	run.restartServers("all-hands", run.Servers[:2]...)
	run.RunFor(20 * time.Second)
	if health := run.Speakers[0].Spool.GetStatus(run.Now).Servers[0]; health != recording.Deleted {
		t.Errorf("the speaker sees %v, expected %v", health, recording.Deleted)
	}
}
