package rtpinput_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
)

func TestQueueThatPausesForLongHasTrueSourceTimes(t *testing.T) {
	for _, kinds := range [][]media.Kind{{media.Audio}, {media.MainVideo}, {media.Audio, media.MainVideo}} {
		for _, testCase := range []struct{ pause, speedPercent time.Duration }{
			{time.Second, 115}, {4 * time.Second, 125}, {5 * time.Second, 400}, {20 * time.Second, 200}, {20 * time.Second, 100_000},
		} {
			t.Run(fmt.Sprintf("%v %v %d", kinds, testCase.pause, testCase.speedPercent), func(t *testing.T) {
				link := connectWithQueue(t, startTime.Add(5*time.Second), kinds...)
				link.carryFrames(time.Second, 200)
				link.carryFrames(testCase.pause, 0)
				link.carryFrames(70*time.Second, testCase.speedPercent)
				link.checkEarliestTimes(media.MaxErrorBound)
			})
		}
	}
}

// Such an encoder has stopped its clock, or makes up for the pause as slowly as ffmpeg does.
func TestEncoderThatStaysLateAfterAPauseInItsQueueIsPublished(t *testing.T) {
	for _, speedPercent := range []time.Duration{90, 100, 105} {
		link := connectWithQueue(t, startTime.Add(5*time.Second), media.Audio)
		link.carryFrames(time.Second, 200)
		link.carryFrames(5*time.Second, 0)
		link.carryFrames(6*time.Second, speedPercent)
		if heldCount := link.senders[0].frameIndex - len(link.test.frames[media.Audio]); heldCount > int(1500*time.Millisecond/audioInterval) {
			t.Errorf("at %d%%, %d frames are held 6s after the pause, expected at most 1.5s of them", speedPercent, heldCount)
		}
	}
}
