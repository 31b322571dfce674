package recording_test

import (
	"context"
	"io"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/simulator/disk"
	"example.com/meshrelay/internal/testbed/testutil"
)

const blockBytes = 4096

// badBlockFS fails the reads of the block at offset in every segment.
type badBlockFS struct {
	fs.FS
	offset int64
}

type badBlockFile struct {
	fs.File
	blocks io.ReaderAt
	offset int64
}

func (files badBlockFS) Open(name string) (fs.File, error) {
	file, err := files.FS.Open(name)
	if blocks, isFile := file.(io.ReaderAt); isFile && strings.HasSuffix(name, ".seg") {
		return badBlockFile{File: file, blocks: blocks, offset: files.offset}, nil
	}
	return file, err
}

func (badBlockFile) Read([]byte) (int, error) { return 0, syscall.EIO }

func (file badBlockFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset >= file.offset+blockBytes || offset+int64(len(buffer)) <= file.offset {
		return file.blocks.ReadAt(buffer, offset)
	}
	count, _ := file.blocks.ReadAt(buffer[:max(file.offset-offset, 0)], offset)
	return count, syscall.EIO
}

func TestUnreadableBlockCostsOnlyItsRecords(t *testing.T) {
	run := startMeeting(t, 43, 2, 2, 1100)
	run.RunFor(14 * time.Second)
	run.finishPublishing(time.Second)
	run.endMeeting()
	run.wrapFiles = func(index int, files fs.FS) fs.FS {
		return badBlockFS{FS: files, offset: int64(10+10*index) * blockBytes}
	}
	var directories []archive.Source
	for index, files := range run.GetDirectories() {
		directories = append(directories, archive.DirectorySource{Files: run.wrapFiles(index, files)})
	}
	for _, sources := range [][]archive.Source{directories, toSources(run.serveRecordings(auth.Operator, "any"))} {
		found, report := run.readArchive(sources)
		run.requireSubset("exported chunks", run.published, found)
		if report.Status != archive.Complete || !strings.Contains(strings.Join(report.Problems, "\n"), syscall.EIO.Error()) {
			t.Errorf("report is %+v, expected a complete one that names the read error", report)
		}
	}
}

// deniedFS refuses every recording file of a meeting, as if another account owned it.
type deniedFS struct{ fs.FS }

func (files deniedFS) Open(name string) (fs.File, error) {
	if _, isRecordingFile := segment.ParseFileName(name); isRecordingFile {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrPermission}
	}
	return files.FS.Open(name)
}

func TestSegmentsThatNoServerCanReadMakeTheExportIncomplete(t *testing.T) {
	run := recordTwoSegments(t, 3)
	sources := run.getDirectorySources(0, 1, 2)
	for index, expected := range []archive.Status{archive.Unverified, archive.Unverified, archive.Incomplete} {
		sources[index] = archive.DirectorySource{Files: deniedFS{run.GetDirectories()[index]}}
		_, report := run.readArchive(sources)
		checkVerdict(t, report.Verdict, expected, "permission denied")
	}
}

func TestOldDirectoryDoesNotHideAnAddedRegion(t *testing.T) {
	run := startMeeting(t, 44, 3, 1, 100)
	run.RunFor(3 * time.Second)
	run.finishPublishing(2 * time.Second)
	run.endMeeting()
	sources := run.getDirectorySources(0)
	for _, server := range run.Servers {
		files := server.Disk.TakeSnapshot()
		identity, err := segment.ParseIdentity(files[segment.IdentityFileName])
		testutil.CheckNoError(t, err)
		identity.Regions = append(identity.Regions, segment.RegionNames{Name: "added", Servers: []string{"added-1", "added-2"}})
		files[segment.IdentityFileName] = segment.EncodeIdentity(identity)
		sources = append(sources, archive.DirectorySource{Files: files.GetFS()})
	}
	_, report := run.readArchive(sources)
	if report.Status != archive.Unverified || !slices.ContainsFunc(report.Problems, func(text string) bool { return strings.HasPrefix(text, "region added") }) {
		t.Errorf("report is %+v, expected an incomplete one that names the region added", report)
	}
}

