package speaker

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
)

// monitor plays the other speakers with no playout delay: audio on arrival, and video as soon as a
// frame is complete and decodable.
type monitor struct {
	player media.Player
	// streams has the latest epoch of each speaker and kind.
	streams []*monitoredStream
	// picture is the stream of the last played video frame, which was captured at pictureTime.
	picture     *monitoredStream
	pictureTime clock.Instant
}

type monitoredStream struct {
	id media.StreamID
	// cache is nil for audio, which is not repaired.
	cache *livechunk.Cache
	// nextCounter follows the last played frame, and is 0 before the first.
	nextCounter uint32
}

// getStream returns nil for a stream of a superseded epoch.
func (monitor *monitor) getStream(id media.StreamID) *monitoredStream {
	index := slices.IndexFunc(monitor.streams, func(stream *monitoredStream) bool {
		return stream.id.Speaker == id.Speaker && stream.id.Kind == id.Kind
	})
	if index >= 0 {
		if known := monitor.streams[index]; known.id.Epoch > id.Epoch {
			return nil
		} else if known.id.Epoch == id.Epoch {
			return known
		}
		monitor.streams = slices.Delete(monitor.streams, index, index+1)
	}
	stream := &monitoredStream{id: id}
	if id.Kind != media.Audio {
		stream.cache = livechunk.NewCache(id)
	}
	monitor.streams = append(monitor.streams, stream)
	return stream
}

func (monitor *monitor) addChunk(now clock.Instant, chunk *livechunk.Chunk) {
	if monitor.player == nil || chunk.IsExpired(now) {
		return
	}
	stream := monitor.getStream(chunk.Stream)
	switch {
	case stream == nil || chunk.Counter < stream.nextCounter:
	case stream.cache == nil:
		monitor.player.NoteAudioArrival(now, chunk.Stream, chunk.Counter)
		monitor.playFrame(now, stream, chunk, 0, [][]byte{slices.Clone(chunk.GetPayload())})
	case stream.cache.AddChunk(now, chunk) != nil:
		if chunk.Header.IsKey && chunk.CaptureTime > monitor.pictureTime {
			monitor.playVideoFrame(now, stream, chunk.GetFrameStart())
		}
		for hasPlayed := true; hasPlayed && monitor.picture == stream; {
			hasPlayed = monitor.playVideoFrame(now, stream, stream.nextCounter)
		}
	}
}

// playVideoFrame plays the frame at firstCounter if it is complete.
func (monitor *monitor) playVideoFrame(now clock.Instant, stream *monitoredStream, firstCounter uint32) bool {
	first := stream.cache.GetChunk(firstCounter)
	if first == nil || first.Header.Index != 0 || stream.cache.GetChunk(firstCounter+uint32(first.Header.Count)-1) == nil {
		return false
	}
	var payloads [][]byte
	for chunk := range stream.cache.GetChunks(firstCounter, firstCounter+uint32(first.Header.Count)) {
		payloads = append(payloads, chunk.GetPayload())
	}
	if len(payloads) < int(first.Header.Count) {
		return false
	}
	monitor.picture, monitor.pictureTime = stream, first.CaptureTime
	monitor.playFrame(now, stream, first, media.MainChannel, payloads)
	return true
}

func (monitor *monitor) playFrame(now clock.Instant, stream *monitoredStream, first *livechunk.Chunk, channels media.ChannelSet, payloads [][]byte) {
	frame := media.PlayedFrame{Stream: stream.id, FirstCounter: first.Counter, Channels: channels, Header: first.Header, CaptureTime: first.CaptureTime, Payloads: payloads}
	if stream.nextCounter != 0 && first.Counter > stream.nextCounter {
		frame.Skip = media.Skip{Stream: stream.id, FirstCounter: stream.nextCounter, EndCounter: first.Counter}
	}
	stream.nextCounter = first.Counter + uint32(len(payloads))
	monitor.player.PlayFrame(now, &frame)
}

func (monitor *monitor) repairGaps(now clock.Instant, roundTrip time.Duration, request func(now clock.Instant, gaps livechunk.Range)) {
	for _, stream := range monitor.streams {
		if stream.cache != nil {
			stream.cache.RepairGaps(now, roundTrip, func(gaps livechunk.Range, _ int) { request(now, gaps) })
		}
	}
}
