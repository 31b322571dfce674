package rtpoutput

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/pion/rtp/codecs"

	"github.com/pion/rtp"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	videoTicksPerSecond = 90_000
	// keepAliveInterval is the least time between the padding packets that stand for skipped repetitions.
	keepAliveInterval = 500 * time.Millisecond
)

type videoTrack struct {
	track
	filter media.DecodeFilter[*Frame]
	// keepAliveTime is the capture time of the frame for which a packet was last sent.
	keepAliveTime clock.Instant
	// needsKeyFrame is true from RequestKeyFrame until a key frame is sent.
	needsKeyFrame atomic.Bool
	backlog       videoBacklog
}

// VideoWriter sends the active speaker's picture on track 0 and thumbnail i on track i+1. A track
// starts, changes its source and resumes after a gap only at a key frame. A repetition of a still picture
// goes only to a track that lacks the picture. The others get padding, which shows that the source is alive.
type VideoWriter struct {
	// SpendBudget pays for repetitions, which then leave only in SendBacklog. If it is nil, WriteFrame sends them.
	SpendBudget SpendFunc

	tracks []videoTrack
	send   SendFunc
}

// NewVideoWriter returns a writer for trackCount tracks.
func NewVideoWriter(trackCount int, send SendFunc) *VideoWriter {
	return &VideoWriter{tracks: make([]videoTrack, trackCount), send: send}
}

// RequestKeyFrame notes that the decoder of the track at trackIndex has lost its picture, so that it gets
// the next repetition. It is safe for concurrent use.
func (writer *VideoWriter) RequestKeyFrame(trackIndex int) {
	writer.tracks[trackIndex].needsKeyFrame.Store(true)
}

// WriteFrame sends frame on every track that shows it, and may retain it. Frames other than H.264 are ignored.
func (writer *VideoWriter) WriteFrame(frame *Frame) {
	if frame.Header.Codec != media.H264 {
		return
	}
	payloadBytes := 0
	for _, payload := range frame.Payloads {
		payloadBytes += len(payload)
	}
	for index := range writer.tracks {
		track := &writer.tracks[index]
		preferred, allowed := getChannels(index, frame.IsReduced)
		canStart := frame.Header.IsKey && frame.Channels&preferred != 0
		canContinue := track.isContinuation(frame) && frame.Channels&allowed != 0
		if !canStart && !canContinue {
			continue
		}
		if frame.Header.IsKey && track.needsKeyFrame.Swap(false) {
			canContinue = false
		}
		track.stream, track.nextCounter = frame.Stream, frame.FirstCounter+uint32(len(frame.Payloads))
		if decodable := track.filter.AddFrame(frame, frame.Header, payloadBytes, canContinue); len(decodable) > 0 {
			writer.sendFrames(index, joinParts(decodable))
		} else if track.filter.IsCurrent() && len(track.backlog.packets) == 0 && frame.CaptureTime.Sub(track.keepAliveTime) >= keepAliveInterval {
			track.keepAliveTime = frame.CaptureTime
			writer.send(index, track.buildPadding(1))
		}
	}
}

func (track *videoTrack) buildPadding(byteCount uint8) *rtp.Packet {
	packet := track.buildPacket(nil, false)
	packet.Padding, packet.Header.PaddingSize = true, byteCount
	return packet
}

// BuildPadding returns the next packet of track 0, which the caller must send. It returns nil while a repetition waits there.
func (writer *VideoWriter) BuildPadding(byteCount uint8) *rtp.Packet {
	if track := &writer.tracks[0]; len(track.backlog.packets) == 0 {
		return track.buildPadding(byteCount)
	}
	return nil
}

// joinParts replaces the parts of a picture by one frame at the time of the last.
func joinParts(frames []*Frame) []*Frame {
	if !frames[0].Header.IsPartial {
		return frames
	}
	joined := *frames[len(frames)-1]
	joined.Header.IsKey, joined.Payloads = frames[0].Header.IsKey, nil
	for _, part := range frames {
		joined.Payloads = append(joined.Payloads, part.Payloads...)
	}
	return []*Frame{&joined}
}

// sendFrames gives the frames of a repetition consecutive timestamps, so that a player shows only the last.
func (writer *VideoWriter) sendFrames(trackIndex int, frames []*Frame) {
	track, last := &writer.tracks[trackIndex], frames[len(frames)-1]
	elapsedTicks := max(track.getElapsedTicks(last, videoTicksPerSecond)-int64(len(frames)-1), 1)
	track.keepAliveTime = last.CaptureTime
	if frames[0].Header.IsKey {
		track.needsKeyFrame.Store(false)
		track.discardBacklog()
	} else if len(track.backlog.packets) > maxBacklogPacketCount {
		track.filter = media.DecodeFilter[*Frame]{}
		return
	}
	isDeferred := len(track.backlog.packets) > 0 || (writer.SpendBudget != nil && last.Header.Repeat != media.Original)
	for _, frame := range frames {
		// Without aggregation, the payloader sends every parameter set and keeps no state.
		payloads := (&codecs.H264Payloader{DisableStapA: true}).Payload(MaxPayloadBytes, bytes.Join(frame.Payloads, nil))
		track.startFrame(frame, elapsedTicks)
		elapsedTicks = 1
		for payloadIndex, payload := range payloads {
			if packet := track.buildPacket(payload, payloadIndex == len(payloads)-1); isDeferred {
				track.backlog.packets, track.backlog.channels = append(track.backlog.packets, packet), last.Channels
			} else {
				writer.send(trackIndex, packet)
			}
		}
	}
}

// getChannels returns the channel that a track switches to, and those that it may stay on until then.
func getChannels(trackIndex int, isReduced bool) (preferred, allowed media.ChannelSet) {
	switch {
	case trackIndex > 0:
		channel := media.GetThumbnailChannel(trackIndex - 1)
		return channel, channel
	case isReduced:
		return media.ReducedChannels, media.PictureChannels
	default:
		return media.MainChannel, media.PictureChannels
	}
}
