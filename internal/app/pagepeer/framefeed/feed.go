// Package framefeed turns an attendee's playout into the input of a page's decoders: one decodable sequence per video
// channel, and audio with the count of the frames lost before it.
package framefeed

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// keepAliveInterval is the least time between the empty frames that stand for skipped repetitions.
	keepAliveInterval = 500 * time.Millisecond
	// AudioLead exceeds the lead that audio_batch.js keeps by three frames, which the page then decodes with a fourth.
	AudioLead = 180 * time.Millisecond
	// interpreterChannel marks the audio under which a page lowers the speakers'.
	interpreterChannel media.ChannelSet = 1
)

// Frame is the input of one call of a decoder.
type Frame struct {
	Stream media.StreamID
	// Channel has one member for video. For audio it is empty or interpreterChannel.
	Channel     media.ChannelSet
	Header      media.Header
	CaptureTime clock.Instant
	// PlayoutDelay is the time from CaptureTime until the frame is due.
	PlayoutDelay time.Duration
	// IsHidden is true for a frame that only restores a decoder's state.
	IsHidden bool
	// IsJump is true for a frame without media, which tells the page to drop what it has not played.
	IsJump bool
	// Rate is the speed at which the frame plays. It is 1 for a live one.
	Rate float64
	// SkippedChunkCount is the number of audio chunks lost just before this one.
	SkippedChunkCount int
	// Data is empty in a frame that only shows that a still picture is current.
	Data []byte
}

type channelState struct {
	stream        media.StreamID
	nextCounter   uint32
	keepAliveTime clock.Instant
	// captureTime is that of the last decoded frame.
	captureTime clock.Instant
	filter      media.DecodeFilter[Frame]
	// isInterleaved is true if the last decoded frame was, and so is newer than the key frame that follows.
	isInterleaved bool
}

// Feed implements playout.BufferingPlayer and rewind.Player.
type Feed struct {
	// HandleFrame receives the frames in decoding order. It must not modify Frame.Data.
	HandleFrame func(frame Frame)
	// IsReducedQuality is the last value of SetReducedQuality.
	IsReducedQuality bool

	channels [media.ChannelCount]channelState
	// lostAudioCount is the number of lost audio frames that TakeLoss has not returned yet.
	lostAudioCount int
	isPictureLost  bool
}

// PlayFrame implements media.Player. It drops synthetic media, which no decoder accepts.
func (feed *Feed) PlayFrame(_ clock.Instant, played *media.PlayedFrame) {
	if played.Header.Codec == media.Synthetic {
		return
	}
	frame := Frame{Stream: played.Stream, Header: played.Header, CaptureTime: played.CaptureTime, PlayoutDelay: played.PlayoutDelay, Data: slices.Concat(played.Payloads...)}
	frame.Rate = max(played.RewindRate, 1)
	if played.Stream.Kind == media.Audio {
		if frame.SkippedChunkCount = played.Skip.GetChunkCount(); played.Header.Language != media.OriginalLanguage {
			frame.Channel = interpreterChannel
		}
		feed.HandleFrame(frame)
		return
	}
	for index := range feed.channels {
		frame.Channel = 1 << index
		if played.Channels&frame.Channel == 0 {
			continue
		}
		state := &feed.channels[index]
		isContinuation := state.stream == played.Stream && state.nextCounter == played.FirstCounter
		state.stream, state.nextCounter = played.Stream, played.FirstCounter+uint32(len(played.Payloads))
		decodable := state.filter.AddFrame(frame, frame.Header, len(frame.Data), isContinuation)
		if len(decodable) == 0 && state.filter.IsCurrent() && frame.CaptureTime.Sub(state.keepAliveTime) >= keepAliveInterval {
			state.keepAliveTime = frame.CaptureTime
			feed.HandleFrame(Frame{Stream: frame.Stream, Channel: frame.Channel, CaptureTime: frame.CaptureTime, PlayoutDelay: frame.PlayoutDelay})
		}
		if len(decodable) > 0 && decodable[0].Header.IsPartial {
			decodable = []Frame{joinParts(decodable)}
		}
		for position, next := range decodable {
			next.IsHidden = position < len(decodable)-1 || state.isInterleaved && next.Header.IsKey && !played.Header.IsKey
			next.IsHidden, state.captureTime = next.IsHidden || feed.isPictureOutdated(&next), next.CaptureTime
			state.isInterleaved = next.Header.IsInterleaved
			feed.HandleFrame(next)
		}
	}
}

// HandleJump implements rewind.Player. Video resumes at a key frame, and losses of the previous position no longer count.
func (feed *Feed) HandleJump(now clock.Instant) {
	feed.channels, feed.lostAudioCount = [media.ChannelCount]channelState{}, 0
	feed.HandleFrame(Frame{IsJump: true, CaptureTime: now})
}

// isPictureOutdated reports whether another quality has shown a later picture than frame. That happens at a change of
// quality if the new one's key frame is late.
func (feed *Feed) isPictureOutdated(frame *Frame) bool {
	for index := range feed.channels {
		channel, other := media.ChannelSet(1)<<index, &feed.channels[index]
		if channel != frame.Channel && (channel|frame.Channel)&^media.PictureChannels == 0 && other.captureTime > frame.CaptureTime {
			return true
		}
	}
	return false
}

// joinParts returns the whole picture at the time of its last part.
func joinParts(parts []Frame) Frame {
	joined := parts[len(parts)-1]
	joined.Header.IsKey, joined.Data = parts[0].Header.IsKey, nil
	for _, part := range parts {
		joined.Data = append(joined.Data, part.Data...)
	}
	return joined
}

// GetAudioLead implements playout.BufferingPlayer.
func (feed *Feed) GetAudioLead() time.Duration { return AudioLead }

// ReportLoss notes how many audio frames the page has not rendered since its last report, and whether it is unable to
// show the active speaker's picture.
func (feed *Feed) ReportLoss(lostAudioCount int, isPictureLost bool) {
	feed.lostAudioCount, feed.isPictureLost = feed.lostAudioCount+lostAudioCount, isPictureLost
}

// TakeLoss implements playout.BufferingPlayer.
func (feed *Feed) TakeLoss(kind media.Kind) bool {
	if kind != media.Audio {
		return feed.isPictureLost
	}
	if feed.lostAudioCount == 0 {
		return false
	}
	feed.lostAudioCount--
	return true
}

// NoteAudioArrival implements media.Player.
func (feed *Feed) NoteAudioArrival(clock.Instant, media.StreamID, uint32) {}

// SetReducedQuality implements media.Player.
func (feed *Feed) SetReducedQuality(_ clock.Instant, isReduced bool) {
	feed.IsReducedQuality = isReduced
}
