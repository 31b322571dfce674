package cell

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
)

func TestQueueAgeFollowsTheOldestUnsentByte(t *testing.T) {
	var state streamState
	for index, step := range []struct{ writtenBytes, unsentBytes, expectedTicks int }{
		{1000, 0, 0}, {5000, 4000, 0}, {6000, 3000, 1}, {7000, 2500, 2}, {8000, 3000, 0}, {8000, 1000, 1}, {8000, 0, 0},
	} {
		now := clock.Instant(time.Hour).Add(time.Duration(index) * tickInterval)
		if age := state.measureQueueAge(now, int64(step.writtenBytes), step.unsentBytes); age != time.Duration(step.expectedTicks)*tickInterval {
			t.Errorf("step %d: the age is %v, expected %d ticks", index, age, step.expectedTicks)
		}
	}
}
