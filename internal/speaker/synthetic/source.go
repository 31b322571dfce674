// Package synthetic generates media with the sizes and timing of a real encoder and pseudo-random
// payloads.
//
// Times are durations since an origin that the caller selects. Frame n of a stream is captured at a
// seeded phase plus n frame intervals, and its payload starts with a Descriptor. Anyone who has the
// Source can therefore compute a frame's capture time and regenerate its payload.
package synthetic

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"example.com/meshrelay/internal/protocol/media"
)

const (
	// DescriptorBytes is the length of the Descriptor at the start of every payload.
	DescriptorBytes = 7
	// deltaVariation is the largest relative difference between a delta frame and the mean.
	deltaVariation = 0.3
	keyFlag        = 0x80
)

// VideoProfile describes one video stream.
type VideoProfile struct {
	// Bitrate is the mean payload rate in bit/s when no key frame is requested.
	Bitrate int64
	// FrameRate is in frames per second.
	FrameRate float64
	// KeyFrameInterval is the longest time between two key frames.
	KeyFrameInterval time.Duration
	// KeyFrameRatio is the size of a key frame over the mean size of a delta frame.
	KeyFrameRatio float64
}

// AudioProfile describes the audio stream.
type AudioProfile struct {
	// Bitrate is the payload rate in bit/s while the speaker talks.
	Bitrate       int64
	FrameDuration time.Duration
}

// Profile describes the streams of a speaker. The values of Main, Thumbnail and Audio must be positive.
type Profile struct {
	Main, Thumbnail VideoProfile
	Audio           AudioProfile
	// MiddleBitrate is the rate in bit/s of a middle video that is otherwise like Main, or 0 for none.
	MiddleBitrate int64
}

// GetDefaultProfile returns the media of the reference meeting.
func GetDefaultProfile() Profile {
	return Profile{
		Main:      VideoProfile{Bitrate: 1_200_000, FrameRate: 30, KeyFrameInterval: 2 * time.Second, KeyFrameRatio: 8},
		Thumbnail: VideoProfile{Bitrate: 150_000, FrameRate: 15, KeyFrameInterval: 2 * time.Second, KeyFrameRatio: 6},
		Audio:     AudioProfile{Bitrate: 48_000, FrameDuration: 20 * time.Millisecond},
	}
}

// Descriptor identifies a frame of a Source.
type Descriptor struct {
	// Index counts frame intervals since the origin, whether or not a frame was captured in each.
	Index   uint32
	Speaker media.SpeakerID
	Kind    media.Kind
	// IsKey is false if the frame depends on the frame at Index-1.
	IsKey bool
}

// ParseDescriptor reads the descriptor at the start of a frame's payload.
func ParseDescriptor(payload []byte) (descriptor Descriptor, isValid bool) {
	if len(payload) < DescriptorBytes {
		return Descriptor{}, false
	}
	descriptor = Descriptor{
		Index:   binary.BigEndian.Uint32(payload),
		Speaker: media.SpeakerID(binary.BigEndian.Uint16(payload[4:])),
		Kind:    media.Kind(payload[6] &^ keyFlag),
		IsKey:   payload[6]&keyFlag != 0,
	}
	return descriptor, descriptor.Kind < media.KindCount
}

type streamFormat struct {
	frameInterval time.Duration
	// groupLength is the largest number of frames from one key frame to the next.
	groupLength uint32
	// keyBytes is 0 for a stream that is not published.
	keyBytes, deltaBytes float64
}

// Source defines the frames of every speaker of a meeting. It is immutable.
type Source struct {
	seed    uint64
	formats [media.KindCount]streamFormat
}

