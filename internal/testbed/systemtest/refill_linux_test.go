package systemtest_test

import (
	"errors"
	"flag"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/testutil"
)

var refillBytes = flag.Int64("refill.bytes", 9_300_000_000, "size of the recording in BenchmarkRefill")

// writeRecording gives each of the named servers the same segments of 12 speakers in a meeting named earlier.
// It returns the number of chunks.
func writeRecording(tb testing.TB, meeting *meeting, cluster *config.Cluster, sizeBytes int64, indexes ...int) (chunkCount int) {
	const streamCount = 12 * media.RecordedKindCount
	linkFile := func(name string, data []byte) {
		first := filepath.Join(meeting.getDataDirectory(cluster.Servers[indexes[0]].Name), name)
		testutil.CheckNoError(tb, os.WriteFile(first, data, 0o600))
		for _, index := range indexes[1:] {
			testutil.CheckNoError(tb, os.Link(first, filepath.Join(meeting.getDataDirectory(cluster.Servers[index].Name), name)))
		}
	}
	for _, index := range indexes {
		directory, identity := meeting.getDataDirectory(cluster.Servers[index].Name), segment.NewIdentity(&cluster.Deployment.Deployment,
			cluster.Servers[index].ID)
		testutil.CheckNoError(tb, os.Mkdir(directory, 0o700))
		testutil.CheckNoError(tb, os.WriteFile(filepath.Join(directory, segment.IdentityFileName), segment.EncodeIdentity(identity), 0o600))
	}
	random := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	for name := (segment.FileName{Meeting: segment.GetMeetingID("earlier"), Type: segment.SegmentFile}); sizeBytes > 0; name.Sequence++ {
		var contents segment.Contents
		for fileBytes := 0; fileBytes < segment.TargetFileBytes; chunkCount++ {
			stream := media.StreamID{Speaker: media.SpeakerID(1 + chunkCount%streamCount/media.RecordedKindCount),
				Kind: media.Kind(chunkCount % media.RecordedKindCount)}
			body := random[chunkCount%(len(random)/2):][:1100]
			if stream.Kind == media.Audio {
				body = body[:130]
			}
			contents.Chunks = append(contents.Chunks, media.Chunk{Stream: stream, Counter: uint32(chunkCount / streamCount), Body: body})
			fileBytes += segment.RecordOverheadBytes + len(body)
		}
		data := segment.EncodeFile(segment.Salt(name.Sequence), contents.Chunks)
		linkFile(name.String(), data)
		linkFile(name.GetIndexName().String(), segment.EncodeIndex(segment.Index{SizeBytes: int64(len(data)), Chunks: contents.GetChunkSet()}))
		sizeBytes -= int64(len(data))
	}
	return chunkCount
}

func TestEmptyDiskIsRefilledFromSegmentsAndDamageIsRepaired(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 3)
	chunkCount := writeRecording(t, meeting, cluster, 100<<20, 1, 2)
	servers, directory := startServers(t, meeting, cluster), meeting.getDataDirectory("lab-1")
	servers[0].waitForLog(t, "recording reconciled with all siblings")
	if count := readStoredChunks(t, "earlier", directory).GetCounterCount(); count != uint64(chunkCount) {
		t.Fatalf("the reconciled server has %d chunks, expected %d", count, chunkCount)
	}
	packetCount := readServerMetric(t, cluster, 0, `meshrelay_packets_total\{machine="ingest",outcome="received"`)
	if packetCount > float64(chunkCount)/2 {
		t.Errorf("the server received %.0f datagrams for %d chunks, expected most chunks to come in segments", packetCount, chunkCount)
	}
	_, operatorToken, _ := strings.Cut(issueLink(t, meeting.directory, "operator", "operator"), "#token=")
	for _, token := range []string{"", operatorToken} {
		if isRequestAdmitted(t, http.MethodPost, cluster.Deployment.Regions[0].Servers[1].URL+archive.RefillPath, token) {
			t.Errorf("a refill request with token %q was admitted, expected only a sibling's", token)
		}
	}

	paths, err := filepath.Glob(filepath.Join(directory, segment.FileName{Meeting: segment.GetMeetingID("earlier")}.String()[:21]+"*.seg"))
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, os.Remove(paths[len(paths)/2]))
	file, err := os.OpenFile(paths[len(paths)/2+1], os.O_WRONLY, 0)
	testutil.CheckNoError(t, err)
	_, err = file.Write(make([]byte, 4096))
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, file.Close())
	testutil.WaitUntil(t, "both files are reported, and nothing is missing", func() bool {
		return readServerMetric(t, cluster, 0, "meshrelay_recording_damaged_files_total") == 2 &&
			readServerMetric(t, cluster, 0, "meshrelay_recording_missing_chunks") == 0
	})
	servers[0].waitForLog(t, filepath.Base(paths[len(paths)/2]))
	if count := readStoredChunks(t, "earlier", directory).GetCounterCount(); count != uint64(chunkCount) {
		t.Errorf("the repaired server has %d chunks, expected %d", count, chunkCount)
	}
}

