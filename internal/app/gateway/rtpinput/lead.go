package rtpinput

import (
	"fmt"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// maxLeadStep bounds what one frame adds to a clock's lead, since more is a jump of the timestamps.
	maxLeadStep = time.Second
	// firstBurstDuration is the time in which the media that ffmpeg sends at once at its start has arrived.
	firstBurstDuration = 500 * time.Millisecond
	// ffmpeg starts a file between minFileLead and maxFileLead ahead of the clock. Another lead is the backlog of a live source.
	minFileLead, maxFileLead = 400 * time.Millisecond, maxBacklog
)

var errAheadOfClock = fmt.Errorf("the encoder is more than %v ahead of the clock: send the media in real time (ffmpeg: -re before each -i)", maxDelay)

// applyVideoLead covers the cases in which the pacer's delay, which follows the audio, does not show how far layer is ahead.
func (receiver *Receiver) applyVideoLead(now clock.Instant, layer *videoLayer, frame *media.Frame) error {
	if receiver.audio == nil && layer.clock.lead > maxDelay {
		return errAheadOfClock
	}
	isFirstBurst := len(receiver.layers) == 1 && now.Sub(receiver.firstPacketTime) < firstBurstDuration
	if receiver.audio == nil {
		receiver.pacer.applyFileLead(layer.clock.lead, isFirstBurst)
	}
	// The tracks of the first burst are read in any order.
	if isFirstBurst {
		frame.CaptureTime = frame.CaptureTime.Add(layer.clock.lead - receiver.pacer.delay)
	}
	return nil
}

// applyFileLead keeps the lead of a file's first burst as the delay of video without audio, so that it keeps its duration.
func (pacer *pacer) applyFileLead(lead time.Duration, isFirstBurst bool) {
	switch {
	case lead > maxFileLead:
		pacer.delay = 0
	case isFirstBurst && lead >= minFileLead:
		pacer.delay = lead
	default:
		pacer.delay = min(pacer.delay, lead)
	}
}