// NewSource returns the source for profile and seed.
func NewSource(profile Profile, seed uint64) *Source {
	audioBytes := float64(profile.Audio.Bitrate) / 8 * profile.Audio.FrameDuration.Seconds()
	middle, absent := profile.Main, profile.Main
	middle.Bitrate, absent.Bitrate = profile.MiddleBitrate, 0
	return &Source{seed: seed, formats: [media.KindCount]streamFormat{
		media.Audio:           {frameInterval: profile.Audio.FrameDuration, groupLength: 1, keyBytes: audioBytes},
		media.MainVideo:       newVideoFormat(profile.Main),
		media.ThumbnailVideo:  newVideoFormat(profile.Thumbnail),
		media.MiddleVideo:     newVideoFormat(middle),
		media.ScreenThumbnail: newVideoFormat(absent),
	}}
}

func newVideoFormat(profile VideoProfile) streamFormat {
	frameInterval := time.Duration(float64(time.Second) / profile.FrameRate)
	groupLength := max(1, uint32((profile.KeyFrameInterval+frameInterval/2)/frameInterval))
	groupBytes := float64(profile.Bitrate) / 8 * float64(groupLength) / profile.FrameRate
	deltaBytes := groupBytes / (float64(groupLength-1) + profile.KeyFrameRatio)
	return streamFormat{frameInterval: frameInterval, groupLength: groupLength, keyBytes: deltaBytes * profile.KeyFrameRatio, deltaBytes: deltaBytes}
}

// GetFrameInterval returns the time between two frames of kind.
func (source *Source) GetFrameInterval(kind media.Kind) time.Duration {
	return source.formats[kind].frameInterval
}

// GetGroupLength returns the largest number of frames from one key frame of kind to the next.
func (source *Source) GetGroupLength(kind media.Kind) int {
	return int(source.formats[kind].groupLength)
}

// GetCaptureTime returns when the frame at index is captured. It lies in the index-th frame interval.
func (source *Source) GetCaptureTime(speaker media.SpeakerID, kind media.Kind, index uint32) time.Duration {
	frameInterval := source.formats[kind].frameInterval
	phase := source.hashStream(speaker, kind) % uint64(frameInterval)
	return time.Duration(phase) + time.Duration(index)*frameInterval
}

// GetPayloadBytes returns the length of a frame's payload.
func (source *Source) GetPayloadBytes(descriptor Descriptor) int {
	format := &source.formats[descriptor.Kind]
	size := format.keyBytes
	if !descriptor.IsKey {
		uniform := float64(source.hashFrame(descriptor)>>11) / (1 << 53)
		// The explicit conversion forbids a fused multiply-add, so all platforms round alike.
		size = format.deltaBytes * (1 - deltaVariation + float64(2*deltaVariation*uniform))
	}
	return max(DescriptorBytes, int(float64(size)+0.5))
}

// AppendPayload appends a frame's payload to buffer.
func (source *Source) AppendPayload(buffer []byte, descriptor Descriptor) []byte {
	end := len(buffer) + source.GetPayloadBytes(descriptor)
	flags := byte(descriptor.Kind)
	if descriptor.IsKey {
		flags |= keyFlag
	}
	buffer = binary.BigEndian.AppendUint32(buffer, descriptor.Index)
	buffer = append(binary.BigEndian.AppendUint16(buffer, uint16(descriptor.Speaker)), flags)
	generator := rand.NewPCG(source.hashFrame(descriptor), uint64(flags))
	for len(buffer) < end {
		buffer = binary.LittleEndian.AppendUint64(buffer, generator.Uint64())
	}
	return buffer[:end]
}

func (source *Source) hashStream(speaker media.SpeakerID, kind media.Kind) uint64 {
	return hashPair(source.seed, uint64(speaker)<<8|uint64(kind))
}

func (source *Source) hashFrame(descriptor Descriptor) uint64 {
	return hashPair(source.hashStream(descriptor.Speaker, descriptor.Kind), uint64(descriptor.Index))
}

func hashPair(first, second uint64) uint64 {
	generator := rand.NewPCG(first, second)
	generator.Uint64()
	return generator.Uint64()
}
