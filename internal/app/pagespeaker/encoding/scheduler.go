// Package encoding decides which pictures a speaker's page encodes, and dates its audio. It performs no I/O.
package encoding

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/ratelimit"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// burstDuration at the layer's rate is the most unused credit, and the most debt beyond the last key frame.
	burstDuration = 500 * time.Millisecond
	// Requested key frames get the rate that the other frames leave, and at least minKeyFramePercent of it. A screen full of text
	// takes 2 s of the rate for each.
	minKeyFramePercent = 50
	// maxKeyFramePause is the longest time to send a screen's key frame that is not worth a second encoder.
	maxKeyFramePause = 300 * time.Millisecond
	// encodingTimeout is when a key frame counts as dropped by the encoder.
	encodingTimeout = 2 * time.Second
)

// Action is what the page does with a captured picture.
type Action int

// speaker_video.js has the same values.
const (
	SkipFrame Action = iota
	EncodeDeltaFrame
	EncodeKeyFrame
	// EncodeOverlappingKeyFrame starts a second encoder with a key frame, and keeps the previous one.
	EncodeOverlappingKeyFrame
	// EncodeInterleavedFrame takes a delta frame from that previous encoder, if there is one. See media.Frame.IsInterleaved.
	EncodeInterleavedFrame
)

// Scheduler holds one video layer to its bit rate by skipping pictures. Browsers' encoders exceed their
// configured rate once they reach their lowest quality.
type Scheduler struct {
	burstBytes       int
	credit           ratelimit.Bucket
	needsKeyFrame    bool
	keyFrameBytes    int
	nextKeyFrameTime clock.Instant
	isScreen         bool
	// encodingEnd is 0 unless a key frame is in the encoder. That one answers the requests that are repeated meanwhile.
	encodingEnd clock.Instant
	pacer       pacer
}

// NewScheduler returns a scheduler for a positive bitsPerSecond.
func NewScheduler(now clock.Instant, bitsPerSecond int) *Scheduler {
	burstBytes := int(burstDuration.Seconds() * float64(bitsPerSecond) / 8)
	return &Scheduler{pacer: pacer{bitsPerSecond: bitsPerSecond}, burstBytes: burstBytes, credit: ratelimit.New(now, bitsPerSecond, burstBytes, burstBytes)}
}

// GetBitrate returns the layer's rate in bit/s.
func (scheduler *Scheduler) GetBitrate() int { return scheduler.pacer.bitsPerSecond }

// RequestKeyFrame makes a key frame of the next picture that the credit or minKeyFramePercent permits.
func (scheduler *Scheduler) RequestKeyFrame() { scheduler.needsKeyFrame = true }

// SelectAction decides on the picture that is captured at now. The caller must carry the action out.
func (scheduler *Scheduler) SelectAction(now clock.Instant) Action {
	pacer, balance := &scheduler.pacer, scheduler.credit.GetBalance(now)
	needsOverlap := scheduler.isScreen && pacer.getDuration(scheduler.keyFrameBytes, peakRatePercent) > maxKeyFramePause
	switch {
	case pacer.canInterleave():
		return EncodeInterleavedFrame
	case pacer.isBusy(now):
		return SkipFrame
	case pacer.holdsLastPart:
	case balance < -scheduler.burstBytes-scheduler.keyFrameBytes:
		return SkipFrame
	case now < scheduler.encodingEnd && needsOverlap:
		return SkipFrame // A frame that follows the key frame would end the overlap.
	case now < scheduler.encodingEnd:
	case scheduler.needsKeyFrame && (now >= scheduler.nextKeyFrameTime || balance >= 0):
		scheduler.needsKeyFrame, scheduler.encodingEnd = false, now.Add(encodingTimeout)
		if needsOverlap {
			return EncodeOverlappingKeyFrame
		}
		return EncodeKeyFrame
	}
	return EncodeDeltaFrame
}

// ScheduleFrame debits a non-empty output of an encoder, and returns the frames to publish now.
func (scheduler *Scheduler) ScheduleFrame(now clock.Instant, frame media.Frame) []media.Frame {
	pacer := &scheduler.pacer
	if frame.IsInterleaved && !pacer.interleaveFrame(frame) {
		return nil
	}
	scheduler.credit.AddBytes(now, -len(frame.Payload))
	if frame.IsKey {
		scheduler.needsKeyFrame, scheduler.encodingEnd = false, 0
		scheduler.keyFrameBytes, scheduler.nextKeyFrameTime = len(frame.Payload), now.Add(pacer.getDuration(len(frame.Payload), minKeyFramePercent))
	}
	scheduler.isScreen = frame.IsPresenting && frame.Kind != media.ThumbnailVideo
	switch {
	case frame.IsInterleaved:
	case scheduler.isScreen || pacer.holdsLastPart || pacer.isBusy(frame.CaptureTime):
		pacer.addFrame(frame)
	default:
		return []media.Frame{frame}
	}
	return scheduler.TakeDueFrames(now)
}

// TakeDueFrames returns the further frames to publish now. The page calls it at every tick.
func (scheduler *Scheduler) TakeDueFrames(now clock.Instant) []media.Frame {
	return scheduler.pacer.takeParts(now, now.Add(partLead))
}

// TakeAllFrames returns the frames that are not due yet too, for a source that ends.
func (scheduler *Scheduler) TakeAllFrames(now clock.Instant) []media.Frame {
	scheduler.pacer.holdsLastPart = false
	return scheduler.pacer.takeParts(now, clock.Never)
}
