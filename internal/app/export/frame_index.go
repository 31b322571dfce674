package export

import (
	"cmp"
	"hash/crc32"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"example.com/meshrelay/internal/app/export/matroska"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/ranges"
)

// Frame describes a complete frame in 32 bytes, since an hour of 12 speakers has four million.
type Frame struct {
	FirstCounter uint32
	// Timestamp is the frame's media.Header.Timestamp.
	Timestamp uint32
	// sourceTimestamp is that of the oldest content of a repeated or delayed frame, and otherwise Timestamp.
	sourceTimestamp uint32
	// sourceSpan is media.Header.SourceSpan.
	sourceSpan uint32
	// milliseconds is the programme time.
	milliseconds uint32
	ChunkCount   uint16
	// beforeOriginMilliseconds is how long before the timestamp 0 its oldest content can have been captured.
	beforeOriginMilliseconds uint16
	// durationMilliseconds is 0 for video.
	durationMilliseconds, level                   uint8
	IsKey, isPresenting, isPartial, isInterleaved bool
	mark                                          media.Mark
	repeat                                        media.Repeat
}

// GetTime returns the frame's time in every file.
func (frame Frame) GetTime() time.Duration {
	return time.Duration(frame.milliseconds) * time.Millisecond
}

// getContentTimestamp returns the timestamp of the frame's newest content. A delayed frame has none after its sourceTimestamp.
func (frame Frame) getContentTimestamp() uint32 {
	if frame.repeat == media.Original {
		return frame.sourceTimestamp
	}
	return max(frame.Timestamp, frame.sourceTimestamp)
}

func (frame Frame) getDuration() time.Duration {
	return time.Duration(frame.durationMilliseconds) * time.Millisecond
}

func (frame Frame) getEndCounter() uint32 { return frame.FirstCounter + uint32(frame.ChunkCount) }

// indexedStream has one stream's frames: first all that were read, and in the end those on air, in order of counters.
type indexedStream struct {
	id       media.StreamID
	frames   []Frame
	counters ranges.Set
	// checksums has, by counter, that of the first chunk's payload of each frame below maxHeldCounter.
	checksums map[uint32]uint32
}

// findFrame returns the index of the first frame at or after programmeTime.
func (stream *indexedStream) findFrame(programmeTime time.Duration) int {
	return sort.Search(len(stream.frames), func(index int) bool { return stream.frames[index].GetTime() >= programmeTime })
}

// isContinuation reports whether the frame at index directly follows the one before it.
func (stream *indexedStream) isContinuation(index int) bool {
	return index > 0 && stream.frames[index-1].getEndCounter() == stream.frames[index].FirstCounter
}

// addDecodableFrames adds to track the video frames from first up to end that a decoder which starts at first can use.
// It returns the number of frames that are lost to a gap.
func (stream *indexedStream) addDecodableFrames(track *Track, first, end int) (skippedCount int) {
	var filter media.DecodeFilter[int]
	var indices []int
	for index := first; index < end; index++ {
		next := stream.frames[index]
		decodable := filter.AddFrame(index, media.Header{IsKey: next.IsKey, Repeat: next.repeat, IsPartial: next.isPartial, IsInterleaved: next.isInterleaved}, 0, stream.isContinuation(index))
		indices = append(indices, decodable...)
		if len(decodable) == 0 && next.repeat == media.Original && !next.isPartial && (!next.isInterleaved || !filter.IsCurrent()) {
			skippedCount++
		}
	}
	slices.Sort(indices) // A track is read in the order of its counters.
	for _, index := range indices {
		track.addFrame(stream, index)
	}
	return skippedCount
}

// indexedSource is one epoch of one speaker.
type indexedSource struct {
	id     history.Source
	person control.SpeakerState
	// language is from the chunks, so that an interpreter stays out of the programme even if the log lacks the binding.
	language media.Language
	streams  [media.RecordedKindCount]indexedStream
	// start and end are the programme times of the first and the last frame on air.
	start, end time.Duration
}

// findLastMilliseconds returns the programme time of the source's last frame before endMilliseconds, or 0.
func (source *indexedSource) findLastMilliseconds(endMilliseconds uint32) (last uint32) {
	for kind := range source.streams {
		stream := &source.streams[kind]
		if index := stream.findFrame(time.Duration(endMilliseconds) * time.Millisecond); index > 0 {
			last = max(last, stream.frames[index-1].milliseconds)
		}
	}
	return last
}

