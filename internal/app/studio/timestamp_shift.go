package studio

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// A track's timestamps are discontinuous if they fall by over maxRegression, or get ahead of the clock by that and their last interval.
	maxRegression = 100 * time.Millisecond
	// maxAdvance replaces the latter limit while the encoder's pace or the track's interval is unknown.
	maxAdvance = 2 * time.Second
)

// selectShift returns the shift with which packet continues the timeline. After a discontinuity, the first track continues by
// its arrival. The other adopts that shift if its timestamps follow, and the first returns to the previous one if they were wrong.
func (line *timeline) selectShift(arrivalTime clock.Instant, packet *inputPacket) time.Duration {
	if line.newestTime == 0 {
		return firstMediaTime - packet.decodingTime
	}
	own, other := line.tracks[packet.kind], line.tracks[trackCount-1-packet.kind]
	minTime, shifts := own.lastTime-maxRegression, []time.Duration{own.shift, own.previousShift, other.shift}
	continuedTime := line.newestTime + arrivalTime.Sub(line.arrivalTime)
	if own.lastTime == 0 {
		if minTime, shifts = line.newestTime-firstMediaTime/2, shifts[2:]; packet.isAdded {
			minTime = continuedTime - maxAdvance // The timestamps can have restarted with it.
		}
	} else if continuedTime = min(continuedTime, own.lastTime+arrivalTime.Sub(own.arrivalTime)); other.lastTime == 0 {
		shifts = shifts[:2]
	}
	advance := maxAdvance
	if own.lastInterval != 0 && arrivalTime.Sub(line.pace.leadTime) >= steadyPaceDuration {
		advance = min(maxRegression+max(own.lastInterval, own.lastDuration), maxAdvance)
	}
	maxTime := max(line.newestTime, time.Duration(arrivalTime)-line.minOffset) + advance
	bestShift, minError := max(continuedTime, own.lastTime+maxRegression/4)-packet.decodingTime, time.Duration(-1)
	for _, shift := range shifts {
		mediaTime := packet.decodingTime + shift
		if timeError := (mediaTime - own.lastTime - own.lastInterval).Abs(); mediaTime >= minTime && mediaTime <= maxTime && (minError < 0 || timeError < minError) {
			bestShift, minError = shift, timeError
		}
	}
	// Within a backlog, a timestamp can be too high and still behind the clock. The next one then follows its predecessor.
	mediaTime := packet.decodingTime + own.previousShift
	if minError < 0 && own.previousShift == shifts[len(shifts)-1] && mediaTime < minTime && mediaTime > own.lastTime-own.lastInterval {
		return own.previousShift
	}
	return bestShift
}
