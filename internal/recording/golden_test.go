package recording_test

import (
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/recording/store"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/recordingtest"
	"example.com/meshrelay/internal/testbed/simulator/disk"
	"example.com/meshrelay/internal/testbed/testutil"
)

var goldenOutput = flag.String("recording.golden", "", "new directory to which TestWriteGoldenFiles writes the current formats")

const goldenDirectory = "testdata/version1"

func getGoldenBody(counter uint32) []byte {
	return media.AppendBody(nil, media.Header{Timestamp: counter * 1000, Count: 1, IsKey: true}, fmt.Appendf(nil, "frame %d", counter))
}

// TestWriteGoldenFiles writes a server's directory with frames 0 to 4, of which the first is backstage, and
// a deleted meeting; and a speaker's with frames 5 to 9. Committed files are never written again.
func TestWriteGoldenFiles(t *testing.T) {
	if *goldenOutput == "" {
		t.Skip("needs -recording.golden")
	}
	region := recordingtest.NewRegion(1, 2, 1)
	server, speaker := region.Servers[0], region.Speakers[0]
	server.CallMachine(func() { server.Store.CommitDeletion("rehearsal", store.Deletion{}, func(error) {}) })
	for counter := range uint32(10) {
		speaker.IsIsolated = counter >= 5
		if chunk, _ := speaker.PublishChunk(media.MainVideo, getGoldenBody(counter)); counter < 5 {
			live := history.LiveChunk{Stream: chunk.Stream, Timestamp: counter * 1000, CaptureTime: region.Now, IsOnAir: counter > 0, Channels: media.MainChannel}
			server.CallMachine(func() { server.Store.NoteLiveChunk(region.Now, live) })
		}
		region.RunFor(100 * time.Millisecond)
	}
	region.RunFor(time.Second)
	server.StartProcess() // Writes the index.
	region.RunFor(time.Second)
	testutil.CheckNoError(t, os.CopyFS(filepath.Join(*goldenOutput, "server"), server.GetDurableFiles()))
	testutil.CheckNoError(t, os.CopyFS(filepath.Join(*goldenOutput, "speaker"), speaker.GetDurableFiles()))
}

func loadGoldenDisk(t *testing.T, name string) disk.Snapshot {
	files, snapshot := os.DirFS(filepath.Join(goldenDirectory, name)), make(disk.Snapshot)
	entries, err := fs.ReadDir(files, ".")
	testutil.CheckNoError(t, err)
	for _, entry := range entries {
		snapshot[entry.Name()], err = fs.ReadFile(files, entry.Name())
		testutil.CheckNoError(t, err)
	}
	return snapshot
}

func TestVersion1DirectoryIsExported(t *testing.T) {
	snapshot := loadGoldenDisk(t, "server")
	sources := []archive.Source{archive.DirectorySource{Files: snapshot.GetFS()}}
	_, err := archive.Open(t.Context(), "rehearsal", sources)
	testutil.CheckError(t, err, "was deleted")
	recording, err := archive.Open(t.Context(), "all-hands", sources)
	testutil.CheckNoError(t, err)
	var collector history.Collector
	var found ranges.Set
	report, err := recording.ReadChunks(t.Context(), func(chunk media.Chunk) error {
		found.AddCounter(chunk.Stream, chunk.Counter)
		if history.IsHistoryStream(chunk.Stream) {
			return collector.AddNote(chunk)
		}
		if !slices.Equal(chunk.Body, getGoldenBody(chunk.Counter)) {
			t.Errorf("chunk %d is %q, expected %q", chunk.Counter, chunk.Body, getGoldenBody(chunk.Counter))
		}
		return nil
	})
	testutil.CheckNoError(t, err)
	timeline := collector.BuildTimeline(0, ranges.Set{{Stream: found[len(found)-1].Stream, First: 1000, End: 4001}})
	if report.ChunkCount != 5 || report.Servers[0].Name != "europe-1" || timeline.Duration != 300*time.Millisecond || len(timeline.Shots) != 1 {
		t.Errorf("report is %+v and timeline is %+v, expected 5 chunks of europe-1 and one shot of 300ms", report, timeline)
	}
	index, err := segment.ParseIndex(snapshot[segment.FileName{Meeting: segment.GetMeetingID("all-hands"), Type: segment.IndexFile}.String()])
	if err != nil || !slices.Equal(index.Chunks, found) {
		t.Errorf("the index lists %v with error %v, expected %v", index.Chunks, err, found)
	}
}

func TestVersion1DisksAreRecovered(t *testing.T) {
	region := recordingtest.NewRegion(2, 2, 1)
	region.Servers[0].ReplaceDisk(loadGoldenDisk(t, "server"))
	region.Servers[0].StartProcess()
	region.Speakers[0].ReplaceDisk(loadGoldenDisk(t, "speaker"))
	region.Speakers[0].StartProcess()
	region.RunFor(3 * time.Second)
	var counters []uint32
	testutil.CheckNoError(t, archive.ReadDirectories(t.Context(), "all-hands", region.GetDirectories()[1:], func(chunk media.Chunk) error {
		if slices.Equal(chunk.Body, getGoldenBody(chunk.Counter)) {
			counters = append(counters, chunk.Counter)
		}
		return nil
	}))
	if slices.Sort(counters); fmt.Sprint(counters) != "[0 1 2 3 4 5 6 7 8 9]" {
		t.Errorf("the second server has chunks %v, expected 0 to 9", counters)
	}
}

func TestVersion1DeletionAppliesToARestoredVersion1Disk(t *testing.T) {
	region, backup := recordingtest.NewRegion(2, 2, 0), loadGoldenDisk(t, "server")
	getTombstoneName := func(meeting string) string {
		return segment.FileName{Meeting: segment.GetMeetingID(meeting), Type: segment.TombstoneFile}.String()
	}
	region.Meeting = "next"
	for index, files := range []disk.Snapshot{backup, {getTombstoneName("all-hands"): backup[getTombstoneName("rehearsal")]}} {
		region.Servers[index].ReplaceDisk(files)
		region.Servers[index].StartProcess()
	}
	region.RunFor(6 * time.Second)
	testutil.CheckNoError(t, archive.ReadDirectories(t.Context(), "all-hands", region.GetDirectories(), func(chunk media.Chunk) error {
		return fmt.Errorf("chunk %d of %v is stored, expected none of the deleted meeting", chunk.Counter, chunk.Stream)
	}))
}

func TestVersion1DeletionAppliesToAVersion1Spool(t *testing.T) {
	region := recordingtest.NewRegion(2, 2, 1)
	getTombstoneName := func(meeting string) string {
		return segment.FileName{Meeting: segment.GetMeetingID(meeting), Type: segment.TombstoneFile}.String()
	}
	for _, server := range region.Servers {
		server.ReplaceDisk(disk.Snapshot{getTombstoneName("all-hands"): loadGoldenDisk(t, "server")[getTombstoneName("rehearsal")]})
		server.StartProcess()
	}
	region.Speakers[0].ReplaceDisk(loadGoldenDisk(t, "speaker"))
	region.Speakers[0].StartProcess()
	region.RunFor(6 * time.Second)
	bug := knownbug.ExpectFailure(t, "n-deletion2", "of the deleted recording is stored")
	testutil.CheckNoError(t, archive.ReadDirectories(t.Context(), "all-hands", region.GetDirectories(), func(chunk media.Chunk) error {
		if slices.Equal(chunk.Body, getGoldenBody(chunk.Counter)) {
			bug.Errorf("chunk %d of the deleted recording is stored, expected none, since an export can only withhold it", chunk.Counter)
		}
		return nil
	}))
}
