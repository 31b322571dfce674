package checker

import (
	"bytes"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/speaker/synthetic"
)

const (
	// frameCacheLength covers the frames of a stream that a shard's attendees play at about one time.
	frameCacheLength = 32
	// arrivalCacheLength covers the audio chunks of a stream from their arrival until they are played.
	arrivalCacheLength = 256
)

// numberedFrame links a frame of the synthetic source to the numbers of its chunks.
type numberedFrame struct {
	Index, FirstCounter uint32
	ChunkCount          uint16
	IsKey               bool
}

// playedFrame is compared with the speaker's log when the summaries have been merged.
type playedFrame struct {
	Frame     numberedFrame
	PlayCount uint32
}

// verifiedFrame holds payloads that equal the regenerated frame.
type verifiedFrame struct {
	playedFrame
	stream      media.StreamID
	captureTime time.Duration
	byteCount   int
	payloads    [][]byte
}

// audioArrival is the arrival of one audio chunk at one attendee.
type audioArrival struct {
	Stream  media.StreamID
	Counter uint32
	Group   groupKey
	Time    time.Duration
}

// arrivingChunk collects the arrivals of one audio chunk until some attendee plays it, which tells its
// capture time.
type arrivingChunk struct {
	stream      media.StreamID
	counter     uint32
	isPlayed    bool
	captureTime time.Duration
	pending     []pendingArrival
}

type pendingArrival struct {
	group groupKey
	time  time.Duration
}

// streamCache lets the attendees of a shard share the work on one speaker's recent frames of a kind.
type streamCache struct {
	frames   [frameCacheLength]verifiedFrame
	arrivals []arrivingChunk
}

func (shard *Shard) getStreamCache(stream media.StreamID) *streamCache {
	cache := &shard.streams[stream.Speaker-1][stream.Kind]
	if *cache == nil {
		*cache = &streamCache{}
		if stream.Kind == media.Audio {
			(*cache).arrivals = make([]arrivingChunk, arrivalCacheLength)
		}
	}
	return *cache
}

// verifyFrame returns nil unless the frame's payloads are exactly the chunks of a synthetic frame of
// its speaker and kind. The result is valid until the next call.
func (shard *Shard) verifyFrame(frame *media.PlayedFrame) *verifiedFrame {
	descriptor, isValid := synthetic.ParseDescriptor(frame.Payloads[0])
	if !isValid || descriptor.Speaker != frame.Stream.Speaker || descriptor.Kind != frame.Stream.Kind || descriptor.IsKey != frame.Header.IsKey {
		return nil
	}
	cache := shard.getStreamCache(frame.Stream)
	entry := &cache.frames[descriptor.Index%frameCacheLength]
	if entry.stream == frame.Stream && entry.Frame.FirstCounter == frame.FirstCounter && arePayloadsEqual(entry.payloads, frame.Payloads) {
		entry.PlayCount++
		return entry
	}
	shard.scratch = shard.meeting.source.AppendPayload(shard.scratch[:0], descriptor)
	size, chunkCount := len(shard.scratch), len(frame.Payloads)
	payloadBytes := (size + chunkCount - 1) / chunkCount
	for index, payload := range frame.Payloads {
		if !bytes.Equal(payload, shard.scratch[min(size, index*payloadBytes):min(size, (index+1)*payloadBytes)]) {
			return nil
		}
	}
	entry.flushFrame(shard.summary)
	clear(entry.payloads) // Elements past the new length would keep an old key frame alive.
	*entry = verifiedFrame{
		playedFrame: playedFrame{numberedFrame{descriptor.Index, frame.FirstCounter, uint16(chunkCount), descriptor.IsKey}, 1},
		stream:      frame.Stream, captureTime: shard.meeting.getCaptureTime(descriptor.Speaker, descriptor.Kind, descriptor.Index),
		byteCount: size, payloads: append(entry.payloads[:0], frame.Payloads...),
	}
	if descriptor.Kind == media.Audio {
		shard.resolveArrivals(cache.getArrivingChunk(shard.summary, frame.Stream, frame.FirstCounter), entry.captureTime)
	}
	return entry
}

// arePayloadsEqual does not read slices that share their memory, which is immutable.
func arePayloadsEqual(verified, payloads [][]byte) bool {
	if len(verified) != len(payloads) {
		return false
	}
	for index, payload := range payloads {
		expected := verified[index]
		if len(payload) != len(expected) || len(payload) > 0 && &payload[0] != &expected[0] && !bytes.Equal(payload, expected) {
			return false
		}
	}
	return true
}

func (entry *verifiedFrame) flushFrame(summary *Summary) {
	if entry.PlayCount > 0 {
		summary.Played[entry.stream] = append(summary.Played[entry.stream], entry.playedFrame)
	}
}

func (cache *streamCache) flushCache(shard *Shard) {
	for index := range cache.frames {
		cache.frames[index].flushFrame(shard.summary)
	}
	for index := range cache.arrivals {
		cache.arrivals[index].flushArrivals(shard.summary)
	}
}

func (cache *streamCache) getArrivingChunk(summary *Summary, stream media.StreamID, counter uint32) *arrivingChunk {
	chunk := &cache.arrivals[counter%arrivalCacheLength]
	if chunk.stream != stream || chunk.counter != counter {
		chunk.flushArrivals(summary)
		*chunk = arrivingChunk{stream: stream, counter: counter, pending: chunk.pending[:0]}
	}
	return chunk
}

func (chunk *arrivingChunk) flushArrivals(summary *Summary) {
	for _, arrival := range chunk.pending {
		summary.Arrivals = append(summary.Arrivals, audioArrival{chunk.stream, chunk.counter, arrival.group, arrival.time})
	}
}

func (shard *Shard) addArrival(now time.Duration, key groupKey, stream media.StreamID, counter uint32) {
	chunk := shard.getStreamCache(stream).getArrivingChunk(shard.summary, stream, counter)
	if chunk.pending = append(chunk.pending, pendingArrival{key, now}); chunk.isPlayed {
		shard.resolveArrivals(chunk, chunk.captureTime)
	}
}

func (shard *Shard) resolveArrivals(chunk *arrivingChunk, captureTime time.Duration) {
	if shard.meeting.measured.containsTime(captureTime) {
		for _, arrival := range chunk.pending {
			shard.getLanguageGroup(Host{Region: arrival.group.Region, Class: arrival.group.Class}, arrival.group.Language).Histograms[audioArrivalDelay].addSample(arrival.time - captureTime)
		}
	}
	chunk.isPlayed, chunk.captureTime, chunk.pending = true, captureTime, chunk.pending[:0]
}
