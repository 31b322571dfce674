package history

import (
	"maps"
	"math"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
)

const timestampsPerSecond = uint32(time.Second / media.TimestampUnit)

// counterIndex has the lowest counter by stream and by second of the timestamps. It dates the absent chunks between those.
type counterIndex map[media.StreamID]map[uint32]uint32

func (index *counterIndex) addChunk(chunk media.Chunk, header media.Header) {
	if header.Repeat != media.Original || header.IsInterleaved { // Its content is out of the order of the counters.
		return
	}
	if *index == nil {
		*index = counterIndex{}
	}
	counters, second := (*index)[chunk.Stream], header.GetSourceTimestamp()/timestampsPerSecond
	if counters == nil {
		counters = map[uint32]uint32{}
		(*index)[chunk.Stream] = counters
	}
	if counter, isPresent := counters[second]; !isPresent || chunk.Counter < counter {
		counters[second] = chunk.Counter
	}
}

// findOffAirChunks returns the chunks of source that the control log has off air, given that all precede the timestamp end. Those are the
// chunks from each counter of index up to the next or without end, if all that time is off air.
func (rule *Rule) findOffAirChunks(source Source, index counterIndex, end uint32) (chunks ranges.Set) {
	if rule.startsAfterEnd(source) {
		return source.getTimestampsFrom(0) // As counters, these are all its chunks.
	}
	applied := rule.ApplyToSource(source)
	for kind := range media.Kind(media.RecordedKindCount) {
		stream := source.getStream(kind)
		counters, endCounter, endTimestamp := index[stream], uint32(math.MaxUint32), end
		for _, second := range slices.Backward(slices.Sorted(maps.Keys(counters))) {
			first := second * timestampsPerSecond
			if applied.isOffAir(kind, first, endTimestamp) {
				chunks.AddRange(ranges.Range{Stream: stream, First: counters[second], End: endCounter})
			}
			endCounter, endTimestamp = counters[second], first+min(timestampsPerSecond, math.MaxUint32-first)
		}
	}
	return chunks
}

// isOffAir reports whether kind is off air at the timestamp first, and from there up to end, wherever the commands lie.
func (applied *SourceRule) isOffAir(kind media.Kind, first, end uint32) bool {
	first = min(first, math.MaxUint32-1)
	return len(ranges.Set{{Stream: applied.source.getStream(kind), First: first, End: max(end, first+1)}}.GetDifference(applied.offAir)) == 0
}

// startsAfterEnd reports whether the meeting had ended at the timestamp 0 of source, wherever that command lies within its error bound.
func (rule *Rule) startsAfterEnd(source Source) bool {
	return slices.ContainsFunc(rule.entries, func(entry control.Entry) bool {
		return entry.Kind == control.EndMeeting && !entry.IsVersion1 && rule.placeEntry(&entry, source).latest < 0
	})
}
