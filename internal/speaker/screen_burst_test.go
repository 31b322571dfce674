package speaker_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/speaker"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestRateLimitAdmitsTheFirstFramesOfAScrollingScreen(t *testing.T) {
	fixture := newFixture(t, onAir)
	fixture.RunFor(settleTime)
	publishFrame := func(sizeBytes int, isKey bool) error {
		fixture.RunFor(200 * time.Millisecond)
		return fixture.speaker.PublishFrame(fixture.Now, media.Frame{Kind: media.MainVideo, IsKey: isKey, CaptureTime: fixture.Now, Payload: make([]byte, sizeBytes)})
	}
	for index, sizeBytes := range []int{304_000, 428_000, 100_000, 138_000, 250_000, 250_000, 400_000} {
		testutil.CheckNoError(t, publishFrame(sizeBytes, index < 2))
	}
	testutil.CheckError(t, publishFrame(1000, false), speaker.ErrRateLimited.Error())
}
