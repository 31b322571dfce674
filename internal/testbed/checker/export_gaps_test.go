package checker_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/checker"
)

// The export has every saved chunk, and names a gap of awaited.
func TestOnlyACrashOnAirExcusesAGapOfThatSpeaker(t *testing.T) {
	const endTime = warmup + measuredTime
	for name, test := range map[string]struct {
		crashTime       time.Duration
		awaited         media.SpeakerID
		expectViolation bool
	}{
		"on air":          {endTime - time.Second, 1, false},
		"another speaker": {endTime - time.Second, 2, true},
		"after the end":   {endTime + 2*time.Second, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newCommandHistory(t)
			h.addCommand(control.EndMeeting, checker.Host{}, endTime)
			h.scheduleTask(test.crashTime, h.speakers[0].NoteCrash)
			h.export.Time, h.export.IsSettled = 2*endTime, true
			h.export.Awaited = []media.StreamID{{Epoch: media.NewEpoch(5, 3), Speaker: test.awaited}}
			if count := h.evaluateCommands().Violations[checker.WrongExportStatus.String()]; (count > 0) != test.expectViolation {
				t.Errorf("the count of %v is %d, expected a violation: %t", checker.WrongExportStatus, count, test.expectViolation)
			}
		})
	}
}

func TestCompleteExportWithoutAFrameThatWasNeverSavedIsAViolation(t *testing.T) {
	const endTime = warmup + measuredTime
	for _, isLost := range []bool{false, true} {
		h := newCommandHistory(t)
		h.addCommand(control.EndMeeting, checker.Host{}, endTime)
		saveFrame := h.saveFrame
		h.saveFrame = func(frame *sentFrame) {
			if !isLost || !isAudioAt(frame, goLiveTime+time.Second) {
				saveFrame(frame)
			}
		}
		h.export.Time, h.export.IsComplete = 2*endTime, true
		if count := h.evaluateCommands().Violations[checker.WrongExportStatus.String()]; (count > 0) != isLost {
			t.Errorf("the count of %v is %d, expected a violation: %t", checker.WrongExportStatus, count, isLost)
		}
	}
}
