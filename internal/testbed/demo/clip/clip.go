// Package clip holds four short looping clips of moving pictures and sound, for speakers without a
// camera. generate.sh produces them.
package clip

//go:generate ./generate.sh

import (
	"bytes"
	"cmp"
	"context"
	"embed"
	"fmt"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// Count is the number of clips.
	Count = 4
	// Duration is the length of each clip. Its video has a key frame every second.
	Duration = 4 * time.Second

	videoInterval = 40 * time.Millisecond
	audioInterval = 20 * time.Millisecond
	// audioPacketBytes is 20 ms at a constant 24 kbit/s.
	audioPacketBytes = 60
	// audioLevel is the clips' mean level in -dBov.
	audioLevel = 24
)

var (
	//go:embed data
	files embed.FS

	accessUnitDelimiter = []byte{0, 0, 0, 1, 9}
	// sequenceParameterSet starts every key frame.
	sequenceParameterSet = []byte{0, 0, 0, 1, 0x67}
)

// Frame is a frame and its time from the start of the clip. Its CaptureTime is not set.
type Frame struct {
	media.Frame
	Offset time.Duration
}

// LoadFrames returns the audio, main and thumbnail frames of the clip at index, ordered by Offset.
// index is 0 to Count-1.
func LoadFrames(index int) []Frame {
	var frames []Frame
	offset := time.Duration(0)
	// The encoder's delay adds a packet at the end.
	audio := readFile(fmt.Sprintf("data/%d.opus", index))[:Duration/audioInterval*audioPacketBytes]
	for payload := range slices.Chunk(audio, audioPacketBytes) {
		frames = append(frames, Frame{media.Frame{Kind: media.Audio, Codec: media.Opus, IsKey: true, Level: audioLevel, Payload: payload}, offset})
		offset += audioInterval
	}
	for _, kind := range []media.Kind{media.MainVideo, media.ThumbnailVideo} {
		for frameIndex, unit := range bytes.Split(readFile(fmt.Sprintf("data/%d-%v.h264", index, kind)), accessUnitDelimiter)[1:] {
			payload := unit[1:] // The delimiter's one byte of content.
			frame := media.Frame{Kind: kind, Codec: media.H264, IsKey: bytes.HasPrefix(payload, sequenceParameterSet), Payload: payload}
			frames = append(frames, Frame{frame, time.Duration(frameIndex) * videoInterval})
		}
	}
	slices.SortStableFunc(frames, func(left, right Frame) int { return cmp.Compare(left.Offset, right.Offset) })
	return frames
}

func readFile(name string) []byte {
	data, err := files.ReadFile(name)
	if err != nil {
		panic(fmt.Sprintf("clip index is outside 0 to %d: %v", Count-1, err))
	}
	return data
}

// Play passes the frames of the clip at index to publish in real time, in a loop, until ctx ends.
func Play(ctx context.Context, index int, readClock func() clock.Instant, publish func(frame media.Frame)) {
	PlayFrames(ctx, LoadFrames(index), readClock, publish)
}

// PlayFrames is Play for frames that are ordered by an Offset below Duration.
func PlayFrames(ctx context.Context, frames []Frame, readClock func() clock.Instant, publish func(frame media.Frame)) {
	// Frames that a stalled process has missed by more than this are dropped up to the next key frame.
	const maxLag = 200 * time.Millisecond
	var isDecodable [media.KindCount]bool
	for loopStart := readClock(); ; loopStart = loopStart.Add(Duration) {
		for _, frame := range frames {
			frame.CaptureTime = loopStart.Add(frame.Offset)
			time.Sleep(frame.CaptureTime.Sub(readClock()))
			if ctx.Err() != nil {
				return
			}
			isDecodable[frame.Kind] = (isDecodable[frame.Kind] || frame.IsKey) && readClock().Sub(frame.CaptureTime) <= maxLag
			if isDecodable[frame.Kind] {
				publish(frame.Frame)
			}
		}
	}
}

// PlayAudioDuration is Play that also returns once publish has accepted duration of audio.
func PlayAudioDuration(ctx context.Context, index int, duration time.Duration, readClock func() clock.Instant, publish func(frame media.Frame) error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	Play(ctx, index, readClock, func(frame media.Frame) {
		if publish(frame) == nil && frame.Kind == media.Audio {
			if duration -= audioInterval; duration <= 0 {
				cancel()
			}
		}
	})
}
