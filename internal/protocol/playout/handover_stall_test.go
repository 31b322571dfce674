package playout_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/playout"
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
	f := newFixture(t, stripe.AudioLevel)
	f.Playout = playout.New(&f.store, stallingPlayer{f}, playoutDelay*time.Millisecond)
	f.ReadClock = func() clock.Instant { return getLocalTime(f.now) }
	f.SetClock(region, time.Millisecond)
	f.scheduleSource(source{stream: audioStream, frameCount: 10, manifestDelays: map[int]int{3: lost}})
	f.runUntil(1500)
}

// rangePlayer records the counters of frames and skips, and stalls for 45 ms in its first skip.
type rangePlayer struct {
	*fixture
	ranges []string
}

func (player *rangePlayer) SkipChunks(_ clock.Instant, skip media.Skip) {
	if player.ranges = append(player.ranges, fmt.Sprintf("skip %d to %d", skip.FirstCounter, skip.EndCounter)); len(player.ranges) == 2 {
		player.now += 45
	}
}

func (player *rangePlayer) PlayFrame(_ clock.Instant, frame *media.PlayedFrame) {
	player.ranges = append(player.ranges, fmt.Sprint("play ", frame.FirstCounter))
}

func TestAudioThatExpiresDuringASkipIsInTheNextSkip(t *testing.T) {
	f := newFixture(t, stripe.AudioLevel)
	player := &rangePlayer{fixture: f}
	f.Playout = playout.New(&f.store, player, playoutDelay*time.Millisecond)
	f.ReadClock = func() clock.Instant { return getLocalTime(f.now) }
	f.SetClock(region, time.Millisecond)
	f.scheduleSource(source{stream: audioStream, frameCount: 4, manifestDelays: map[int]int{1: lost}})
	f.runUntil(1500)
	if expected := []string{"play 0", "skip 1 to 2", "skip 2 to 3", "play 3"}; !slices.Equal(player.ranges, expected) {
		t.Errorf("the player got %q, expected %q", player.ranges, expected)
	}
}
