package rtpinput

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// maxBacklogGap is the longest time between two packets that a publisher sends at once.
	maxBacklogGap = 2 * TimeoutInterval
	// maxBriefHold bounds the wait for the rest of a backlog of a late frame that may still go live.
	maxBriefHold = 50 * time.Millisecond
)

// frameArrival is what bounds a frame's capture time from above.
type frameArrival struct {
	timestamp   uint32
	latestTime  clock.Instant
	socketDelay time.Duration
	followsLoss bool
}

func (arrival frameArrival) getUpperBound() clock.Instant {
	return arrival.latestTime.Add(-arrival.socketDelay)
}

// getLatestTimes returns the latest possible capture time of each of a track's consecutive frames. A media clock can stop but
// does not run fast, so each frame precedes the next by at least the distance of their timestamps. The exception is a jump of
// the timestamps outside a backlog, which can make up for an earlier stop.
func getLatestTimes[Held interface{ getArrival() frameArrival }](capture *captureClock, held []Held) []clock.Instant {
	latestTimes := make([]clock.Instant, len(held))
	for index := len(held) - 1; index >= 0; index-- {
		own := held[index].getArrival()
		if latestTimes[index] = own.getUpperBound(); index == len(held)-1 {
			continue
		}
		next := held[index+1].getArrival()
		distance := capture.convertTicks(int64(int32(next.timestamp - own.timestamp)))
		if distance < stepThreshold || next.followsLoss || next.getUpperBound().Sub(own.getUpperBound()) < maxBacklogGap {
			latestTimes[index] = min(own.getUpperBound(), latestTimes[index+1].Add(-distance))
		}
	}
	return latestTimes
}

// hasCaughtUp reports whether a frame with lateness, which arrived idleDuration ago, ends a backlog.
func hasCaughtUp(lateness, idleDuration time.Duration) bool {
	return lateness < steadyTolerance || (lateness < stepThreshold && idleDuration >= TimeoutInterval)
}
