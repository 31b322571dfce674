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

func (extent *Extent) addOffAirChunk(chunk media.Chunk, header media.Header) {
	if header.Repeat != media.Original || header.IsInterleaved { // Its content is out of the order of the counters.
		return
	}
	if extent.offAirCounters == nil {
		extent.offAirCounters = map[media.StreamID]map[uint32]uint32{}
	}
	counters, second := extent.offAirCounters[chunk.Stream], header.GetSourceTimestamp()/timestampsPerSecond
	if counters == nil {
		counters = map[uint32]uint32{}
		extent.offAirCounters[chunk.Stream] = counters
	}
	if counter, isPresent := counters[second]; !isPresent || chunk.Counter < counter {
		counters[second] = chunk.Counter
	}
}

// FindUnfinishedSources is that of extent, and expects no chunk that the control log has off air. A restore or a damaged spool can lose
// such chunks together with the report that says so.
func (rule *Rule) FindUnfinishedSources(extent *Extent, held ranges.Set, restored RestoredSpeakers) []Source {
	held = slices.Clone(held)
	for _, source := range extent.FindUnfinishedSources(held, restored) {
		if rule.startsAfterEnd(source) {
			held.AddSet(source.getTimestampsFrom(0)) // As counters, these are all its chunks.
			continue
		}
		applied := rule.ApplyToSource(source)
		for kind := range media.Kind(media.RecordedKindCount) {
			held.AddSet(applied.findOffAirChunks(source.getStream(kind), extent.offAirCounters[source.getStream(kind)]))
		}
	}
	return extent.FindUnfinishedSources(held, restored)
}

// startsAfterEnd reports whether the meeting had ended at the timestamp 0 of source, wherever that command lies within its error bound.
func (rule *Rule) startsAfterEnd(source Source) bool {
	return slices.ContainsFunc(rule.entries, func(entry control.Entry) bool {
		return entry.Kind == control.EndMeeting && !entry.IsVersion1 && rule.placeEntry(&entry, source).latest < 0
	})
}

// findOffAirChunks returns the chunks of stream from each of counters, which are by second, up to the next or without end, if all that time is off air.
func (applied *SourceRule) findOffAirChunks(stream media.StreamID, counters map[uint32]uint32) (chunks ranges.Set) {
	endCounter, endTimestamp := uint32(math.MaxUint32), uint32(math.MaxUint32)
	for _, second := range slices.Backward(slices.Sorted(maps.Keys(counters))) {
		first := second * timestampsPerSecond
		if len(ranges.Set{{Stream: stream, First: first, End: endTimestamp}}.GetDifference(applied.offAir)) == 0 && counters[second] < endCounter {
			chunks.AddRange(ranges.Range{Stream: stream, First: counters[second], End: endCounter})
		}
		endCounter, endTimestamp = counters[second], first+min(timestampsPerSecond, math.MaxUint32-first)
	}
	return chunks
}
