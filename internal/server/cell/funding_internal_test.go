package cell

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/store"
)

func TestFundingHoldsThePlanForALimitedTime(t *testing.T) {
	var income funding
	now := clock.Instant(time.Hour)
	for index, step := range []struct {
		elapsed     time.Duration
		lacksCredit bool
		expected    fundingState
	}{
		{0, false, funded}, {time.Second, true, awaitingCredit}, {time.Second, false, settling}, {time.Second, true, awaitingCredit},
		{maxCreditWait - 2*time.Second, true, unfunded}, {time.Second, false, unfunded}, {time.Second, true, unfunded},
		{creditDelay, false, funded}, {time.Second, true, awaitingCredit},
	} {
		now = now.Add(step.elapsed)
		if income.updateState(now, step.lacksCredit); income.state != step.expected {
			t.Fatalf("the state after step %d is %d, expected %d", index, income.state, step.expected)
		}
	}
}

func TestVideoIsDecodableFromTheFirstKeyFrameAfterAGap(t *testing.T) {
	const gapEnd = 100
	var times keyFrameTimes
	times.noteKeyFrame(&store.Entry{Channels: media.MainChannel, CaptureTime: gapEnd - 1})
	times.noteKeyFrame(&store.Entry{Channels: media.FallbackChannel, CaptureTime: gapEnd + 1})
	for channels, expected := range map[media.ChannelSet]bool{media.MainChannel: false, media.FallbackChannel: true} {
		if isDecodable := times.isDecodable(&store.Entry{Channels: channels, CaptureTime: gapEnd + 2}, gapEnd); isDecodable != expected {
			t.Errorf("isDecodable is %t on the channels %b, expected %t", isDecodable, channels, expected)
		}
	}
}
