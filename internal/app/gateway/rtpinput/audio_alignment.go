package rtpinput

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

// While the video of a file pauses, ffmpeg sends the audio of that pause at once, and sometimes the next picture too. Only the
// clock of the track that leads then falls, and the pacer's delay makes up only for the audio's.

// getLastSenderTime returns the time of the last frame on the publisher's clock, which its tracks share.
func (capture *captureClock) getLastSenderTime() clock.Instant {
	return capture.senderTime.Add(capture.convertTicks(int64(int32(capture.lastTimestamp - capture.senderTimestamp))))
}

// getAudioAlignment returns what must be added to the capture time of layer's last picture to give it that of its sound.
// It is 0 for tracks that their arrivals align, unless they are those of a declared file.
func (receiver *Receiver) getAudioAlignment(layer *videoLayer) time.Duration {
	audio, pacer := receiver.audio, &receiver.pacer
	if audio == nil {
		return 0
	}
	audioOffset, hasAudioOffset := audio.clock.getSenderOffset()
	videoOffset, hasVideoOffset := layer.clock.getSenderOffset()
	pictureTime, alignment := layer.clock.getLastSenderTime(), audioOffset-videoOffset
	// A picture may precede its own clock's time as far as its sound is delayed, or by any amount while that is a backlog.
	minAlignment := -pacer.delay
	if audio.getLateness(&audio.previous) >= stepThreshold && receiver.lastPacketTime.Sub(audio.previous.arrivalTime) < maxHoldDuration {
		minAlignment = -maxDelay
	}
	switch {
	case !hasAudioOffset || !hasVideoOffset || (alignment.Abs() < stepThreshold && !pacer.isFile) || alignment.Abs() > maxDelay:
		return 0
	case pictureTime < audio.clock.stepSenderTime || pictureTime.Sub(audio.clock.getLastSenderTime()) > maxDelay:
		return 0 // The audio's offset is not that of this picture.
	case pacer.isFile || pacer.isTranscoded:
		return max(alignment, minAlignment)
	}
	return max(min(alignment, 0), minAlignment) // The timestamps of any other publisher can jump ahead in both tracks.
}

// getLaterAudioGap returns the gap in the audio of a file between layer's last picture and the last audio frame. A late picture
// can be held across the step that has left it.
func (receiver *Receiver) getLaterAudioGap(layer *videoLayer) time.Duration {
	if layer.clock.getLastSenderTime() > receiver.audio.clock.stepSenderTime {
		return 0
	}
	return receiver.audio.stepGap
}

// followsFirstBurst reports whether picture must wait, since it has arrived in the first burst of a file without being part of it.
func (receiver *Receiver) followsFirstBurst(now clock.Instant, layer *videoLayer, picture *heldPicture) bool {
	return receiver.audio != nil && !receiver.pacer.isTranscoded && layer.getLateness(picture) < -maxLeadStep &&
		(now.Sub(receiver.firstPacketTime) < firstBurstDuration || receiver.pacer.firstBurst.isHeld())
}

// startsBesideHeldAudio reports whether layer's first picture belongs to a file whose audio has no capture times yet.
func (receiver *Receiver) startsBesideHeldAudio(layer *videoLayer) bool {
	return receiver.pacer.isFile && !layer.clock.isStarted && receiver.audio != nil && len(receiver.audio.held) > 0
}
