package checker_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/checker"
)

// The programme has the key frames of all other speakers, of whom attendees saw at most a tile.
func TestProgrammeWithAnotherSpeakersPictureIsAViolation(t *testing.T) {
	const keyFrameTime = switchTime + 4*time.Second
	h := newCommandHistory(t)
	h.scheduleTask(keyFrameTime-200*time.Millisecond, func() { h.encoders[2].RequestKeyFrame(media.MainVideo) })
	h.scheduleTask(keyFrameTime, func() { h.encoders[1].RequestKeyFrame(media.MainVideo) })
	h.isInProgramme = func(frame *sentFrame) bool {
		return isOnAir(frame) && (frame.Stream.Speaker != 2 || !frame.isCapturedIn(media.MainVideo, keyFrameTime-step, 100*time.Millisecond))
	}
	if count := h.evaluateCommands().Violations[checker.OnAirNotExported.String()]; count != 1 {
		t.Errorf("the count of %v is %d, expected 1", checker.OnAirNotExported, count)
	}
}

// Speaker 2 shows a still screen from stillTime, and its program is paused from pauseTime to resumeTime.
// Speaker 3, who is not the picture, has a key frame at otherKeyTime.
func TestStillScreenCoversTheProgrammeUntilItsProgramPauses(t *testing.T) {
	const stillTime, otherKeyTime, resumeTime = 23 * time.Second, 24500 * time.Millisecond, 26300 * time.Millisecond
	testCases := []struct {
		name                               string
		pauseTime                          time.Duration
		hasStillFrame, isViolationExpected bool
	}{
		{"the pause follows the other key frame", 24900 * time.Millisecond, true, false},
		{"the pause precedes the other key frame by over 1 s", 23300 * time.Millisecond, true, true},
		{"the programme lacks the still frame", 24900 * time.Millisecond, false, true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			h := newCommandHistory(t)
			h.scheduleTask(stillTime, func() {
				h.encoders[1].IsStill = true
				h.encoders[1].RequestKeyFrame(media.MainVideo)
			})
			h.scheduleTask(otherKeyTime, func() { h.encoders[2].RequestKeyFrame(media.MainVideo) })
			h.scheduleTask(testCase.pauseTime, func() { h.encoders[1] = h.meeting.NewEncoder(2, resumeTime) })
			// Without played frames, only the coverage check applies.
			h.isPlayed = func(*sentFrame) bool { return false }
			h.isInProgramme = func(frame *sentFrame) bool {
				isPicture := frame.Stream.Kind == media.MainVideo && frame.Stream.Speaker == 2 &&
					(testCase.hasStillFrame || !frame.isCapturedIn(media.MainVideo, stillTime-200*time.Millisecond, time.Second))
				return isOnAir(frame) && (frame.Stream.Kind == media.Audio || isPicture)
			}
			if count := h.evaluateCommands().Violations[checker.OnAirNotExported.String()]; (count > 0) != testCase.isViolationExpected {
				t.Errorf("the count of %v is %d, expected a violation: %t", checker.OnAirNotExported, count, testCase.isViolationExpected)
			}
		})
	}
}
