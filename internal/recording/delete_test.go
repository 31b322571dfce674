package recording_test

import (
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/recording/store"
	"example.com/meshrelay/internal/testbed/recordingtest"
	"example.com/meshrelay/internal/testbed/testutil"
)

func (run *meeting) prepareDeletion(servers ...*recordingtest.Server) store.Deletion {
	run.t.Helper()
	var prepared []store.Deletion
	for _, server := range servers {
		deletion, err := server.Store.PrepareDeletion(run.Now, "all-hands")
		testutil.CheckNoError(run.t, err)
		prepared = append(prepared, deletion)
	}
	return store.MergeDeletions(prepared)
}

func (run *meeting) commitDeletion(deletion store.Deletion, servers ...*recordingtest.Server) {
	run.t.Helper()
	var results []error
	for _, server := range servers {
		server.CallMachine(func() {
			server.Store.CommitDeletion("all-hands", deletion, func(err error) { results = append(results, err) })
		})
	}
	run.RunFor(time.Second)
	if !slices.Equal(results, make([]error, len(servers))) {
		run.t.Fatalf("the deletion's results are %v, expected %d times nil", results, len(servers))
	}
}

// requireOnlyPublishedChunks requires every server to hold exactly run.published.
func (run *meeting) requireOnlyPublishedChunks() {
	run.t.Helper()
	run.requireAllOnEveryServer()
	for index, directory := range run.GetDirectories() {
		if extra := run.readChunks(directory).GetDifference(run.published); len(extra) > 0 {
			run.t.Errorf("server %d still holds %v, expected no deleted chunk", index, extra)
		}
	}
}

func TestDeletionSpreadsAndSurvivesAnOldDisk(t *testing.T) {
	run := startMeeting(t, 9, 3, 1, 100)
	run.RunFor(3 * time.Second)
	run.SetPhase(control.Ended)
	_, err := run.Servers[0].Store.PrepareDeletion(run.Now, "all-hands")
	testutil.CheckError(t, err, "still being recorded")
	run.finishPublishing(6 * time.Second)
	oldDisk := run.Servers[0].Disk.TakeSnapshot()
	run.Servers[2].KillProcess()
	run.commitDeletion(run.prepareDeletion(run.Servers[0]), run.Servers[0])
	run.Servers[0].ReplaceDisk(oldDisk)
	run.Servers[0].StartProcess()
	run.Servers[2].StartProcess()
	run.RunFor(2 * time.Second)
	run.isPublishing = true
	run.RunFor(time.Second)
	for index, server := range run.Servers {
		names := slices.Sorted(maps.Keys(server.Disk.TakeSnapshot()))
		if len(names) != 1+len(segment.IdentityFileNames) || !strings.HasSuffix(names[0], ".deleted") {
			t.Errorf("server %d has %v, expected only the tombstone and the identity", index, names)
		}
	}
	if health := run.Speakers[0].Spool.GetStatus(run.Now).Servers[0]; health != recording.Deleted {
		t.Errorf("the speaker sees %v, expected %v", health, recording.Deleted)
	}
}

func TestRefusedDeletionDeletesNothing(t *testing.T) {
	run := startMeeting(t, 13, 3, 1, 100)
	run.RunFor(time.Second)
	run.Servers[0].IsIsolated = true // It sees no media for longer than the idle time.
	run.RunFor(6 * time.Second)
	requireRefusal := func(meeting string, fragments ...string) {
		t.Helper()
		_, err := archive.DeleteMeeting(t.Context(), meeting, run.serveRecordings(auth.Operator, "any"))
		testutil.CheckError(t, err, append(fragments, "nothing was deleted")...)
	}
	requireRefusal("all-hands", "europe-1: 409", "the meeting is live")
	run.SetPhase(control.Ended) // Now the isolated server agrees, and the others do not.
	requireRefusal("all-hands", "europe-2: 409", "still being recorded")
	run.Servers[0].IsIsolated = false
	run.finishPublishing(6 * time.Second)
	requireRefusal("all-hnads", `found no recording of meeting "all-hnads"`)
	run.Servers[2].KillProcess()
	requireRefusal("all-hands", "europe-3")
	run.Servers[2].StartProcess()
	run.RunFor(3 * time.Second)
	run.requireAllOnEveryServer()

	servers := run.serveRecordings(auth.Operator, "any")
	_, err := archive.DeleteMeeting(t.Context(), "all-hands", servers)
	testutil.CheckNoError(t, err)
	_, err = archive.Open(t.Context(), "all-hands", toSources(servers))
	testutil.CheckError(t, err, "was deleted")
}

// commitDropper loses the second phase of a deletion.
type commitDropper struct{}

func (commitDropper) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodPut {
		return nil, syscall.ECONNRESET
	}
	return http.DefaultTransport.RoundTrip(request)
}

