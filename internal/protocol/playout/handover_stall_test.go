package playout_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/playout"
	"example.com/meshrelay/internal/testbed/knownbug"
)

// stallingPlayer advances the clock by 145 ms in SkipChunks, as if its thread were descheduled there.
type stallingPlayer struct{ *fixture }

func (player stallingPlayer) SkipChunks(clock.Instant, media.Skip) { player.now += 145 }

func (player stallingPlayer) PlayFrame(_ clock.Instant, frame *media.PlayedFrame) {
	if age := getLocalTime(player.now).Sub(frame.CaptureTime); age > playout.OnTimeLimit {
		player.t.Errorf("chunk %d was played at age %v, expected at most %v", frame.FirstCounter, age, playout.OnTimeLimit)
	}
}

func TestStallAfterTheDeadlineCheckPlaysNoLateAudio(t *testing.T) {
	knownbug.ExpectFailure(t, "n-promises1")
	f := newFixture(t, stripe.AudioLevel)
	f.Playout = playout.New(&f.store, stallingPlayer{f}, playoutDelay*time.Millisecond)
	f.ReadClock = func() clock.Instant { return getLocalTime(f.now) }
	f.SetClock(region, time.Millisecond)
	f.scheduleSource(source{stream: audioStream, frameCount: 10, manifestDelays: map[int]int{3: lost}})
	f.runUntil(1500)
}
