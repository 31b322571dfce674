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
	}{
		{1000, 200, 200, media.StreamID{Speaker: 1}},
		{1020, 30, 200, media.StreamID{Speaker: 1}},
		{1030, 400, 200, media.StreamID{Speaker: 1, Kind: media.MainVideo}},
		{1040, 10, 10, media.StreamID{Speaker: 2}},
		{3000, 30, 200, media.StreamID{Speaker: 1}},
		{5000, 20, 30, media.StreamID{Speaker: 1}},
	} {
		now := clock.Instant(time.Duration(step.arrivalMs) * time.Millisecond)
		frame := framefeed.Frame{Stream: step.stream, CaptureTime: now.Add(-time.Duration(step.ageMs) * time.Millisecond)}
		if actual := buffer.ScheduleFrame(now, &frame).Sub(frame.CaptureTime); actual.Milliseconds() != step.expectedDelayMs {
			t.Errorf("delay at %d ms is %v, expected %d ms", step.arrivalMs, actual, step.expectedDelayMs)
		}
	}
}
