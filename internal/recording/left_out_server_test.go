package recording_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/store"
	"example.com/meshrelay/internal/testbed/recordingtest"
	"example.com/meshrelay/internal/testbed/testutil"
)

func (run *meeting) restartServers(name string, servers ...*recordingtest.Server) {
	run.Meeting = name
	for _, server := range servers {
		server.StartProcess()
	}
	run.RunFor(4 * time.Second)
}

func killServers(servers ...*recordingtest.Server) {
	for _, server := range servers {
		server.KillProcess()
	}
}

func (run *meeting) checkIsDeleted(expected bool, servers ...*recordingtest.Server) {
	run.t.Helper()
	for index, server := range servers {
		if actual := archive.IsMeetingDeleted(server.Disk.TakeSnapshot().GetFS(), "all-hands"); actual != expected {
			run.t.Errorf("IsMeetingDeleted is %t on server %d, expected %t", actual, index, expected)
		}
	}
}

// recordOnLastServer holds and ends the meeting on server 2 alone, and kills that server.
func (run *meeting) recordOnLastServer() {
	run.restartServers("all-hands", run.Servers[2])
	run.isPublishing = true
	run.RunFor(time.Second)
	run.finishPublishing(time.Second)
	run.SetPhase(control.Ended)
	run.Servers[2].KillProcess()
}

func TestDeletionAfterTheEndAppliesToAServerThatRecordedAlone(t *testing.T) {
	run := startMeeting(t, 19, 3, 1, 100)
	run.RunFor(time.Second)
	holders := run.Servers[:2]
	killServers(holders...)
	run.recordOnLastServer()
	run.restartServers("all-hands", holders...)
	run.RunFor(10 * time.Second)
	run.commitDeletion(run.prepareDeletion(holders...), holders...)
	run.restartServers("all-hands", run.Servers...)
	run.checkIsDeleted(true, run.Servers...)
	checkNoStoredChunks(t, run.Region)
}

func TestDeletionWithoutAnEndIsRefusedIfTwoServersOfARegionAreLeftOut(t *testing.T) {
	run := startMeeting(t, 19, 3, 1, 100)
	run.RunFor(time.Second)
	run.finishPublishing(time.Second)
	killServers(run.Servers[1:]...)
	run.restartServers("other", run.Servers[0])
	_, err := archive.DeleteMeeting(t.Context(), "all-hands", run.serveRecordings(auth.Operator, "any")[:1], "europe-2", "europe-3")
	testutil.CheckError(t, err, "nothing was deleted", "can be running on europe-2, europe-3")
	run.requireAllOnEveryServer()
	run.restartServers("other", run.Servers[1])
	_, err = archive.DeleteMeeting(t.Context(), "all-hands", run.serveRecordings(auth.Operator, "any")[:2], "europe-3")
	testutil.CheckNoError(t, err)
	run.checkIsDeleted(true, run.Servers[:2]...)
}

func TestDeletionAppliesToAServerThatOutlastedItsSiblings(t *testing.T) {
	checkDeletionWithoutLastServer(t, false)
}

func TestDeletionAppliesToAServerThatRestartedWithoutItsSiblings(t *testing.T) {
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
	for index, directory := range run.GetDirectories() {
		if chunks := run.readChunks(directory); len(chunks) > 0 {
			t.Errorf("server %d has the chunks %v, expected none", index, chunks)
		}
	}
}

func TestFinalTombstoneReachesASpeakerWhileASiblingIsDown(t *testing.T) {
	run := startMeeting(t, 19, 3, 1, 100)
	run.RunFor(time.Second)
	run.SetPhase(control.Ended)
	run.finishPublishing(6 * time.Second)
	run.commitDeletion(run.prepareDeletion(run.Servers...), run.Servers...)
	killServers(run.Servers...)
	run.Speakers[0].KillProcess()
	run.Speakers[0].StartProcess()
	run.isPublishing = true
	run.restartServers("all-hands", run.Servers[:2]...)
	run.RunFor(20 * time.Second)
	if health := run.Speakers[0].Spool.GetStatus(run.Now).Servers[0]; health != recording.Deleted {
		t.Errorf("the speaker sees %v, expected %v", health, recording.Deleted)
	}
}
