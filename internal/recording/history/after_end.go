package history

import (
	"math"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
)

const timestampsPerSecond = uint32(time.Second / media.TimestampUnit)

// streamSecond names the frames of stream whose content is from the second that starts at the timestamp first.
type streamSecond struct {
	stream media.StreamID
	first  uint32
}

func (extent *Extent) addOffAirChunk(chunk media.Chunk, header media.Header) {
	if extent.offAirCounters == nil {
		extent.offAirCounters = map[streamSecond]uint32{}
	}
	timestamp := min(header.Timestamp, header.GetSourceTimestamp())
	key := streamSecond{stream: chunk.Stream, first: timestamp - timestamp%timestampsPerSecond}
	if counter, isPresent := extent.offAirCounters[key]; !isPresent || chunk.Counter < counter {
		extent.offAirCounters[key] = chunk.Counter
	}
}

// FindChunksAfterEnd returns the counters of each stream from an off-air chunk on that was captured after the meeting's end. Unlike
// Extent.GetChunksAfterEnd, it needs no report of the speaker, which a restore can have lost.
func (rule *Rule) FindChunksAfterEnd(extent *Extent) (chunks ranges.Set) {
	endTimestamps := map[Source]uint32{}
	for second, counter := range extent.offAirCounters {
		source := GetSource(second.stream)
		if _, isPlaced := endTimestamps[source]; !isPlaced {
			endTimestamps[source] = rule.findEndTimestamp(source)
		}
		if second.first > endTimestamps[source] {
			chunks.AddRange(ranges.Range{Stream: second.stream, First: counter, End: math.MaxUint32})
		}
	}
	return chunks
}

// findEndTimestamp returns a timestamp of source at which the meeting had ended, or math.MaxUint32.
func (rule *Rule) findEndTimestamp(source Source) uint32 {
	timestamp := uint32(math.MaxUint32)
	for index := range rule.entries {
		if entry := &rule.entries[index]; entry.Kind == control.EndMeeting {
			timestamp = min(timestamp, toTimestamp(rule.placeEntry(entry, source).latest))
		}
	}
	return timestamp
}
