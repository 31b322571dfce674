package recording_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/knownbug"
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

// runWithEachTombstoneFormat calls test after a sound check whose closed tombstone is only on servers 0 and 1. All servers are down.
func runWithEachTombstoneFormat(t *testing.T, test func(run *meeting)) {
	for name, convertTombstone := range map[string]func(tombstone *segment.Tombstone){
		"current":        func(*segment.Tombstone) {},
		"without timing": func(tombstone *segment.Tombstone) { tombstone.Timing = segment.UnknownTiming },
		"version 1":      func(tombstone *segment.Tombstone) { *tombstone = segment.Tombstone{Generation: 1} },
	} {
		t.Run(name, func(t *testing.T) {
			run := startMeeting(t, 19, 3, 1, 100)
			holders := run.Servers[:2]
			run.Servers[2].KillProcess()
			run.RunFor(time.Second)
			run.finishPublishing(time.Second)
			run.restartServers("other", holders...)
			run.commitDeletion(run.prepareDeletion(holders...), holders...)
			run.checkIsDeleted(true, holders...)
			killServers(holders...)
			fileName := segment.FileName{Meeting: segment.GetMeetingID("all-hands"), Type: segment.TombstoneFile}.String()
			for _, server := range holders {
				files := server.Disk.TakeSnapshot()
				tombstone, err := segment.ParseTombstone(files[fileName])
				testutil.CheckNoError(t, err)
				convertTombstone(&tombstone)
				files[fileName] = segment.EncodeTombstone(tombstone)
				server.ReplaceDisk(files)
			}
			run.published = nil
			test(run)
		})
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

func TestTombstoneIsReopenedWhileAnotherMeetingRuns(t *testing.T) {
	runWithEachTombstoneFormat(t, func(run *meeting) {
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
	runWithEachTombstoneFormat(t, func(run *meeting) {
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
}

func TestTombstoneSparesALaterMeetingWithoutSpeakersOrCommands(t *testing.T) {
	runWithEachTombstoneFormat(t, func(run *meeting) {
		run.Speakers[0].KillProcess()
		run.restartServers("all-hands", run.Servers[2])
		run.RunFor(10 * time.Second)
		expectedBytes := run.Servers[2].Store.GetStatus(run.Now).StoredBytes
		run.RunFor(time.Minute)
		if actual := run.Servers[2].Store.GetStatus(run.Now).StoredBytes; actual != expectedBytes {
			run.t.Errorf("StoredBytes is %d after an idle minute, expected %d", actual, expectedBytes)
		}
		run.restartServers("other", run.Servers...)
		run.checkIsDeleted(false, run.Servers...)
	})
}

func TestTombstoneSparesALaterMeetingOfAnEarlierBuild(t *testing.T) {
	knownbug.ExpectFailure(t, "n-faults5")
	runWithEachTombstoneFormat(t, func(run *meeting) {
		run.SetPhase(control.Ended) // The server then stores chunks without isolation notes, as earlier builds always do.
		run.recordOnLastServer()
		run.Speakers[0].KillProcess()
		run.requireSubset("the later meeting", run.published, run.readChunks(run.GetDirectories()[2]))
		run.restartServers("other", run.Servers...)
		run.checkIsDeleted(false, run.Servers...)
	})
}
