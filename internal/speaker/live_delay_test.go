package speaker_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestDelayedFrameIsSpooledAtOnceAndSentAtItsLiveTime(t *testing.T) {
	for name, input := range map[string]struct {
		applyEvent    func(*fixture)
		expectedCount int
	}{
		"no event":       {func(*fixture) {}, 1},
		"move backstage": {func(fixture *fixture) { fixture.setStage(backstage) }, 0},
		"new source":     {func(fixture *fixture) { fixture.speaker.SetSourceConnected(fixture.Now, true) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			fixture := newFixture(t, onAir)
			fixture.RunFor(time.Second)
			frame := media.Frame{Kind: media.Audio, CaptureTime: fixture.Now, LiveDelay: 3 * time.Second, Payload: make([]byte, 100)}
			testutil.CheckNoError(t, fixture.speaker.PublishFrame(fixture.Now, frame))
			if len(fixture.numbered) != 1 {
				t.Fatalf("%d frames are numbered, expected 1", len(fixture.numbered))
			}
			input.applyEvent(fixture)
			fixture.RunFor(frame.LiveDelay)
			if count := fixture.servers[0].liveCount; count != 0 {
				t.Fatalf("liveCount is %d before the live time, expected 0", count)
			}
			fixture.RunFor(settleTime)
			if count := fixture.servers[0].liveCount; count != input.expectedCount {
				t.Errorf("liveCount is %d after the live time, expected %d", count, input.expectedCount)
			}
		})
	}
}