// runningSource lists a directory as its running server does.
type runningSource struct{ archive.DirectorySource }

func (source runningSource) ListFiles(ctx context.Context, meeting string) (archive.Listing, error) {
	listing, err := source.DirectorySource.ListFiles(ctx, meeting)
	listing.IsRunning = true
	return listing, err
}

func TestRegionThatWasAddedAfterAMeetingIsNotPartOfIt(t *testing.T) {
	run := startMeeting(t, 46, 2, 1, 100)
	run.RunFor(time.Second)
	identity, err := segment.ParseIdentity(run.Servers[0].Disk.TakeSnapshot()[segment.IdentityFileName])
	testutil.CheckNoError(t, err)
	identity.Region, identity.Regions = 1, append(identity.Regions, segment.RegionNames{Name: "added", Servers: []string{"added-1"}})
	files := disk.Snapshot{segment.IdentityFileName: segment.EncodeIdentity(identity)}
	for _, expectedCount := range []int{1, 2} {
		recording, err := archive.Open(t.Context(), "all-hands", append(run.getDirectorySources(0, 1), runningSource{archive.DirectorySource{Files: files.GetFS()}}))
		testutil.CheckNoError(t, err)
		if regions := recording.GetRegions(); len(regions) != expectedCount {
			t.Errorf("with %d files in the added region the regions are %v, expected %d", len(files), regions, expectedCount)
		}
		files[control.GetFileName("all-hands")] = control.EncodeFile(control.File{Meeting: "all-hands"})
	}
}

func TestDeletionRefusesAnOutdatedListOfServers(t *testing.T) {
	run := startMeeting(t, 45, 3, 1, 100)
	run.RunFor(time.Second)
	run.finishPublishing(6 * time.Second)
	run.SetPhase(control.Ended)
	servers := run.serveRecordings(auth.Operator, "any")
	_, err := archive.DeleteMeeting(t.Context(), "all-hands", servers[:2])
	testutil.CheckError(t, err, "nothing was deleted", "lacks "+servers[2].Name)
	run.requireAllOnEveryServer()
	_, err = archive.DeleteMeeting(t.Context(), "all-hands", servers[:2], servers[2].Name)
	testutil.CheckNoError(t, err)
}

func TestHistoryThatOnlyALostDiskHadIsNotMissing(t *testing.T) {
	run := startMeeting(t, 48, 3, 1, 100)
	run.RunFor(3 * time.Second)
	run.finishPublishing(time.Second)
	lost := run.Servers[0]
	run.Servers[1].Disk.IsFull, run.Servers[2].Disk.IsFull = true, true
	lost.CallMachine(func() {
		lost.Store.GetHistoryRecorder().NoteClock(run.Now, history.Reading{Clock: history.ClockID{Speaker: 1, Epoch: 1}, LocalTime: run.Now})
	})
	run.RunFor(time.Second)
	if len(lost.Store.GetDurableChunks("all-hands").GetDifference(run.published)) == 0 {
		t.Fatal("setup: the server has written no history, expected a note")
	}
	lost.ReplaceDisk(nil)
	lost.StartProcess()
	run.RunFor(time.Second)
	run.Servers[1].Disk.IsFull, run.Servers[2].Disk.IsFull = false, false
	run.RunFor(15 * time.Second)
	run.endMeeting()
	_, report := run.readArchive(toSources(run.serveRecordings(auth.Operator, "any")))
	if status := run.Servers[1].Store.GetStatus(run.Now); report.Status != archive.Complete || status.MissingChunkCount > 0 {
		t.Errorf("the problems are %q with %d missing chunks, expected none", report.Problems, status.MissingChunkCount)
	}
}
