package speaker_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestLateFrameThatMayFollowTheCommandIsMarked(t *testing.T) {
	for span, expected := range map[time.Duration]media.Mark{0: media.OnAir, 2 * time.Second: media.Backstage} {
		fixture := newFixture(t, onAir)
		fixture.RunFor(time.Second)
		captureTime := fixture.Now
		fixture.RunFor(time.Second)
		fixture.setStage(backstage)
		fixture.RunFor(time.Second)
		frame := media.Frame{Kind: media.Audio, CaptureTime: captureTime, LatestSourceTime: captureTime.Add(span), Payload: make([]byte, 100)}
		testutil.CheckNoError(t, fixture.speaker.PublishFrame(fixture.Now, frame))
		if actual := fixture.numbered[0].Mark; actual != expected {
			t.Errorf("with a span of %v the mark is %d, expected %d", span, actual, expected)
		}
	}
}
