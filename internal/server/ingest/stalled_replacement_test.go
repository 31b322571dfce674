package ingest_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/media"
)

// capture identifies a frame in any epoch.
type capture struct {
	kind media.Kind
	time time.Duration
}

// countCaptures returns how often the speakers' files have each frame. A thumbnail's file repeats the audio, which does not count.
func (result *exported) countCaptures() (counts map[capture]int, hasOverlapFile bool) {
	counts = map[capture]int{}
	for _, file := range result.Files[1:] { // The first is the programme.
		hasOverlapFile = hasOverlapFile || strings.Contains(file.Name, "overlap")
		tracks := []export.Track{file.Video, file.Audio}
		if file.IsThumbnail {
			tracks = tracks[:1]
		}
		for _, track := range tracks {
			for stream, frame := range track.IterateFrames() {
				counts[capture{stream.Kind, result.cluster.sent[chunkID{stream, frame.FirstCounter}].captureTime}]++
			}
		}
	}
	return counts, hasOverlapFile
}

// The disk keeps the provisional version of the held frames, and the servers get the final one.
func TestCrashDuringADiskStallExportsEachHeldFrameOnce(t *testing.T) {
	for name, finalDuration := range map[string]time.Duration{"the final version is saved": 5 * time.Second, "a part of it is saved": 900 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			cluster, _ := startShow(t, 1)
			publisher := cluster.speakers[1]
			publisher.restartOffline()
			startTime := cluster.Now
			cluster.RunFor(1500 * time.Millisecond)
			files, provisional, stallTime := publisher.disk.TakeSnapshot(), maps.Clone(cluster.sent), cluster.Now
			publisher.setOffline(false)
			cluster.RunFor(finalDuration)
			publisher.killProcess()
			publisher.disk.RestoreSnapshot(files)
			maps.Copy(cluster.sent, provisional)
			publisher.startProgram()
			cluster.RunFor(resendTime)

			counts, hasOverlapFile := cluster.exportAll().countCaptures()
			isWhole := finalDuration > time.Second
			if isWhole && hasOverlapFile {
				t.Error("the export has an overlap file, expected none")
			}
			for _, frame := range cluster.getSentFrames(startTime, stallTime-200*time.Millisecond, everyKind...) {
				// Video that only the provisional version has needs its own copy of the earlier frames.
				count := counts[capture{frame.stream.Kind, frame.captureTime}]
				if count == 0 || count > 1 && (isWhole || frame.stream.Kind == media.Audio) {
					t.Fatalf("the speaker's files have the %v frame from %v %d times, expected once", frame.stream.Kind, frame.captureTime, count)
				}
			}
		})
	}
}
