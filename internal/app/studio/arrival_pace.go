package studio

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// minLeadStep is the least fall of the offset that shows an encoder faster than real time.
	minLeadStep = 100 * time.Millisecond
	// steadyPaceDuration is the time without such a fall after which the encoder sends in real time.
	steadyPaceDuration = time.Second
)

// arrivalPace detects media that arrives faster than real time and is not explained by an earlier stall.
type arrivalPace struct {
	// leadTime is the first arrival, or the last at which the least offset had fallen by minLeadStep. leadOffset is the greatest since.
	leadTime   clock.Instant
	leadOffset time.Duration
}

func (pace *arrivalPace) addOffset(arrivalTime clock.Instant, minOffset time.Duration) {
	if pace.leadTime == 0 || minOffset <= pace.leadOffset-minLeadStep {
		pace.leadTime, pace.leadOffset = arrivalTime, minOffset
	}
	pace.leadOffset = max(pace.leadOffset, minOffset)
}
