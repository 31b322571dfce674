package rtpinput_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

func (link *queuedLink) getLastRevision() *media.SourceRevision {
	frames := link.test.frames[media.Audio]
	return frames[len(frames)-1].Revision
}

// getRevisedTime returns the earliest capture time of frame by all revisions that the audio frames have brought.
func (link *queuedLink) getRevisedTime(frame publishedFrame) clock.Instant {
	var totalDuration time.Duration
	revisedTime := frame.GetSourceTime()
	for _, later := range link.test.frames[media.Audio] {
		if revision := later.Revision; revision != nil {
			if frame.GetSourceTime() >= revision.StartTime && frame.GetSourceTime() <= revision.EndTime {
				revisedTime = revisedTime.Add(totalDuration - revision.TotalDuration)
			}
			totalDuration = revision.TotalDuration
		}
	}
	return revisedTime
}

func TestRevisionsGiveEachFrameOfADrainingQueueItsCaptureTime(t *testing.T) {
	// The first revision has media.MaxErrorBound at once, and the allowance for drift adds 1 ms for each second of the queue.
	const minError, maxError = -media.MaxErrorBound - 150*time.Millisecond, 50 * time.Millisecond
	for name, drainQueue := range map[string]func(link *queuedLink){
		"slowly": func(link *queuedLink) { link.carryFrames(150*time.Second, 105) },
		"after a steady start": func(link *queuedLink) {
			link.carryFrames(70*time.Second, 100)
			link.carryFrames(20*time.Second, 200)
		},
	} {
		t.Run(name, func(t *testing.T) {
			link := connectWithQueue(t, startTime.Add(5*time.Second), media.Audio)
			drainQueue(link)
			for index, frame := range link.test.frames[media.Audio] {
				if timeError := link.getRevisedTime(frame).Sub(startTime.Add(time.Duration(index) * audioInterval)); timeError < minError || timeError > maxError {
					t.Fatalf("the revised time of frame %d is %v after its capture, expected %v to %v", index, timeError, minError, maxError)
				}
			}
		})
	}
}

func TestQueueThatWasHeldHasNoRevision(t *testing.T) {
	link := connectWithQueue(t, startTime.Add(5*time.Second), media.Audio)
	if link.carryFrames(20*time.Second, 400); link.getLastRevision() != nil {
		t.Errorf("the revision is %+v, expected none", link.getLastRevision())
	}
}
