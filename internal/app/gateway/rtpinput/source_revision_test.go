package rtpinput_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
)

func (link *queuedLink) getLastRevision() *media.SourceRevision {
	frames := link.test.frames[media.Audio]
	return frames[len(frames)-1].Revision
}

func TestRevisionCoversTheCaptureTimesOfASlowlyDrainingQueue(t *testing.T) {
	link := connectWithQueue(t, startTime.Add(5*time.Second), media.Audio)
	link.carryFrames(150*time.Second, 105)
	revision := link.getLastRevision()
	if revision == nil || revision.Duration > 6*time.Second+2*media.MaxErrorBound {
		t.Fatalf("the revision is %+v, expected one of about 6s", revision)
	}
	for index, frame := range link.test.frames[media.Audio] {
		earliestTime := frame.GetSourceTime()
		if earliestTime >= revision.StartTime && earliestTime <= revision.EndTime {
			earliestTime = earliestTime.Add(-revision.Duration)
		}
		if captureTime := startTime.Add(time.Duration(index) * audioInterval); earliestTime.Sub(captureTime) > media.MaxErrorBound {
			t.Fatalf("frame %d was captured %v before its revised time, expected at most %v", index, earliestTime.Sub(captureTime), media.MaxErrorBound)
		}
	}
}

func TestQueueThatWasHeldHasNoRevision(t *testing.T) {
	link := connectWithQueue(t, startTime.Add(5*time.Second), media.Audio)
	if link.carryFrames(20*time.Second, 400); link.getLastRevision() != nil {
		t.Errorf("the revision is %+v, expected none", link.getLastRevision())
	}
}

// These are also the arrivals of a file whose video pauses.
func TestLeadAfterASteadyStartHasNoRevision(t *testing.T) {
	link := connectWithQueue(t, startTime.Add(5*time.Second), media.Audio)
	link.carryFrames(12*time.Second, 100)
	if link.carryFrames(20*time.Second, 200); link.getLastRevision() != nil {
		t.Errorf("the revision is %+v, expected none", link.getLastRevision())
	}
}
