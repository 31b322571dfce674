package playout_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/playout"
)

// countingPlayer counts frames by their true age.
type countingPlayer struct {
	*fixture
	onTimeCount, lateCount int
}

func (player *countingPlayer) PlayFrame(_ clock.Instant, frame *media.PlayedFrame) {
	if getLocalTime(player.now).Sub(frame.CaptureTime) > playout.OnTimeLimit {
		player.lateCount++
	} else {
		player.onTimeCount++
	}
}

// No program can tell that it was suspended between its last clock reading and the handover of a frame.
func TestPreemptionAfterAnyClockReadingPlaysAtMostOneLateFrame(t *testing.T) {
	const frameCount, stallMilliseconds, minOnTimeCount = 16, 145, 8
	for stallIndex := range frameCount {
		f, readCount := newFixture(t, stripe.AudioLevel), 0
		player := &countingPlayer{fixture: f}
		f.Playout = playout.New(&f.store, player, playoutDelay*time.Millisecond)
		f.ReadClock = func() clock.Instant {
			now := getLocalTime(f.now)
			if readCount == stallIndex {
				f.now += stallMilliseconds
			}
			readCount++
			return now
		}
		f.SetClock(region, time.Millisecond)
		f.scheduleSource(source{stream: audioStream, frameCount: frameCount})
		f.runUntil(2000)
		if readCount <= stallIndex || player.lateCount > 1 || player.onTimeCount < minOnTimeCount {
			t.Errorf("a stall at reading %d of %d gives %d late frames and %d on time, expected at most 1 and at least %d",
				stallIndex, readCount, player.lateCount, player.onTimeCount, minOnTimeCount)
		}
	}
}
