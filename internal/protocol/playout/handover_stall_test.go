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

// stallingPlayer advances the clock by 145 ms when it processes a skip, as if its thread were descheduled there.
type stallingPlayer struct{ *fixture }

func (player stallingPlayer) PlayFrame(_ clock.Instant, frame *media.PlayedFrame) {
	if age := getLocalTime(player.now).Sub(frame.CaptureTime); age > playout.OnTimeLimit {
		player.t.Errorf("chunk %d was played at age %v, expected at most %v", frame.FirstCounter, age, playout.OnTimeLimit)
	}
	if frame.Skip.GetChunkCount() > 0 {
		player.now += 145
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

// rangePlayer records the counters of the frames and skips of a stallingPlayer.
type rangePlayer struct {
	stallingPlayer
	ranges []string
}

func (player *rangePlayer) PlayFrame(now clock.Instant, frame *media.PlayedFrame) {
	if skip := frame.Skip; skip.GetChunkCount() > 0 {
		player.ranges = append(player.ranges, fmt.Sprintf("skip %d to %d", skip.FirstCounter, skip.EndCounter))
	}
	player.ranges = append(player.ranges, fmt.Sprint("play ", frame.FirstCounter))
	player.stallingPlayer.PlayFrame(now, frame)
}

// checkStalledRanges plays frameCount audio frames without frame 1, and compares the ranges of a rangePlayer with expected.
func checkStalledRanges(t *testing.T, frameCount int, expected ...string) {
	t.Helper()
	f := newFixture(t, stripe.AudioLevel)
	player := &rangePlayer{stallingPlayer: stallingPlayer{f}}
	f.Playout = playout.New(&f.store, player, playoutDelay*time.Millisecond)
	f.ReadClock = func() clock.Instant { return getLocalTime(f.now) }
	f.SetClock(region, time.Millisecond)
	f.scheduleSource(source{stream: audioStream, frameCount: frameCount, manifestDelays: map[int]int{1: lost}})
	f.runUntil(1500)
	if !slices.Equal(player.ranges, expected) {
		t.Errorf("the player got %q, expected %q", player.ranges, expected)
	}
}

func TestStallAtASkipLeavesNoSkipAsTheLastEvent(t *testing.T) {
	checkStalledRanges(t, 4, "play 0", "skip 1 to 2", "play 2")
}

func TestAudioThatExpiresDuringASkipIsInTheNextSkip(t *testing.T) {
	// After the stall, frame 7 is 45 ms late and frame 8 is 25 ms late. The limit is 30 ms.
	checkStalledRanges(t, 9, "play 0", "skip 1 to 2", "play 2", "skip 3 to 8", "play 8")
}
