package history

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
)

// minMissingDuration exceeds the media that a server can relay and a crash can lose before it is saved.
const minMissingDuration = time.Second

// FindMissingDuration returns the on-air time that lies between a frame which some server relayed and the last one up to it that
// was read. timestamps has those of the read frames of applied's source, in ascending order.
func (collector *Collector) FindMissingDuration(applied *SourceRule, timestamps []uint32) (total time.Duration) {
	var missing ranges.Set
	for _, author := range collector.observers {
		for key, relayed := range author.anchors {
			if key.source != applied.source {
				continue
			}
			if index, isRead := slices.BinarySearch(timestamps, relayed.timestamp); !isRead && index > 0 {
				// The picture is on air whenever the voice is.
				missing.AddRange(ranges.Range{Stream: applied.source.getStream(media.MainVideo), First: timestamps[index-1], End: relayed.timestamp})
			}
		}
	}
	for _, part := range missing.GetDifference(applied.offAir) {
		if duration := time.Duration(part.End-part.First) * media.TimestampUnit; duration > minMissingDuration {
			total += duration
		}
	}
	return total
}
