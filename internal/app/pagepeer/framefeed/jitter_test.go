package framefeed_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/pagepeer/framefeed"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

func TestJitterBufferFollowsEachSpeakersAudio(t *testing.T) {
	var buffer framefeed.JitterBuffer
	for _, step := range []struct {
		arrivalMs, ageMs, expectedDelayMs int64
		stream                            media.StreamID
		level                             uint8
	}{
		{1000, 200, 200, media.StreamID{Speaker: 1}, 20},
		{1020, 30, 200, media.StreamID{Speaker: 1}, 20},
		{1030, 400, 200, media.StreamID{Speaker: 1, Kind: media.MainVideo}, 20},
		{1040, 10, 10, media.StreamID{Speaker: 2}, 20},
		{3000, 30, 200, media.StreamID{Speaker: 1}, 20},
		{5000, 20, 199, media.StreamID{Speaker: 1}, 20},
		{5020, 20, 30, media.StreamID{Speaker: 1}, media.PauseLevel},
	} {
		now := clock.Instant(time.Duration(step.arrivalMs) * time.Millisecond)
		frame := framefeed.Frame{Stream: step.stream, Header: media.Header{Level: step.level}, CaptureTime: now.Add(-time.Duration(step.ageMs) * time.Millisecond)}
		if actual := buffer.ScheduleFrame(now, &frame).Sub(frame.CaptureTime); actual.Milliseconds() != step.expectedDelayMs {
			t.Errorf("delay at %d ms is %v, expected %d ms", step.arrivalMs, actual, step.expectedDelayMs)
		}
	}
}
