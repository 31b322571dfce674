package rtpinput

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/ratelimit"
	"example.com/meshrelay/internal/protocol/media"
)

// A frame of a shared screen can hold seconds of the main video's rate. The publisher then takes long to
// send it, and encodes nothing until its rate control has made up for it (journal/decisions/encoders.md).
const (
	// maxTransferDelay is the most by which the time to send frames may add to their age. The speaker does
	// not send older frames live.
	maxTransferDelay = 100 * time.Millisecond
	// recoveryFactor times a frame's duration at the main rate is the publisher's time to recover from it. So
	// requested key frames take at most half of the rate, and changes get the rest.
	recoveryFactor  = 2
	maxRecoveryTime = 8 * time.Second
	// A key frame is large from minLargeFrameDuration at the main rate on. See rateSelector.
	minLargeFrameDuration = time.Second
	catchUpFactor         = 3
	motionDuration        = 5 * time.Second
	// maxEncoderPause is how long a layer may be silent after a frame of half that size. Chromium's pause depends on
	// all earlier frames and on the screen's frame rate, and can exceed 10 s after scrolling.
	maxEncoderPause = 20 * time.Second
)

// getDurationAtMainRate returns how long sizeBytes take at MainBitsPerSecond.
func getDurationAtMainRate(sizeBytes int) time.Duration {
	return time.Duration(sizeBytes) * 8 * time.Second / MainBitsPerSecond
}

// getRecoveryTime is 0 for the frames of a camera.
func getRecoveryTime(sizeBytes int) time.Duration {
	return min(max(recoveryFactor*getDurationAtMainRate(sizeBytes)-keyFrameRequestInterval, 0), maxRecoveryTime)
}

// isPaused reports whether the encoder may still be making up for the layer's large frames.
func (layer *videoLayer) isPaused(now clock.Instant) bool {
	return layer.largeFrameTime != 0 && now.Sub(layer.largeFrameTime) < maxEncoderPause
}

// noteFrameSize updates the state of isPaused and resumeRequestTime. At a new picture size the encoder restarts, and may suspend the other layers.
func (receiver *Receiver) noteFrameSize(now clock.Instant, layer *videoLayer, sizeBytes int, isResized bool) {
	if isResized {
		for _, other := range receiver.layers {
			other.largeFrameTime = 0
		}
	}
	if getDurationAtMainRate(sizeBytes) >= minLargeFrameDuration/2 {
		layer.largeFrameTime = now
	}
	// Chromium makes up for its first frame at the previous bit rate and frame rate, which takes seconds. A request ends that.
	if layer.resumeRequestTime = 0; isResized && getDurationAtMainRate(sizeBytes) >= minLargeFrameDuration {
		layer.resumeRequestTime, receiver.nextEstimateTime = now.Add(estimateInterval), now
	}
}

// transferQueue estimates how long a layer's frames have waited in the publisher's pacer.
type transferQueue struct{ delay time.Duration }

// adjustCaptureTime returns the capture time under which unit, which is complete now, can still be played.
// A frame that is late for another reason, such as a stall, keeps captureTime.
func (queue *transferQueue) adjustCaptureTime(now, captureTime clock.Instant, unit *accessUnit) clock.Instant {
	transferTime := min(now.Sub(unit.arrivalTime), getDurationAtMainRate(unit.payloadBytes))
	queue.delay = min(queue.delay+transferTime, now.Sub(captureTime))
	return captureTime.Add(max(queue.delay-maxTransferDelay, 0))
}

// rateSelector selects the main video rate that the publisher is asked for. A detailed screen that changes little
// gets catchUpFactor times the main rate, so that it resumes soon after each key frame. Its average stays lower.
type rateSelector struct {
	hasLargeKeyFrame bool
	// changes is the delta frames' use of the half of the main rate that key frames leave.
	changes ratelimit.Limiter
	// motionEndTime is motionDuration after they last exceeded it.
	motionEndTime clock.Instant
}

// updateMainRate takes a frame of the main video, and has a lower rate sent at once.
func (receiver *Receiver) updateMainRate(now clock.Instant, frame *media.Frame) {
	previous := receiver.getRequestedMainRate(now)
	if receiver.mainRate.addFrame(now, frame); receiver.getRequestedMainRate(now) < previous {
		receiver.nextEstimateTime = now
		receiver.warnings.mainRate.windowBytes = 0 // The publisher was asked for those.
	}
}

func (selector *rateSelector) addFrame(now clock.Instant, frame *media.Frame) {
	duration := getDurationAtMainRate(len(frame.Payload))
	if frame.IsKey {
		selector.hasLargeKeyFrame = duration >= minLargeFrameDuration
	} else if !selector.changes.ConsumeTokens(now, recoveryFactor*duration, minLargeFrameDuration/2) {
		selector.motionEndTime = now.Add(motionDuration)
	}
}

// getRequestedMainRate returns the rate that the publisher is asked for, in bit/s.
func (receiver *Receiver) getRequestedMainRate(now clock.Instant) float32 {
	if selector := &receiver.mainRate; selector.hasLargeKeyFrame && now >= selector.motionEndTime {
		return float32(max(catchUpFactor*MainBitsPerSecond, receiver.config.MainBitsPerSecond))
	}
	return float32(receiver.config.MainBitsPerSecond)
}
