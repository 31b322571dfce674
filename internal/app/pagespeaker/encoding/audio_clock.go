package encoding

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// offsetWindow is the audio over which the least delay is taken. It spans several buffers of any device.
	offsetWindow = 500 * time.Millisecond
	// maxBufferDelay exceeds a device's buffer. A block that is later follows a gap in the capture.
	maxBufferDelay = 150 * time.Millisecond
)

// AudioClock converts positions in a stream of samples to capture times. A device delivers blocks in bursts, its clock
// drifts, and it can lose samples. The zero value is ready for use.
type AudioClock struct {
	// origin is the capture time of position 0. windowOrigin is its least estimate since the position windowStart.
	origin, windowOrigin, previousTime clock.Instant
	windowStart                        time.Duration
}

// GetCaptureTime returns a strictly increasing time for the block at position, whose capture began at or before latestTime.
func (audioClock *AudioClock) GetCaptureTime(position time.Duration, latestTime clock.Instant) clock.Instant {
	estimate := latestTime.Add(-position)
	switch {
	case audioClock.previousTime == 0 || estimate.Sub(audioClock.origin) > maxBufferDelay:
		audioClock.origin, audioClock.windowOrigin, audioClock.windowStart = estimate, estimate, position
	case position-audioClock.windowStart >= offsetWindow:
		audioClock.origin, audioClock.windowOrigin, audioClock.windowStart = audioClock.windowOrigin, estimate, position
	}
	audioClock.origin, audioClock.windowOrigin = min(audioClock.origin, estimate), min(audioClock.windowOrigin, estimate)
	audioClock.previousTime = max(audioClock.origin.Add(position), audioClock.previousTime.Add(time.Millisecond))
	return audioClock.previousTime
}
