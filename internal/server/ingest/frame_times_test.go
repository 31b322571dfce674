package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/media"
)

func TestFrameIsExportedOnlyIfOnAirAtEveryPossibleCaptureTime(t *testing.T) {
	const span = 600 * time.Millisecond
	for name, isOffline := range map[string]bool{"connected": false, "offline": true} {
		t.Run(name, func(t *testing.T) {
			cluster, _ := startShow(t, 1)
			publisher, start := cluster.speakers[1], cluster.Now
			publisher.setSourceSpan(span, everyKind...)
			cluster.RunFor(time.Second)
			publisher.setOffline(isOffline)
			backstageTime := cluster.command(0, moveBackstage, 3*time.Second)
			stageTime := cluster.command(0, moveOnStage, 200*time.Millisecond)
			publisher.setOffline(false)
			cluster.RunFor(8 * time.Second)
			result := cluster.selectFrames(export.SelectionOptions{}, cluster.servers...)
			if result.checkWithheldCount(2); len(result.Problems) != len(result.Withheld)+1 {
				t.Errorf("the export has the problems %q, expected only the withheld parts and the lack of a seal", result.Problems)
			}
			result.checkWhole(start, backstageTime-maxErrorBound)
			result.checkAbsent(backstageTime, stageTime+span, everyKind...)
			result.checkWhole(stageTime+3*time.Second, cluster.Now-time.Second)
			cluster.checkNothingAnnounced(1, backstageTime, stageTime+span, everyKind...)
		})
	}
}

func TestLiveDelayKeepsOldFramesLiveAndIsNotInTheExport(t *testing.T) {
	const liveDelay = 2 * time.Second
	cluster, _ := startShow(t, 2)
	cluster.RunFor(12 * time.Second) // The history keeps one anchor in 10 s.
	publisher, start := cluster.speakers[1], cluster.Now
	publisher.filterFrame = func(*media.Frame) bool { return false }
	cluster.RunFor(liveDelay)
	publisher.filterFrame = func(frame *media.Frame) bool {
		frame.CaptureTime, frame.LiveDelay = frame.CaptureTime.Add(-liveDelay), liveDelay
		return true
	}
	cluster.RunFor(30 * time.Second)
	result, end := cluster.exportAll(), cluster.Now-2*liveDelay
	frames := cluster.getSentFrames(start-time.Second, end, media.Audio)
	for _, frame := range frames {
		if offset := result.programme[frame] - result.programme[frames[0]] - (frame.captureTime - frames[0].captureTime); offset.Abs() > 25*time.Millisecond {
			t.Fatalf("%v has an error of %v in the programme, expected at most 25ms", frame.chunkID, offset)
		}
	}
	if count := cluster.countAnnouncedFrames(1, media.Audio, start-time.Second, end); count < len(frames) {
		t.Errorf("%d audio frames were announced, expected at least %d", count, len(frames))
	}
}
