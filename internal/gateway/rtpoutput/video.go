package rtpoutput

import (
	"bytes"

	"github.com/pion/rtp/codecs"

	"example.com/meshrelay/internal/media"
)

const videoTicksPerSecond = 90_000

// VideoWriter sends the active speaker's picture on track 0 and thumbnail i on track i+1. A track
// starts, changes its source and resumes after a gap only at a key frame.
type VideoWriter struct {
	tracks []track
	send   SendFunc
}

// NewVideoWriter returns a writer for trackCount tracks.
func NewVideoWriter(trackCount int, send SendFunc) *VideoWriter {
	return &VideoWriter{tracks: make([]track, trackCount), send: send}
}

// WriteFrame sends frame on every track that shows it. Frames other than H.264 are ignored.
func (writer *VideoWriter) WriteFrame(frame *Frame) {
	if frame.Header.Codec != media.H264 {
		return
	}
	var payloads [][]byte
	for index := range writer.tracks {
		track := &writer.tracks[index]
		preferred, allowed := getChannels(index, frame.IsReduced)
		canStart := frame.Header.IsKey && frame.Channels&preferred != 0
		canContinue := track.isContinuation(frame) && frame.Channels&allowed != 0
		if !canStart && !canContinue {
			continue
		}
		if payloads == nil {
			// Without aggregation, the payloader sends every parameter set and keeps no state.
			payloads = (&codecs.H264Payloader{DisableStapA: true}).Payload(MaxPayloadBytes, bytes.Join(frame.Payloads, nil))
		}
		track.startFrame(frame, max(track.getElapsedTicks(frame, videoTicksPerSecond), 1))
		for payloadIndex, payload := range payloads {
			writer.send(index, track.buildPacket(payload, payloadIndex == len(payloads)-1))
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
		return media.FallbackChannel, media.MainChannel | media.FallbackChannel
	default:
		return media.MainChannel, media.MainChannel | media.FallbackChannel
	}
}
