package media

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

// MaxThumbnailCount is the number of thumbnail channels.
const MaxThumbnailCount = 6

// ChannelSet is the set of video channels that carry a chunk. It is empty for audio. Peers route by
// channel, so a speaker switch changes what a channel carries and no peer's requests.
type ChannelSet uint16

const (
	// MainChannel carries the active speaker's main video, or a lower layer while that is shed upstream.
	MainChannel ChannelSet = 1 << iota
	// FallbackChannel carries the thumbnail of the active speaker or of their screen, for attendees without main video.
	FallbackChannel
	// MiddleChannel carries the active speaker's MiddleVideo, or without one the stream of FallbackChannel. It is empty in a
	// deployment without a middle layer.
	MiddleChannel
	firstThumbnailChannel
	// ReducedChannels show the active speaker to attendees without MainChannel.
	ReducedChannels = FallbackChannel | MiddleChannel
	// PictureChannels is the union of the channels that show the active speaker.
	PictureChannels = MainChannel | ReducedChannels
	// ThumbnailChannels is the union of the channels that carry the other speakers' thumbnails.
	ThumbnailChannels = (1<<ChannelCount - 1) &^ PictureChannels
	// ChannelCount is the number of channels.
	ChannelCount = 3 + MaxThumbnailCount
)

// GetThumbnailChannel returns the channel of the thumbnail at index, 0 to MaxThumbnailCount-1.
func GetThumbnailChannel(index int) ChannelSet { return firstThumbnailChannel << index }

// PlayedFrame is a complete frame whose chunks have the counters from FirstCounter on.
type PlayedFrame struct {
	Stream       StreamID
	FirstCounter uint32
	// Channels tells where to show the frame. A channel changes its stream only at a key frame.
	Channels ChannelSet
	// Header is the header of the first chunk.
	Header Header
	// CaptureTime is the estimated capture time on the receiver's local clock.
	CaptureTime clock.Instant
	// PlayoutDelay is the time from CaptureTime until the frame is due. It is 0 for a frame that has no schedule.
	PlayoutDelay time.Duration
	// Payloads holds each chunk's payload. The bytes are immutable and may be retained; the outer
	// slice may not.
	Payloads [][]byte
	// Skip is the gap before the frame, or empty. As a part of the frame, it can neither delay it nor be reported without it.
	Skip Skip
	// RewindPosition is the frame's time in the programme, and RewindRate the speed at which it plays. Both are 0 for a live frame.
	// CaptureTime is then shifted, so that the frame is still due after PlayoutDelay.
	RewindPosition time.Duration
	RewindRate     float64
}

// Skip reports that the chunks of Stream from FirstCounter up to, and excluding, EndCounter will not
// be played. Within an epoch, every counter between two played frames is in exactly one Skip, which
// is that of the later frame.
type Skip struct {
	Stream                   StreamID
	FirstCounter, EndCounter uint32
	// StalledCount is the number of those audio chunks that had arrived in time, and expired while this node's timer was overdue.
	StalledCount uint32
}

// GetChunkCount returns the number of skipped chunks.
func (skip Skip) GetChunkCount() int { return int(skip.EndCounter - skip.FirstCounter) }

// Player receives a node's playout, in the machine's serialized context. Its methods never block.
type Player interface {
	// PlayFrame hands over a frame that is due now. It must not retain frame.
	PlayFrame(now clock.Instant, frame *PlayedFrame)
	// NoteAudioArrival reports that an audio chunk has entered the playout buffer.
	NoteAudioArrival(now clock.Instant, stream StreamID, counter uint32)
	// SetReducedQuality reports whether the active speaker's picture is now that of one of ReducedChannels
	// instead of the MainChannel's. The initial value is false.
	SetReducedQuality(now clock.Instant, isReduced bool)
}