func TestRecordingSurvivesTwoLostDisksAfterAServerWasDown(t *testing.T) {
	t.Parallel()
	// The first server was down during the meeting, and the second loses its disk as the first returns.
	meeting, cluster := writeLoopbackMeeting(t, 3)
	chunkCount := writeRecording(t, meeting, cluster, 100<<20, 2)
	servers := startServers(t, meeting, cluster)
	for index, server := range servers[:2] {
		server.waitForLog(t, "recording reconciled with all siblings")
		packetCount := readServerMetric(t, cluster, index, `meshrelay_packets_total\{machine="ingest",outcome="received"`)
		if packetCount > float64(chunkCount)/2 {
			t.Errorf("server %d received %.0f datagrams for %d chunks, expected most chunks to come in segments", index, packetCount, chunkCount)
		}
	}
	killProcesses(t, servers[2])
	testutil.CheckNoError(t, os.RemoveAll(meeting.getDataDirectory("lab-3")))
	meeting.startServer(t, nil, 2).waitForLog(t, "recording reconciled with all siblings")
	for _, server := range cluster.Servers {
		if count := readStoredChunks(t, "earlier", meeting.getDataDirectory(server.Name)).GetCounterCount(); count != uint64(chunkCount) {
			t.Errorf("%s has %d chunks, expected %d", server.Name, count, chunkCount)
		}
	}
}

// dropCachedFiles makes the next reads of the segments in directory come from the disk.
func dropCachedFiles(b *testing.B, directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.seg"))
	testutil.CheckNoError(b, err)
	for _, path := range paths {
		file, err := os.Open(path)
		testutil.CheckNoError(b, err)
		testutil.CheckNoError(b, errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
	}
}

// BenchmarkRefill gives one server of three an empty disk during a live meeting, and times its refill.
func BenchmarkRefill(b *testing.B) {
	meeting, cluster := writeLoopbackMeeting(b, 3)
	chunkCount := writeRecording(b, meeting, cluster, *refillBytes, 0, 1)
	// The third server starts with the others, so that they admit participants, and then loses its disk.
	servers := startServers(b, meeting, cluster)
	killProcesses(b, servers[2])
	meeting.startSpeaker(b, nil)
	attendee := meeting.startAttendee(b, nil)
	attendee.waitForPlayout(b)
	for b.Loop() {
		b.StopTimer()
		testutil.CheckNoError(b, os.RemoveAll(meeting.getDataDirectory("lab-3")))
		dropCachedFiles(b, meeting.getDataDirectory("lab-1"))
		attendee.waitForPlayout(b)
		before, startTime := attendee.readStatus(b), time.Now()
		b.StartTimer()
		server := meeting.startServer(b, nil, 2)
		waitForReadiness(b, cluster, 2, http.StatusOK)
		var maxPendingBytes float64
		for ; readServerMetric(b, cluster, 2, "meshrelay_recording_stale") > 0; time.Sleep(100 * time.Millisecond) {
			maxPendingBytes = max(maxPendingBytes, readServerMetric(b, cluster, 2, "meshrelay_recording_pending_bytes"))
		}
		b.StopTimer()
		duration := time.Since(startTime)
		if count := readServerMetric(b, cluster, 2, `meshrelay_recording_chunks_total\{outcome="repaired"`); count < float64(chunkCount) {
			b.Fatalf("the server repaired %.0f chunks, expected at least %d", count, chunkCount)
		}
		attendee.waitForPlayout(b)
		after := attendee.readStatus(b)
		b.ReportMetric(float64(*refillBytes)/1e6/duration.Seconds(), "MB/s")
		b.ReportMetric(maxPendingBytes, "max-pending-bytes")
		b.ReportMetric(float64(after.AudioFrames-before.AudioFrames), "played-audio-frames")
		b.ReportMetric(float64(after.SkippedAudioChunks-before.SkippedAudioChunks), "skipped-audio-frames")
		killProcesses(b, server)
		b.StartTimer()
	}
}