// frameIndex gathers the headers of chunks that arrive in any order.
type frameIndex map[history.Source]*indexedSource

func (index frameIndex) addChunk(chunk media.Chunk) {
	header, payload, err := media.ParseBody(chunk.Body)
	if err != nil || chunk.Stream.Kind >= media.RecordedKindCount || chunk.Counter > math.MaxUint32-media.MaxFrameChunkCount {
		return
	}
	id := history.GetSource(chunk.Stream)
	if index[id] == nil {
		index[id] = &indexedSource{id: id}
	}
	stream := &index[id].streams[chunk.Stream.Kind]
	stream.id, index[id].language = chunk.Stream, max(index[id].language, header.Language)
	stream.counters.AddCounter(chunk.Stream, chunk.Counter)
	if header.Index != 0 {
		return
	}
	if chunk.Counter < maxHeldCounter {
		if stream.checksums == nil {
			stream.checksums = map[uint32]uint32{}
		}
		stream.checksums[chunk.Counter] = crc32.ChecksumIEEE(payload)
	}
	added := Frame{
		FirstCounter: chunk.Counter, Timestamp: header.Timestamp, ChunkCount: header.Count,
		sourceTimestamp: header.GetSourceTimestamp(), sourceSpan: header.SourceSpan, isInterleaved: header.IsInterleaved,
		level: header.Level, IsKey: header.IsKey, mark: header.Mark, repeat: header.Repeat, isPresenting: header.IsPresenting, isPartial: header.IsPartial,
	}
	added.addTimeBeforeOrigin(header.SourceAge - min(header.SourceAge, header.GetLiveTimestamp()))
	if chunk.Stream.Kind == media.Audio {
		duration := silenceDuration
		if header.Codec == media.Opus {
			duration = matroska.GetOpusDuration(payload)
		}
		added.durationMilliseconds = uint8((duration + time.Millisecond - 1).Milliseconds())
	}
	stream.frames = append(stream.frames, added)
}

// getSources returns the sources by speaker and epoch, with their complete frames in order of counters.
func (index frameIndex) getSources() []*indexedSource {
	sources := slices.SortedFunc(maps.Values(index), func(left, right *indexedSource) int {
		return cmp.Or(cmp.Compare(left.id.Speaker, right.id.Speaker), cmp.Compare(left.id.Epoch, right.id.Epoch))
	})
	for _, source := range sources {
		for kind := range source.streams {
			stream := &source.streams[kind]
			stream.frames = slices.DeleteFunc(stream.frames, func(candidate Frame) bool {
				chunks := ranges.Range{Stream: stream.id, First: candidate.FirstCounter, End: candidate.getEndCounter()}
				for present := range stream.counters.IterateOverlaps(chunks) {
					return present != chunks
				}
				return true
			})
			slices.SortFunc(stream.frames, func(left, right Frame) int { return cmp.Compare(left.FirstCounter, right.FirstCounter) })
		}
	}
	return sources
}

// dateFrames gives each frame its programme time, which never decreases in a stream. It returns the sources that have frames.
func dateFrames(sources []*indexedSource, timeline *history.Timeline) []*indexedSource {
	for _, source := range sources {
		for kind := range source.streams {
			stream := &source.streams[kind]
			var frameTime time.Duration
			for index := range stream.frames {
				frameTime = max(frameTime, timeline.GetProgrammeTime(stream.id, stream.frames[index].Timestamp))
				stream.frames[index].milliseconds = uint32(frameTime.Milliseconds())
			}
		}
	}
	return keepSourcesWithFrames(sources)
}

// keepSourcesWithFrames sets the start and the end of each of sources, and returns those that have frames.
func keepSourcesWithFrames(sources []*indexedSource) []*indexedSource {
	for _, source := range sources {
		source.start, source.end = math.MaxInt64, 0
		for _, stream := range source.streams {
			if count := len(stream.frames); count > 0 {
				source.start, source.end = min(source.start, stream.frames[0].GetTime()), max(source.end, stream.frames[count-1].GetTime())
			}
		}
	}
	return slices.DeleteFunc(sources, func(source *indexedSource) bool { return source.start > source.end })
}
