package encoding

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// blockDuration is that of speaker_audio.js.
	blockDuration = 20 * time.Millisecond
	// maxQueueDuration exceeds the 350 ms for which Chromium delivers older sound after a stall of the page.
	maxQueueDuration = 600 * time.Millisecond
)

// AudioQueue models the browser's queue between a device and the page. After a gap in the capture times, the next blocks can have
// waited there throughout the gap. The zero value is ready for use.
type AudioQueue struct {
	captureTime clock.Instant
	// gaps has those whose sound can still be in the queue, oldest first.
	gaps []queuedSound
}

// queuedSound is the period from start up to end, whose sound the page has not read yet.
type queuedSound struct{ start, end clock.Instant }

// GetSourceTime takes each result of AudioClock.GetCaptureTime, and returns the earliest time from which that block's sound can stem.
func (queue *AudioQueue) GetSourceTime(captureTime clock.Instant) clock.Instant {
	// The page renders the blocks of a stall in a burst, while the queue still refills. So only the time between blocks drains it.
	for index := range queue.gaps {
		gap := &queue.gaps[index]
		gap.start = gap.start.Add(min(captureTime.Sub(queue.captureTime), blockDuration))
	}
	queue.gaps = slices.DeleteFunc(queue.gaps, func(gap queuedSound) bool { return gap.start >= gap.end })
	if start := queue.captureTime.Add(blockDuration); queue.captureTime != 0 && captureTime.Sub(start) > maxBufferDelay {
		queue.gaps = append(queue.gaps, queuedSound{start, min(captureTime, start.Add(maxQueueDuration))})
	}
	queue.captureTime = captureTime
	sourceTime := captureTime
	for _, gap := range queue.gaps {
		sourceTime = min(sourceTime, gap.start)
	}
	return sourceTime
}
