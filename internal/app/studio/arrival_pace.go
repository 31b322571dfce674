package studio

import (
	"cmp"
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// minLeadStep is the least fall of the offset that shows an encoder faster than real time.
	minLeadStep = 50 * time.Millisecond
	// steadyPaceDuration is the time without such a fall after which the encoder sends in real time.
	steadyPaceDuration = time.Second
	// A connection's frames are held until startHoldTimeout has passed without such a fall, and for at most maxStartHold.
	// The fall shows a backlog from before the connection, and only its end gives the earliest capture times.
	startHoldTimeout, maxStartHold = 250 * time.Millisecond, 15 * time.Second
)

// arrivalPace detects media that arrives faster than real time and is not explained by an earlier stall.
type arrivalPace struct {
	// leadTime is the first arrival, or the last at which the least offset had fallen by minLeadStep. leadOffset is the greatest since.
	leadTime   clock.Instant
	leadOffset time.Duration
	// startTime is the first arrival, and holdEnd is when the hold of the first frames ends.
	startTime, holdEnd clock.Instant
}

func (pace *arrivalPace) addOffset(arrivalTime clock.Instant, minOffset time.Duration) {
	pace.startTime = cmp.Or(pace.startTime, arrivalTime)
	if pace.leadTime == 0 || minOffset <= pace.leadOffset-minLeadStep {
		pace.leadTime, pace.leadOffset = arrivalTime, minOffset
		if pace.holdEnd == 0 || arrivalTime < pace.holdEnd {
			pace.holdEnd = min(arrivalTime.Add(startHoldTimeout), pace.startTime.Add(maxStartHold))
		}
	}
	pace.leadOffset = max(pace.leadOffset, minOffset)
}
