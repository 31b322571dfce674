package recording_test

import (
	"io/fs"
	"math"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/protocol"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/simulator/disk"
	"example.com/meshrelay/internal/testbed/testutil"
)

// sealTime is enough for servers that are not stale to store a seal.
const sealTime = 1500 * time.Millisecond

func (run *meeting) endMeeting() {
	run.SetPhase(control.Ended)
	run.RunFor(sealTime)
}

func (run *meeting) switchMeeting(name string) {
	run.Meeting = name
	for _, server := range run.Servers {
		server.StartProcess()
	}
	run.RunFor(5 * time.Second)
}

func checkVerdict(t *testing.T, verdict archive.Verdict, expected archive.Status, fragment string) {
	t.Helper()
	if verdict.Status != expected || !strings.Contains(strings.Join(verdict.Problems, "\n"), fragment) {
		t.Errorf("the status is %s with the problems %q, expected %s with %q", verdict.Status, verdict.Problems, expected, fragment)
	}
}

// checkExport expects every published chunk in sources.
func (run *meeting) checkExport(sources []archive.Source, expected archive.Status) {
	run.t.Helper()
	found, report := run.readArchive(sources)
	run.requireSubset("exported chunks", run.published, found)
	checkVerdict(run.t, report.Verdict, expected, "")
}

func TestReplacedMeetingIsSealedUntilItResumes(t *testing.T) {
	run := startMeeting(t, 60, 3, 1, 100)
	run.RunFor(3 * time.Second)
	run.finishPublishing(time.Second)
	run.Speakers[0].KillProcess()
	run.checkExport(run.getDirectorySources(0, 1, 2), archive.Unverified)
	run.switchMeeting("other")
	sealed := run.getDirectorySources(0, 1, 2)
	run.checkExport(sealed, archive.Complete)
	run.switchMeeting("all-hands")
	run.checkExport(append(sealed, run.getDirectorySources(0)...), archive.Unverified)
	run.endMeeting()
	run.checkExport(run.getDirectorySources(0, 1, 2), archive.Complete)
}

func TestRegionDoesNotSealWhileBothHoldersOfAChunkAreAbsent(t *testing.T) {
	run := startMeeting(t, 61, 3, 1, 100)
	run.RunFor(4 * time.Second)
	run.finishPublishing(time.Second)
	run.Servers[2].IsIsolated, run.isPublishing = true, true
	run.RunFor(time.Second)
	run.finishPublishing(time.Second)
	run.Speakers[0].KillProcess()
	run.Servers[0].KillProcess()
	run.Servers[1].ReplaceDisk(nil)
	run.Servers[1].StartProcess()
	run.Servers[2].IsIsolated = false
	run.endMeeting()
	run.RunFor(10 * time.Second)
	_, report := run.readArchive(run.getDirectorySources(1, 2))
	checkVerdict(t, report.Verdict, archive.Unverified, "region europe has not sealed")
	run.Servers[0].StartProcess()
	run.RunFor(5 * time.Second)
	run.checkExport(run.getDirectorySources(1, 2), archive.Complete)
}

func copyDirectory(t *testing.T, source fs.FS) (disk.Snapshot, archive.Verdict) {
	t.Helper()
	copied := disk.Snapshot{}
	verdict, err := archive.CopyDirectory(t.Context(), archive.CopyOptions{
		Source: source, WriteFile: func(path string, data []byte) error { copied[path] = data; return nil },
	})
	testutil.CheckNoError(t, err)
	return copied, verdict
}

// slowFS is the disk of the first server. The region runs on before each file is opened.
type slowFS struct{ run *meeting }

func (files slowFS) Open(name string) (fs.File, error) {
	files.run.RunFor(1500 * time.Millisecond)
	return files.run.GetDirectories()[0].Open(name)
}

func TestSlowBackupOfARecordingServerHasAllThatItLists(t *testing.T) {
	run := startMeeting(t, 62, 2, 2, 1100)
	run.RunFor(4 * time.Second)
	for _, expected := range []archive.Status{archive.Unverified, archive.Complete} {
		backup, verdict := copyDirectory(t, slowFS{run})
		checkVerdict(t, verdict, expected, "")
		_, report := run.readArchive([]archive.Source{archive.DirectorySource{Files: backup.GetFS()}})
		checkVerdict(t, report.Verdict, expected, "")
		run.endMeeting()
	}
}

func TestBackupNamesTheChunksOfAnUnreadableBlockAndKeepsTheOthers(t *testing.T) {
	run := recordTwoSegments(t, 2)
	run.endMeeting()
	var sources []archive.Source
	for index, files := range run.GetDirectories() {
		backup, verdict := copyDirectory(t, badBlockFS{FS: files, offset: int64(10+10*index) * blockBytes})
		checkVerdict(t, verdict, archive.Incomplete, "acknowledged chunks; another server of region europe can have them")
		sources = append(sources, archive.DirectorySource{Files: backup.GetFS()})
	}
	run.checkExport(sources, archive.Complete)
}

func TestInterruptedBackupIsNoSource(t *testing.T) {
	run := recordTwoSegments(t, 2)
	run.endMeeting()
	copied := disk.Snapshot{}
	_, err := archive.CopyDirectory(t.Context(), archive.CopyOptions{Source: run.GetDirectories()[0], WriteFile: func(path string, data []byte) error {
		if strings.HasSuffix(path, ".ledger") {
			return syscall.ENOSPC
		}
		copied[path] = data
		return nil
	}})
	testutil.CheckError(t, err, syscall.ENOSPC.Error())
	_, err = archive.Open(t.Context(), "all-hands", []archive.Source{archive.DirectorySource{Files: copied.GetFS()}})
	testutil.CheckError(t, err, "expected a server's data directory")
}

func TestSealOfSeveralNoticesCountsOnlyWithAllItsChunks(t *testing.T) {
	run := startMeeting(t, 63, 2, 0, 100)
	run.RunFor(time.Second)
	seal := segment.Seal{Origins: []segment.Origin{{Region: 2}}}
	for index := range uint32(math.MaxUint8) { // This is the most regions of a deployment.
		seal.Signers = append(seal.Signers, segment.SignerID(index))
		seal.Chunks.AddCounter(media.StreamID{Speaker: 1, Epoch: 1}, 2*index)
		seal.Origins[0].Chunks = seal.Chunks
	}
	notices, receiver := protocol.SplitSeal(segment.GetMeetingID("earlier"), seal), run.Servers[0].Store
	for index, notice := range notices {
		message := notice.AppendEncoding(nil)
		receiver.HandleRegionMessage(message)
		actual, isLast := receiver.GetInventory("earlier").Seal, index == len(notices)-1
		if len(notices) < 2 || len(message) > recording.MaxMessageBytes || (len(actual.Signers) > 0) != isLast || reflect.DeepEqual(actual, seal) != isLast {
			t.Fatalf("notice %d of %d has %d bytes and gives %d regions, expected at most %d bytes, and the seal only after the last of several",
				index+1, len(notices), len(message), len(actual.Signers), recording.MaxMessageBytes)
		}
	}
}
