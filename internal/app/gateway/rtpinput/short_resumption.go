package rtpinput

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

// minResumptionDuration exceeds twice steadyTolerance, so that no part of a backlog that arrives at twice its rate is steady for as long.
const minResumptionDuration = 75 * time.Millisecond

// stepAfterShortResumption steps the clock before held audio expires, if all of it arrived steadily and the publisher then paused again.
func (track *audioTrack) stepAfterShortResumption(now clock.Instant) {
	if track == nil || len(track.held) == 0 {
		return
	}
	first := &track.held[0]
	if now.Sub(first.arrivalTime) >= maxHoldDuration && track.arrivals.steadySince == first.arrivalTime &&
		track.previous.arrivalTime.Sub(first.arrivalTime) >= minResumptionDuration {
		track.clock.setOffset(track.clock.offset + track.clock.getLateness(first.timestamp, first.getLatestCaptureTime()))
	}
}
