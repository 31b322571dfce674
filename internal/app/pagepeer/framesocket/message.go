package framesocket

import (
	"encoding/binary"
	"math"
	"math/bits"
	"time"

	"example.com/meshrelay/internal/app/pagepeer/framefeed"
	"example.com/meshrelay/internal/base/clock"
)

// frameHeader precedes a frame's data in a message, big-endian and without padding. The page and the agent come from
// one build, so it has no version.
type frameHeader struct {
	// ChannelNumber is 0 for a speaker's audio, and otherwise 1 plus the index of the bit in framefeed.Frame.Channel.
	Kind, ChannelNumber uint8
	IsKey, IsHidden     bool
	Speaker             uint16
	SkippedChunkCount   uint16
	// CaptureUnixMilliseconds is on the wall clock, which is the only clock that a page and its agent share. The page
	// converts it on arrival, so a step of that clock affects only the frames in transit.
	CaptureUnixMilliseconds  float64
	PlayoutDelayMilliseconds float64
	Rate                     float32
	IsJump                   bool
}

func encodeFrame(frame framefeed.Frame, readClock func() clock.Instant) []byte {
	// In this order, a preemption between the two readings makes the frame older, so it cannot play late.
	captureTime := time.Now().Add(frame.CaptureTime.Sub(readClock()))
	header, _ := binary.Append(nil, binary.BigEndian, frameHeader{ // A struct of fixed size always encodes.
		Kind: uint8(frame.Stream.Kind), ChannelNumber: uint8(bits.Len16(uint16(frame.Channel))), IsKey: frame.Header.IsKey, IsHidden: frame.IsHidden,
		Speaker: uint16(frame.Stream.Speaker), SkippedChunkCount: uint16(min(frame.SkippedChunkCount, math.MaxUint16)),
		CaptureUnixMilliseconds: float64(captureTime.UnixMicro()) / 1000, PlayoutDelayMilliseconds: 1000 * frame.PlayoutDelay.Seconds(),
		Rate: float32(frame.Rate), IsJump: frame.IsJump,
	})
	return append(header, frame.Data...)
}
