package store_test

import (
	"cmp"
	"flag"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/store"
	"example.com/meshrelay/internal/testbed/testutil"
)

// The store's behaviour under faults is tested in package recording, together with the spool.

var meetingDuration = flag.Duration("store.duration", 20*time.Minute, "length of the meeting in TestMemoryStaysFlat")

// discardingDisk succeeds at everything, and keeps only each appended file's size and checksum.
type discardingDisk struct {
	completions []func(now clock.Instant)
	files       []node.FileInfo
	// checksums has the checksum of each of files.
	checksums []uint32
}

func (disk *discardingDisk) Submit(request node.DiskRequest, done func(clock.Instant, node.DiskResult)) {
	index, isFound := slices.BinarySearchFunc(disk.files, request.Name,
		func(info node.FileInfo, name string) int { return cmp.Compare(info.Name, name) })
	result := node.DiskResult{Files: disk.files}
	if request.Operation == node.DiskAppend {
		if !isFound { // Names ascend.
			disk.files, disk.checksums = append(disk.files, node.FileInfo{Name: request.Name}), append(disk.checksums, 0)
		}
		disk.files[index].SizeBytes += int64(len(request.Data))
		disk.checksums[index] = node.UpdateChecksum(disk.checksums[index], request.Data)
	} else if isFound {
		result.Checksum = disk.checksums[index]
	}
	disk.completions = append(disk.completions, func(now clock.Instant) { done(now, result) })
}

// TestMemoryStaysFlat records five speakers at 7 Mbit/s in total.
func TestMemoryStaysFlat(t *testing.T) {
	const streamCount, chunkInterval, maxGrowthPerHour = 15, 20 * time.Millisecond, 1 << 20
	disk, now, body := new(discardingDisk), clock.Instant(1), make([]byte, 1140)
	env := node.Environment{Disk: disk, Random: rand.New(rand.NewPCG(1, 1)), GetWallTime: func() time.Time { return time.Unix(0, 0) },
		Logger: slog.New(slog.DiscardHandler)}
	server := store.New(now, env, store.Config{Deployment: &deployment.Deployment{Regions: []deployment.Region{{Servers: make([]deployment.Server, 1)}}}})
	var counter uint32
	// measureHeap records for duration, and returns the heap's size.
	measureHeap := func(duration time.Duration) int64 {
		for end := now.Add(duration); now < end; now = now.Add(chunkInterval) {
			for index := range streamCount {
				stream := media.StreamID{Speaker: media.SpeakerID(1 + index/media.RecordedKindCount), Kind: media.Kind(index % media.RecordedKindCount)}
				server.AddChunk(now, media.Chunk{Stream: stream, Counter: counter, Body: body})
				server.NoteLiveChunk(now, store.LiveChunk{Stream: stream, Timestamp: counter * 200, CaptureTime: now, IsOnAir: true})
			}
			counter++
			server.HandleTimeout(now)
			for ; len(disk.completions) > 0; disk.completions = disk.completions[1:] {
				disk.completions[0](now)
			}
		}
		return testutil.GetHeapBytes()
	}
	before, after := measureHeap(time.Minute), measureHeap(*meetingDuration)
	status := server.GetStatus(now)
	t.Logf("the heap went from %d to %d bytes while %d bytes were stored", before, after, status.StoredBytes)
	if limit := int64(maxGrowthPerHour * meetingDuration.Hours()); after-before > limit ||
		status.StoredChunkCount < uint64(counter-2)*streamCount {
		t.Errorf("the heap grew by %d bytes with status %+v, expected at most %d and all chunks stored", after-before, status, limit)
	}
}
