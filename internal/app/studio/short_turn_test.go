package studio

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
)

func TestTurnThatIsShorterThanTheTransportDelayHasItsSlideUnlessThatWasReplaced(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		test := newSimulatedStudio(t)
		test.pictures, test.frameIntervals[videoTrack], test.transportDelay = test.pictures[:1], time.Hour, 2*time.Second
		test.advanceTime(6 * time.Second)
		test.link.speedPercent = 0
		test.advanceTime(100 * time.Millisecond)
		test.link.packets[0].followsLoss = isLost
		test.endFaults()
		test.advanceTime(3 * time.Second)
		test.toggleStage()
		test.receiver.RequestKeyFrame(test.now, media.MainVideo)
		test.advanceTime(time.Second)
		test.toggleStage()
		test.advanceTime(5 * time.Second)
		onAirCount := 0
		for _, frame := range test.frames[videoTrack] {
			if test.isOnAir(frame.GetSourceTime(), frame.LatestSourceTime) {
				onAirCount++
			}
		}
		if expected := map[bool]int{false: 1}[isLost]; onAirCount != expected {
			t.Errorf("with a loss before the turn: %t, %d pictures are dated within it, expected %d", isLost, onAirCount, expected)
		}
	}
}
