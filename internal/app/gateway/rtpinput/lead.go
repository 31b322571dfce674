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
)

var errAheadOfClock = fmt.Errorf("the encoder is more than %v ahead of the clock: send the media in real time (ffmpeg: -re before each -i)", maxDelay)

// applyVideoLead covers the cases in which the pacer's delay, which follows the audio, does not show how far layer is ahead.
func (receiver *Receiver) applyVideoLead(now clock.Instant, layer *videoLayer, frame *media.Frame) error {
	if receiver.audio == nil && layer.clock.lead > maxDelay {
		return errAheadOfClock
	}
	// The tracks of the first burst are read in any order.
	if len(receiver.layers) == 1 && now.Sub(receiver.firstPacketTime) < firstBurstDuration {
		frame.CaptureTime = frame.CaptureTime.Add(layer.clock.lead - receiver.pacer.delay)
	}
	return nil
}
