package rtpinput_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
)

func TestStandingBacklogIsNotTakenForClockDrift(t *testing.T) {
	link := newQueuedLink(t, media.Audio)
	link.carryFrames(2*time.Second, 0)
	link.carryFrames(5*time.Minute, 100)
	if beforeEarliest, _, _ := link.getSourceErrors(link.senders[0]); beforeEarliest > audioInterval {
		t.Errorf("audio was captured up to %v before its source time, expected at most %v", beforeEarliest, audioInterval)
	}
}
