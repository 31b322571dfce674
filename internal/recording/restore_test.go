package recording_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/recording/store"
	"example.com/meshrelay/internal/testbed/recordingtest"
	"example.com/meshrelay/internal/testbed/simulator/disk"
	"example.com/meshrelay/internal/testbed/testutil"
)

// restoreVersion1Backup starts three servers for currentMeeting. Server 0 has a version 1 backup of all-hands, which the
// others have deleted. Server 2 is isolated.
func restoreVersion1Backup(t *testing.T, currentMeeting string) *recordingtest.Region {
	region, backup := recordingtest.NewRegion(2, 3, 0), loadGoldenDisk(t, "server")
	getTombstoneName := func(meeting string) string {
		return segment.FileName{Meeting: segment.GetMeetingID(meeting), Type: segment.TombstoneFile}.String()
	}
	deleted := disk.Snapshot{getTombstoneName("all-hands"): backup[getTombstoneName("rehearsal")]}
	region.Meeting, region.Servers[2].IsIsolated = currentMeeting, true
	for index, files := range []disk.Snapshot{backup, deleted, maps.Clone(deleted)} {
		region.Servers[index].ReplaceDisk(files)
		region.Servers[index].StartProcess()
	}
	region.RunFor(10 * time.Second)
	return region
}

func checkNoStoredChunks(t *testing.T, region *recordingtest.Region) {
	t.Helper()
	testutil.CheckNoError(t, archive.ReadDirectories(t.Context(), "all-hands", region.GetDirectories(), func(chunk media.Chunk) error {
		return fmt.Errorf("chunk %d of %v is stored, expected none of the deleted meeting", chunk.Counter, chunk.Stream)
	}))
}

func TestVersion1DeletionAppliesAfterARestartOfTheRestoredServer(t *testing.T) {
	region := restoreVersion1Backup(t, "next")
	region.Servers[0].StartProcess()
	region.Servers[2].IsIsolated = false
	region.RunFor(10 * time.Second)
	checkNoStoredChunks(t, region)
}

func TestVersion1DeletionAppliesWhileASiblingIsDown(t *testing.T) {
	checkNoStoredChunks(t, restoreVersion1Backup(t, "next"))
}

func TestVersion1DeletionAppliesAfterItsMeetingNameIsReused(t *testing.T) {
	region := restoreVersion1Backup(t, "all-hands")
	region.Servers[2].IsIsolated = false
	region.SetPhase(control.Ended)
	region.RunFor(10 * time.Second)
	checkNoStoredChunks(t, region)
}

func TestDeletionFailsIfDeletedSegmentsWereCopiedBack(t *testing.T) {
	for _, delay := range []time.Duration{0, 12 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			run := startMeeting(t, 49, 3, 1, 100)
			run.RunFor(time.Second)
			run.finishPublishing(6 * time.Second)
			run.SetPhase(control.Ended)
			deleteMeeting := func() error {
				_, err := archive.DeleteMeeting(t.Context(), "all-hands", run.serveRecordings(auth.Operator, "any"))
				return err
			}
			server := run.Servers[2]
			backup := server.Disk.TakeSnapshot()
			testutil.CheckNoError(t, deleteMeeting())
			maps.Copy(backup, server.Disk.TakeSnapshot())
			server.ReplaceDisk(backup)
			run.RunFor(delay)
			testutil.CheckError(t, deleteMeeting(), "segments were copied")
			server.StartProcess()
			run.RunFor(3 * time.Second)
			testutil.CheckNoError(t, deleteMeeting())
			checkNoStoredChunks(t, run.Region)
		})
	}
}

func TestVersion1DeletionAppliesToASecondRestoredDisk(t *testing.T) {
	region, backup := restoreVersion1Backup(t, "next"), loadGoldenDisk(t, "server")
	server := region.Servers[2]
	server.IsIsolated = false
	region.RunFor(10 * time.Second)
	name := segment.FileName{Meeting: segment.GetMeetingID("all-hands"), Sequence: 1, Type: segment.SegmentFile}
	backup[name.String()] = segment.EncodeFile(1, []media.Chunk{{Stream: media.StreamID{Speaker: 2, Epoch: 7}, Body: getGoldenBody(0)}})
	server.IsIsolated = true
	server.ReplaceDisk(backup)
	for range 2 {
		server.StartProcess()
		region.RunFor(3 * time.Second)
	}
	server.IsIsolated = false
	region.RunFor(10 * time.Second)
	checkNoStoredChunks(t, region)
}

func TestDiskThatLostItsMetadataDeletesNothingOfALaterMeeting(t *testing.T) {
	run := startMeeting(t, 50, 3, 1, 100)
	run.SetPhase(control.Live)
	server := run.Servers[0]
	server.CallMachine(func() { server.Store.CommitDeletion("all-hands", store.Deletion{IsSetAside: true}, func(error) {}) })
	run.RunFor(2 * time.Second)
	server.CallMachine(func() {
		server.Store.NoteLiveChunk(run.Now, store.LiveChunk{Stream: media.StreamID{Speaker: 1}, CaptureTime: run.Now})
	})
	run.finishPublishing(3 * time.Second)
	expected, files := server.Store.GetDurableChunks("all-hands"), server.Disk.TakeSnapshot()
	maps.DeleteFunc(files, func(name string, _ []byte) bool { return !strings.HasSuffix(name, ".seg") })
	server.ReplaceDisk(files)
	server.StartProcess()
	run.RunFor(10 * time.Second)
	if lost := expected.GetDifference(run.Servers[1].Store.GetDurableChunks("all-hands")); len(lost) > 0 || len(expected) < 2 {
		t.Errorf("the region has lost %v of %v, expected media and history and no loss", lost, expected)
	}
}
