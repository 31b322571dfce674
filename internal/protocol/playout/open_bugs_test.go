package playout_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/playout"
	"example.com/meshrelay/internal/testbed/knownbug"
)

func TestPreemptionAfterTheLastClockReadingPlaysNoLateAudio(t *testing.T) {
	knownbug.ExpectFailure(t, "n-promises1")
	for stallIndex := range 4 {
		f, readCount := newFixture(t, stripe.AudioLevel), 0
		f.Playout = playout.New(&f.store, stallingPlayer{f}, playoutDelay*time.Millisecond)
		f.ReadClock = func() clock.Instant {
			now := getLocalTime(f.now)
			if readCount == stallIndex {
				f.now += 145
			}
			readCount++
			return now
		}
		f.SetClock(region, time.Millisecond)
		f.scheduleSource(source{stream: audioStream, frameCount: 1})
		f.runUntil(1500)
	}
}
