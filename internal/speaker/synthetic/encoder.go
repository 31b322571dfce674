package synthetic

import (
	"errors"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// minRequestInterval is the shortest time between two key frames that answer requests.
	minRequestInterval = 500 * time.Millisecond
	// maxBacklog is the age above which a due frame is dropped, as a camera captures nothing while
	// its machine is suspended.
	maxBacklog = 500 * time.Millisecond
	// The level of speech varies from loudestLevel to loudestLevel+levelRange-1 in -dBov.
	loudestLevel, levelRange = 20, 16
)

// EncoderConfig describes one speaker's encoder.
type EncoderConfig struct {
	Profile Profile
	Seed    uint64
	Speaker media.SpeakerID
	// IsAudioOnly omits the video of Profile, as for an interpreter.
	IsAudioOnly bool
	// EncodeDelay is the time from a frame's capture until it is due.
	EncodeDelay time.Duration
	// IsTalking reports whether an audio frame is captured at captureTime. Nil means always.
	IsTalking func(captureTime time.Duration) bool
}

type encoderStream struct {
	nextIndex uint32
	// nextKeyIndex is the index of the next periodic key frame.
	nextKeyIndex   uint32
	needsKeyFrame  bool
	isKeyRequested bool
	nextAnswerTime time.Duration
	// isStill is true from a frame that IsStill suppressed until the next key frame.
	isStill bool
}

// Encoder produces one speaker's frames. The caller calls PublishDueFrames at GetNextDueTime.
type Encoder struct {
	// IsStill limits main video to its key frames, as for a still screen. IsAlwaysTalking overrides EncoderConfig.IsTalking.
	IsStill, IsAlwaysTalking bool

	config  EncoderConfig
	source  *Source
	kinds   []media.Kind
	streams [media.KindCount]encoderStream
}

// NewEncoder returns an encoder whose first frames are the key frames captured at or after start.
func NewEncoder(config EncoderConfig, start time.Duration) *Encoder {
	encoder := &Encoder{config: config, source: NewSource(config.Profile, config.Seed)}
	for kind := range media.Kind(media.KindCount) {
		if encoder.source.formats[kind].keyBytes > 0 && (kind == media.Audio || !config.IsAudioOnly) {
			encoder.kinds = append(encoder.kinds, kind)
			encoder.restartStream(kind, start)
		}
	}
	return encoder
}

// restartStream continues kind with a key frame at or after start. The first group has a seeded
// length, so that the key frames of streams that start together do not coincide.
func (encoder *Encoder) restartStream(kind media.Kind, start time.Duration) {
	stream, format := &encoder.streams[kind], &encoder.source.formats[kind]
	stream.nextIndex = uint32(max(start, 0) / format.frameInterval)
	if encoder.getCaptureTime(kind) < start {
		stream.nextIndex++
	}
	stream.needsKeyFrame = true
	stream.nextKeyIndex = stream.nextIndex + 1 + uint32(encoder.source.hashStream(encoder.config.Speaker, kind)>>40)%format.groupLength
}

func (encoder *Encoder) getCaptureTime(kind media.Kind) time.Duration {
	return encoder.source.GetCaptureTime(encoder.config.Speaker, kind, encoder.streams[kind].nextIndex)
}

// GetNextDueTime returns when the next frame is due.
func (encoder *Encoder) GetNextDueTime() time.Duration {
	captureTime := encoder.getCaptureTime(media.Audio)
	for _, kind := range encoder.kinds {
		captureTime = min(captureTime, encoder.getCaptureTime(kind))
	}
	return captureTime + encoder.config.EncodeDelay
}

// RequestKeyFrame makes the next frame of kind a key frame. A request within 500 ms of the previous
// answer is answered when that time has passed.
func (encoder *Encoder) RequestKeyFrame(kind media.Kind) {
	encoder.streams[kind].isKeyRequested = true
}

// PublishDueFrames calls publish with every frame that is due at now, audio first, and returns its
// errors. localNow is the speaker's clock at now. The callee owns each payload.
func (encoder *Encoder) PublishDueFrames(now time.Duration, localNow clock.Instant, publish func(now clock.Instant, frame media.Frame) error) error {
	var err error
	latestCapture := now - encoder.config.EncodeDelay
	for _, kind := range encoder.kinds {
		if latestCapture-encoder.getCaptureTime(kind) > maxBacklog {
			encoder.restartStream(kind, latestCapture)
		}
		for captureTime := encoder.getCaptureTime(kind); captureTime <= latestCapture; captureTime = encoder.getCaptureTime(kind) {
			if kind == media.Audio && !encoder.IsAlwaysTalking && encoder.config.IsTalking != nil && !encoder.config.IsTalking(captureTime) {
				encoder.streams[kind].nextIndex++
				continue
			}
			frame := encoder.encodeFrame(kind, captureTime)
			stream := &encoder.streams[kind]
			if stream.isStill = kind == media.MainVideo && !frame.IsKey && (encoder.IsStill || stream.isStill); stream.isStill {
				continue
			}
			frame.CaptureTime = localNow.Add(captureTime - now)
			err = errors.Join(err, publish(localNow, frame))
		}
	}
	return err
}

func (encoder *Encoder) encodeFrame(kind media.Kind, captureTime time.Duration) media.Frame {
	stream := &encoder.streams[kind]
	isAnswer := stream.isKeyRequested && captureTime >= stream.nextAnswerTime
	if isAnswer {
		stream.isKeyRequested, stream.nextAnswerTime = false, captureTime+minRequestInterval
	}
	descriptor := Descriptor{Index: stream.nextIndex, Speaker: encoder.config.Speaker, Kind: kind, IsKey: stream.needsKeyFrame}
	if !descriptor.IsKey && (isAnswer || stream.nextIndex >= stream.nextKeyIndex) {
		descriptor.IsKey = true
		stream.nextKeyIndex = stream.nextIndex + encoder.source.formats[kind].groupLength
	}
	stream.nextIndex++
	stream.needsKeyFrame = kind == media.Audio
	// AppendPayload writes whole 8-byte words.
	buffer := make([]byte, 0, encoder.source.GetPayloadBytes(descriptor)+8)
	frame := media.Frame{Kind: kind, Codec: media.Synthetic, IsKey: descriptor.IsKey, Payload: encoder.source.AppendPayload(buffer, descriptor)}
	if kind == media.Audio {
		frame.Level = loudestLevel + uint8(encoder.source.hashFrame(descriptor)%levelRange)
	}
	return frame
}
