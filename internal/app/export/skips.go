package export

import (
	"slices"
	"sort"
	"time"

	"example.com/meshrelay/internal/protocol/media"
)

// timeShift says that the media at timestamp was captured shift earlier.
type timeShift struct{ timestamp, shift time.Duration }

// skipShifts is a piecewise linear function that gives the frames of a gateway's skips (media.SkipCompression) their duration again.
// A skip removes a delay that began at an earlier gap in the audio, so the frames since that gap move back into it.
type skipShifts []timeShift

// getAudioDistance returns the time from audio[index] to the next frame.
func getAudioDistance(audio []Frame, index int) time.Duration {
	return getTimestampDuration(audio[index+1].Timestamp) - getTimestampDuration(audio[index].Timestamp)
}

// overlapsSkip reports whether the distance at index or an adjacent one is compressed, since a skip starts and ends within a packet.
func overlapsSkip(audio []Frame, index int) bool {
	for other := max(index-1, 0); other <= min(index+1, len(audio)-2); other++ {
		if duration := audio[other].getDuration(); duration > 0 && (getAudioDistance(audio, other)-duration/media.SkipCompression).Abs() <= media.TimestampUnit {
			return true
		}
	}
	return false
}

func findSkipShifts(audio []Frame) (shifts skipShifts) {
	// maxShift keeps the overlaps of clock drift and of shortened pauses from adding up.
	var shift, maxShift time.Duration
	for index := len(audio) - 1; index >= 0; index-- {
		later := timeShift{getTimestampDuration(audio[index].Timestamp), shift}
		// Video in a gap of the audio, or before it, runs at twice its speed or more until it has the shift.
		rampDuration := 2 * shift
		if shift = 0; index > 0 {
			distance := getAudioDistance(audio, index-1)
			shift = later.shift + audio[index-1].getDuration() - distance
			if overlapsSkip(audio, index-1) {
				shift = max(shift, 0)
				maxShift = shift
			} else if shift = min(shift, maxShift); shift < silenceDuration/2 {
				shift, maxShift = 0, 0
			}
			if rampDuration = max(distance, 0); shift < later.shift {
				rampDuration = min(rampDuration, 2*(later.shift-shift))
			}
		}
		if shift != later.shift {
			shifts = append(shifts, later, timeShift{later.timestamp - rampDuration, shift})
		}
	}
	slices.Reverse(shifts)
	return shifts
}

// getTimestamp returns the shifted Timestamp of frame.
func (shifts skipShifts) getTimestamp(frame Frame) uint32 {
	timestamp := getTimestampDuration(frame.Timestamp)
	index := sort.Search(len(shifts), func(index int) bool { return shifts[index].timestamp > timestamp })
	if index == 0 || index == len(shifts) {
		return frame.Timestamp
	}
	earlier, later := shifts[index-1], shifts[index]
	fraction := float64(timestamp-earlier.timestamp) / float64(later.timestamp-earlier.timestamp)
	return uint32(max(timestamp-earlier.shift-time.Duration(fraction*float64(later.shift-earlier.shift)), 0) / media.TimestampUnit)
}
