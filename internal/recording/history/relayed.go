package history

import (
	"math"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
)

// minMissingDuration exceeds the media that a server can relay and a crash can lose before it is saved.
const minMissingDuration = time.Second

// FindMissingDuration returns the on-air time that lies between a frame which some server relayed and the last one up to it that
// was read. timestamps has those of the read frames of applied's source, in ascending order. A relayed frame without a read one
// before it counts from the timestamp that getDeletionBound returns for the server start that noted it.
func (collector *Collector) FindMissingDuration(applied *SourceRule, timestamps []uint32, getDeletionBound func(start media.Epoch) uint32) (total time.Duration) {
	var missing ranges.Set
	for _, author := range collector.observers {
		for key, relayed := range author.anchors {
			if key.source != applied.source {
				continue
			}
			// The picture is on air whenever the voice is.
			gap := ranges.Range{Stream: applied.source.getStream(media.MainVideo), End: relayed.timestamp}
			switch index, isRead := slices.BinarySearch(timestamps, relayed.timestamp); {
			case isRead:
			case index > 0:
				gap.First = timestamps[index-1]
				missing.AddRange(gap)
			default:
				if gap.First = getDeletionBound(author.epoch); gap.First < gap.End {
					missing.AddSet(ranges.Set{gap}.GetDifference(applied.notOnAir))
				}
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

// GetGoLiveTimestamp returns a timestamp of source by which a GoLive entry had been issued, or math.MaxUint32.
func (rule *Rule) GetGoLiveTimestamp(source Source) uint32 {
	index := slices.IndexFunc(rule.entries, func(entry control.Entry) bool { return entry.Kind == control.GoLive && !entry.IsVersion1 })
	if index < 0 {
		return math.MaxUint32
	}
	return toTimestamp(rule.placeEntry(&rule.entries[index], source).latest)
}

// HasMatchWithoutNotes reports whether the server start with that epoch shared a control log with one of which no note remains.
func (rule *Rule) HasMatchWithoutNotes(start media.Epoch) bool {
	for id := range rule.collector.observers[start].matches {
		if !rule.hasNotes(id) {
			return true
		}
	}
	return false
}

func (rule *Rule) hasNotes(id ClockID) bool {
	for _, author := range rule.collector.observers {
		if author.hasClock && author.clock == id {
			return true
		}
	}
	return false
}
