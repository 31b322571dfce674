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
