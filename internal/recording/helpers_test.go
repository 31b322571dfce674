package recording_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"io/fs"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/testbed/recordingtest"
)

const chunkInterval = 20 * time.Millisecond

type chunkID struct {
	stream  media.StreamID
	counter uint32
}

// meeting is a region whose speakers publish one chunk per stream every chunkInterval.
type meeting struct {
	*recordingtest.Region
	t            *testing.T
	isPublishing bool
	published    ranges.Set
	bodies       map[media.StreamID][][]byte
	publishTimes map[chunkID]clock.Instant
	// maxSaveDelay is the longest time from publishing to saving so far.
	maxSaveDelay time.Duration
	// wrapFiles returns the files that serveRecordings serves for the server at index.
	wrapFiles func(index int, files fs.FS) fs.FS
}

func startMeeting(t *testing.T, seed uint64, serverCount, speakerCount, payloadBytes int) *meeting {
	run := &meeting{
		Region: recordingtest.NewRegion(seed, serverCount, speakerCount), t: t, isPublishing: true,
		bodies: make(map[media.StreamID][][]byte), publishTimes: make(map[chunkID]clock.Instant),
		wrapFiles: func(_ int, files fs.FS) fs.FS { return files },
	}
	run.Deployment.AuthorityKey = ed25519.PublicKey(authorityKey[ed25519.SeedSize:])
	run.OnSaved = func(saved ranges.Range) {
		for stream, counter := range (ranges.Set{saved}).IterateCounters() {
			run.maxSaveDelay = max(run.maxSaveDelay, run.Now.Sub(run.publishTimes[chunkID{stream, counter}]))
		}
	}
	var publishChunks func()
	publishChunks = func() {
		run.ScheduleAfter(chunkInterval, publishChunks)
		for index := 0; run.isPublishing && index < speakerCount*media.RecordedKindCount; index++ {
			payload := binary.BigEndian.AppendUint64(make([]byte, payloadBytes-8, payloadBytes), run.Random.Uint64())
			body := media.AppendBody(nil, media.Header{Count: 1}, payload)
			if chunk, isPublished := run.Speakers[index/media.RecordedKindCount].PublishChunk(media.Kind(index%media.RecordedKindCount), body); isPublished {
				run.bodies[chunk.Stream] = append(run.bodies[chunk.Stream], body)
				run.publishTimes[chunkID{chunk.Stream, chunk.Counter}] = run.Now
				run.published.AddCounter(chunk.Stream, chunk.Counter)
			}
		}
	}
	publishChunks()
	return run
}

// finishPublishing stops the speakers' media, and lets the region run for settleTime.
func (run *meeting) finishPublishing(settleTime time.Duration) {
	run.isPublishing = false
	run.RunFor(settleTime)
}

// readChunks returns the chunks in directories, and fails if one differs from what was published.
func (run *meeting) readChunks(directories ...fs.FS) ranges.Set {
	run.t.Helper()
	var found ranges.Set
	err := archive.ReadDirectories(run.t.Context(), "all-hands", directories, func(chunk media.Chunk) error {
		if expected := run.bodies[chunk.Stream][chunk.Counter]; !bytes.Equal(chunk.Body, expected) {
			return fmt.Errorf("chunk %d of %v is %x, expected %x", chunk.Counter, chunk.Stream, chunk.Body, expected)
		}
		found.AddCounter(chunk.Stream, chunk.Counter)
		return nil
	})
	if err != nil {
		run.t.Fatal(err)
	}
	return found
}

func (run *meeting) requireSubset(description string, subset, superset ranges.Set) {
	run.t.Helper()
	if len(subset) == 0 {
		run.t.Fatalf("%s: the set to check is empty, expected chunks", description)
	}
	if missing := subset.GetDifference(superset); len(missing) > 0 {
		run.t.Fatalf("%s: %d chunks are missing, the first in %+v; expected none", description, missing.GetCounterCount(), missing[0])
	}
}

func (run *meeting) requireAllOnEveryServer() {
	run.t.Helper()
	run.requireSubset("saved chunks", run.published, run.Saved)
	for index, directory := range run.GetDirectories() {
		run.requireSubset(fmt.Sprintf("disk of server %d", index), run.published, run.readChunks(directory))
	}
}
