// Package encoding decides which pictures a speaker's page encodes, and dates its audio. It performs no I/O.
package encoding

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/ratelimit"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// burstDuration at the layer's rate is the most unused credit, and the most debt beyond the last key frame.
	burstDuration = 500 * time.Millisecond
	// maxKeyFramePercent is the share of the rate that requested key frames may take. A screen full of text takes 2 s of it for each.
	maxKeyFramePercent = 50
	// A screen's picture is sent at peakRatePercent of the rate, in parts of 1/partsPerSecond of the rate.
	peakRatePercent, partsPerSecond = 150, 10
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
)

// Scheduler holds one video layer to its bit rate by skipping pictures. Browsers' encoders exceed their
// configured rate once they reach their lowest quality.
type Scheduler struct {
	bitsPerSecond, burstBytes int
	credit                    ratelimit.Bucket
	needsKeyFrame             bool
	keyFrameBytes             int
	nextKeyFrameTime          clock.Instant
	isKeyFrameUrgent          bool
	// encodingEnd is 0 unless a key frame is in the encoder. That one answers the requests that are repeated meanwhile.
	encodingEnd clock.Instant
	// lastPartTime is the live time of a screen's latest part, and nextPartTime the earliest one of the next.
	lastPartTime, nextPartTime clock.Instant
}

// NewScheduler returns a scheduler for a positive bitsPerSecond.
func NewScheduler(now clock.Instant, bitsPerSecond int) *Scheduler {
	burstBytes := int(burstDuration.Seconds() * float64(bitsPerSecond) / 8)
	return &Scheduler{bitsPerSecond: bitsPerSecond, burstBytes: burstBytes, credit: ratelimit.New(now, bitsPerSecond, burstBytes, burstBytes)}
}

// GetBitrate returns the layer's rate in bit/s.
func (scheduler *Scheduler) GetBitrate() int { return scheduler.bitsPerSecond }

// RequestKeyFrame makes a key frame of the next picture that maxKeyFramePercent permits.
func (scheduler *Scheduler) RequestKeyFrame() { scheduler.needsKeyFrame = true }

// RequestUrgentKeyFrame lets the next key frame take the whole rate, because all attendees of a server wait for it.
func (scheduler *Scheduler) RequestUrgentKeyFrame() { scheduler.isKeyFrameUrgent = true }

// SelectAction decides on the picture that is captured at now. The caller must carry the action out.
func (scheduler *Scheduler) SelectAction(now clock.Instant) Action {
	switch {
	case now < scheduler.lastPartTime, scheduler.credit.GetBalance(now) < -scheduler.burstBytes-scheduler.keyFrameBytes:
		return SkipFrame
	case now < scheduler.encodingEnd:
	case scheduler.needsKeyFrame && now >= scheduler.nextKeyFrameTime, scheduler.isKeyFrameUrgent && scheduler.credit.GetBalance(now) >= 0:
		scheduler.needsKeyFrame, scheduler.isKeyFrameUrgent, scheduler.encodingEnd = false, false, now.Add(encodingTimeout)
		return EncodeKeyFrame
	}
	return EncodeDeltaFrame
}

// ScheduleFrame debits a non-empty output of the encoder, and returns the frames to publish. A screen needs no lip sync, so its
// pictures are divided and delayed until no burst exceeds that of a camera. The mesh delivers a larger burst too late.
func (scheduler *Scheduler) ScheduleFrame(now clock.Instant, frame media.Frame) (parts []media.Frame) {
	scheduler.credit.AddBytes(now, -len(frame.Payload))
	if frame.IsKey {
		scheduler.needsKeyFrame, scheduler.isKeyFrameUrgent, scheduler.encodingEnd = false, false, 0
		scheduler.keyFrameBytes, scheduler.nextKeyFrameTime = len(frame.Payload), now.Add(scheduler.getDuration(len(frame.Payload), maxKeyFramePercent))
	}
	if isScreen := frame.IsPresenting && frame.Kind != media.ThumbnailVideo; !isScreen && frame.CaptureTime >= scheduler.lastPartTime {
		return []media.Frame{frame}
	}
	for payload := range slices.Chunk(frame.Payload, scheduler.bitsPerSecond/8/partsPerSecond) {
		part := frame
		scheduler.lastPartTime = max(now, scheduler.nextPartTime)
		scheduler.nextPartTime = scheduler.lastPartTime.Add(scheduler.getDuration(len(payload), peakRatePercent))
		part.Payload, part.IsKey, part.IsPartial, part.LiveDelay = payload, frame.IsKey && parts == nil, true, max(scheduler.lastPartTime.Sub(frame.CaptureTime), 0)
		parts = append(parts, part)
	}
	parts[len(parts)-1].IsPartial = false
	return parts
}

func (scheduler *Scheduler) getDuration(byteCount, ratePercent int) time.Duration {
	return time.Duration(8*byteCount) * time.Second / time.Duration(scheduler.bitsPerSecond/100*ratePercent)
}
