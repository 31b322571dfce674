// Package encoding decides which pictures a speaker's page encodes, and dates its audio. It performs no I/O.
package encoding

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/ratelimit"
)

const (
	// burstDuration at the layer's rate is the most unused credit, and the most debt beyond the last key frame.
	burstDuration = 500 * time.Millisecond
	// maxKeyFramePercent is the share of the rate that requested key frames may take. A screen full of text takes 2 s of it for each.
	maxKeyFramePercent = 60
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
}

// NewScheduler returns a scheduler for a positive bitsPerSecond.
func NewScheduler(now clock.Instant, bitsPerSecond int) *Scheduler {
	burstBytes := int(burstDuration.Seconds() * float64(bitsPerSecond) / 8)
	return &Scheduler{bitsPerSecond: bitsPerSecond, burstBytes: burstBytes, credit: ratelimit.New(now, bitsPerSecond, burstBytes, burstBytes)}
}

// RequestKeyFrame makes a key frame of the next picture that maxKeyFramePercent permits.
func (scheduler *Scheduler) RequestKeyFrame() { scheduler.needsKeyFrame = true }

// SelectAction decides on the picture that is captured at now. The caller must carry the action out.
func (scheduler *Scheduler) SelectAction(now clock.Instant) Action {
	switch {
	case scheduler.credit.GetBalance(now) < -scheduler.burstBytes-scheduler.keyFrameBytes:
		return SkipFrame
	case scheduler.needsKeyFrame && now >= scheduler.nextKeyFrameTime:
		scheduler.needsKeyFrame = false
		return EncodeKeyFrame
	}
	return EncodeDeltaFrame
}

// AddFrame debits an output of the encoder.
func (scheduler *Scheduler) AddFrame(now clock.Instant, payloadBytes int, isKey bool) {
	scheduler.credit.AddBytes(now, -payloadBytes)
	if isKey {
		scheduler.keyFrameBytes = payloadBytes
		scheduler.nextKeyFrameTime = now.Add(time.Duration(8*payloadBytes) * time.Second / time.Duration(scheduler.bitsPerSecond) * 100 / maxKeyFramePercent)
	}
}
