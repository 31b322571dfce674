package rtpinput

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

// minResumptionDuration exceeds twice steadyTolerance, so that no part of a backlog that arrives at twice its rate is steady for as long.
const minResumptionDuration = 75 * time.Millisecond

// maxShortRunHold bounds the hold of a shorter run, which only the arrivals after the next pause can date.
const maxShortRunHold = 5 * time.Second

// isShortRunHeld reports whether the late audio that is older than maxHoldDuration is such a run.
func (track *audioTrack) isShortRunHeld(now clock.Instant) bool {
	first := &track.held[0]
	for index := range track.held {
		packet := &track.held[index]
		if track.clock.convertTicks(int64(int32(packet.timestamp-first.timestamp))) >= minResumptionDuration && now.Sub(packet.arrivalTime) >= maxHoldDuration {
			return false
		}
	}
	return first.arrivalTime == track.arrivals.lateSince && track.clock.lateSince == 0 && now.Sub(first.arrivalTime) < maxShortRunHold
}

// stepAfterShortResumption steps the clock before held audio expires, if all of it arrived steadily and the publisher then paused again.
func (track *audioTrack) stepAfterShortResumption() {
	first := &track.held[0]
	if track.arrivals.steadySince == first.arrivalTime && track.previous.arrivalTime.Sub(first.arrivalTime) >= minResumptionDuration {
		track.clock.setOffset(track.clock.offset + track.getLateness(first))
	}
}
