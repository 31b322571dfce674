package rtpinput_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/knownbug"
)

// Until it speeds up again, these are the arrivals of a file with a first burst on a narrow link.
func TestQueueThatFallsBehindAgainHasTrueSourceTimes(t *testing.T) {
	bug, link := knownbug.ExpectFailure(t, "n-input4", `^audio was captured up to [3-5](\.\d+)?s before`), connectWithQueue(t, startTime.Add(5*time.Second), media.Audio)
	link.carryFrames(800*time.Millisecond, 150)
	link.carryFrames(6*time.Second, 60)
	link.carryFrames(90*time.Second, 300)
	if beforeEarliest, _, _ := link.getSourceErrors(link.senders[0]); beforeEarliest > media.MaxErrorBound {
		bug.Errorf("audio was captured up to %v before its source time, expected at most %v", beforeEarliest, media.MaxErrorBound)
	}
}
