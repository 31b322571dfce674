package media

import "time"

// KeepAliveInterval is the longest pause of a still picture's stream. Pages hide a picture after 4 s.
const KeepAliveInterval = 2500 * time.Millisecond

// Repeat tells whether a video frame is a copy of an earlier one. An encoder that sends no key frame on
// request cannot give a joiner a picture, so the gateway repeats the frames since the last key frame. That
// leaves a decoder in the same state, and only the last of these frames shows the current picture.
type Repeat uint8

const (
	// Original is a frame that is published for the first time.
	Original Repeat = iota
	// RepeatPart is a repeated frame other than the last. Without a repeated key frame before it, it only
	// shows that the stream is alive. An Original may follow it, which abandons the repetition.
	RepeatPart
	// RepeatEnd is the last frame of a repetition.
	RepeatEnd
)

// MaxRepeatFrameCount and MaxRepeatBytes bound the frames and the payload of one repetition.
const (
	MaxRepeatFrameCount = 600
	MaxRepeatBytes      = 2 << 20
)

// DecodeFilter selects the frames that one video decoder receives: those that it can decode, and a
// repetition only if it is complete and the decoder lacks the current picture. The zero value is ready for use.
type DecodeFilter[T any] struct {
	// isCurrent is true while the decoder has every original frame since a key frame.
	isCurrent bool
	// hasEarlierPicture is true while pending holds parts of a key frame before which the decoder was current.
	hasEarlierPicture bool
	// pending holds the repetition or, while isCurrent, the partial frames that are being collected, and pendingBytes the size of its payloads.
	pending      []T
	pendingBytes int
}

// AddFrame returns the frames to decode now, in order. Of several, only the last should be shown, or if the first
// has Header.IsPartial, their payloads together are one picture.
// isContinuation tells whether frame directly follows the previous call's frame in the same stream.
func (filter *DecodeFilter[T]) AddFrame(frame T, header Header, payloadBytes int, isContinuation bool) []T {
	if !isContinuation {
		*filter = DecodeFilter[T]{}
	}
	switch {
	case header.IsInterleaved && filter.hasEarlierPicture:
		return []T{frame}
	case header.IsInterleaved:
		return nil
	case header.Repeat == Original:
		return filter.addOriginal(frame, header, payloadBytes)
	case filter.isCurrent:
		return nil
	case header.IsKey:
		*filter = DecodeFilter[T]{}
	case len(filter.pending) == 0:
		return nil
	}
	filter.pending, filter.pendingBytes = append(filter.pending, frame), filter.pendingBytes+payloadBytes
	frames := filter.pending
	switch {
	case len(frames) > MaxRepeatFrameCount || filter.pendingBytes > MaxRepeatBytes:
		*filter = DecodeFilter[T]{}
	case header.Repeat == RepeatEnd:
		*filter = DecodeFilter[T]{isCurrent: true}
		return frames
	}
	return nil
}

func (filter *DecodeFilter[T]) addOriginal(frame T, header Header, payloadBytes int) []T {
	if header.IsKey || !filter.isCurrent || filter.pendingBytes > MaxRepeatBytes || len(filter.pending) > MaxRepeatFrameCount {
		*filter = DecodeFilter[T]{isCurrent: header.IsKey, hasEarlierPicture: header.IsKey && filter.isCurrent && len(filter.pending) == 0}
	}
	if !filter.isCurrent {
		return nil
	}
	if filter.pending, filter.pendingBytes = append(filter.pending, frame), filter.pendingBytes+payloadBytes; header.IsPartial {
		return nil
	}
	parts := filter.pending
	*filter = DecodeFilter[T]{isCurrent: true}
	return parts
}

// IsCurrent reports whether the decoder has the stream's current picture.
func (filter *DecodeFilter[T]) IsCurrent() bool { return filter.isCurrent }