func TestStartingServerRefusesADeletion(t *testing.T) {
	run := startMeeting(t, 47, 3, 1, 100)
	run.RunFor(time.Second)
	run.finishPublishing(6 * time.Second)
	run.Servers[0].StartProcess()
	for elapsed := time.Duration(0); elapsed < time.Second; elapsed += time.Millisecond {
		_, err := run.Servers[0].Store.PrepareDeletion(run.Now, "all-hands")
		testutil.CheckError(t, err, store.ErrDeletionRefused.Error())
		run.RunFor(time.Millisecond)
	}
}

func TestDeletionNamesTheServerThatDidNotConfirm(t *testing.T) {
	run := startMeeting(t, 13, 3, 1, 100)
	run.RunFor(time.Second)
	run.SetPhase(control.Ended)
	run.finishPublishing(6 * time.Second)
	servers := run.serveRecordings(auth.Operator, "any")
	servers[2].Client = &http.Client{Transport: commitDropper{}}
	_, err := archive.DeleteMeeting(t.Context(), "all-hands", servers)
	testutil.CheckError(t, err, "did not confirm", "europe-3")
	if errors.Is(err, archive.ErrNothingDeleted) {
		t.Errorf("the error is %v, expected none that denies the deletion", err)
	}
	run.RunFor(3 * time.Second)
	_, err = archive.Open(t.Context(), "all-hands", run.getDirectorySources(2))
	testutil.CheckError(t, err, "was deleted")
}

func TestMeetingIsRecordedAfterItsSoundCheckWasDeleted(t *testing.T) {
	run := startMeeting(t, 18, 3, 1, 100)
	run.SetPhase(control.Waiting)
	run.RunFor(2 * time.Second)
	run.finishPublishing(6 * time.Second)
	oldDisk := run.Servers[2].Disk.TakeSnapshot()
	deletion := run.prepareDeletion(run.Servers...)
	// The meeting goes live between the two phases, and the speaker keeps its epoch.
	run.SetPhase(control.Live)
	run.published, run.isPublishing = nil, true
	run.RunFor(time.Second)
	run.commitDeletion(deletion, run.Servers[:2]...)
	run.RunFor(time.Second)
	run.Servers[2].ReplaceDisk(oldDisk)
	run.Servers[2].StartProcess()
	run.Servers[0].StartProcess()
	run.finishPublishing(4 * time.Second)
	run.requireOnlyPublishedChunks()
	found, report := run.readArchive(append(run.getDirectorySources(0, 1, 2), archive.DirectorySource{Files: oldDisk.GetFS()}))
	if !slices.Equal(found, run.published) || report.Status != archive.Unverified || report.GapChunkCount != 0 {
		t.Errorf("the export has %v with report %+v, expected exactly %v and no gaps", found, report, run.published)
	}
}

func TestDeletionFreesAFullDisk(t *testing.T) {
	run := startMeeting(t, 20, 2, 1, 100)
	run.RunFor(time.Second)
	run.finishPublishing(6 * time.Second)
	run.SetPhase(control.Ended)
	server, deletion := run.Servers[0], run.prepareDeletion(run.Servers...)
	run.Servers[1].KillProcess()
	server.Disk.IsFull = true
	server.CallMachine(func() { server.Store.CommitDeletion("all-hands", deletion, func(error) {}) })
	run.RunFor(time.Second)
	if found := run.readChunks(run.GetDirectories()[0]); len(found) > 0 {
		t.Errorf("the full disk still holds %v, expected no chunks", found)
	}
	server.Disk.IsFull = false
	run.RunFor(2 * time.Second)
	if !archive.IsMeetingDeleted(run.GetDirectories()[0], "all-hands") {
		t.Error("the disk has no tombstone after it has room again, expected one")
	}
}

func TestFinalDeletionHasRemovedTheChunksFromAfterItsPreparationWhenItReturns(t *testing.T) {
	run := startMeeting(t, 65, 2, 1, 100)
	run.RunFor(2 * time.Second)
	deletion := store.Deletion{Chunks: run.published.GetPrefixes()}
	run.RunFor(time.Second)
	run.finishPublishing(1100 * time.Millisecond)
	server, isDone := run.Servers[0], false
	server.CallMachine(func() {
		server.Store.CommitDeletion("all-hands", deletion, func(err error) {
			testutil.CheckNoError(t, err)
			isDone = true
			if found := run.readChunks(server.Disk.TakeSnapshot().GetFS()); len(found) > 0 {
				t.Errorf("the disk has the chunks %v, expected none", found)
			}
		})
	})
	if run.RunFor(time.Second); !isDone {
		t.Error("the deletion has not returned after 1 s, expected a result")
	}
}
