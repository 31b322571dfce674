package pathrate_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/link/pathrate"
)

func TestOnlyABurstThatOverflowsTheQueueGivesItsRate(t *testing.T) {
	const packetCount, gap = 25, 2 * time.Millisecond
	for name, testCase := range map[string]struct {
		delayStep               time.Duration
		lostCount, expectedRate int
	}{
		"overflow":             {gap, 30, packetBytes * int(time.Second/gap)},
		"queue without loss":   {gap, 0, 0},
		"queue and radio loss": {gap, 3, 0},
		"loss without a queue": {0, 30, 0},
	} {
		var queue pathrate.Queue
		for index := range time.Duration(packetCount) {
			queue.AddPacket(startTime.Add(index*gap), index*testCase.delayStep, packetBytes, 0)
		}
		queue.AddPacket(startTime.Add(2*packetCount*gap), 0, packetBytes, testCase.lostCount)
		if rate := queue.TakeOverflowRate(); rate != testCase.expectedRate {
			t.Errorf("%s: the rate is %d, expected %d", name, rate, testCase.expectedRate)
		}
	}
}
