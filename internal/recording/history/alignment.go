package history

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"example.com/meshrelay/internal/media"
)

// commonClock translates every source's timestamps to one clock. That is the first observer's clock,
// continued through other observers wherever it saw nothing. Each source's anchors are sorted.
type commonClock map[Source][]anchor

// translateTimestamp interpolates between the source's anchors, and so follows the speaker's drift. It
// also returns the distance to the nearest anchor, which is math.MaxUint32 for an unknown source.
func (common commonClock) translateTimestamp(source Source, timestamp uint32) (commonTime time.Duration, distance uint32) {
	anchors := common[source]
	if len(anchors) == 0 {
		return 0, math.MaxUint32
	}
	index, _ := slices.BinarySearchFunc(anchors, timestamp, compareTimestamp)
	before, after := anchors[max(index-1, 0)], anchors[min(index, len(anchors)-1)]
	sinceBefore := int64(timestamp) - int64(before.timestamp)
	if before == after {
		return before.time + time.Duration(sinceBefore)*media.TimestampUnit, uint32(max(sinceBefore, -sinceBefore))
	}
	share := float64(sinceBefore) / float64(after.timestamp-before.timestamp)
	return before.time + time.Duration(share*float64(after.time-before.time)), min(uint32(sinceBefore), after.timestamp-timestamp)
}

func compareTimestamp(candidate anchor, timestamp uint32) int {
	return cmp.Compare(candidate.timestamp, timestamp)
}

// offsetSample is common time minus an observer's time, at that observer's time.
type offsetSample struct{ time, offset time.Duration }

// alignObservers builds the common clock. It prefers an observer that saw the same media as an earlier
// one, then one that saw other media of the same source, and only then relies on wall clocks.
func alignObservers(observers []*observer) commonClock {
	common := make(commonClock)
	remaining := slices.DeleteFunc(slices.Clone(observers), func(candidate *observer) bool { return len(candidate.anchors) == 0 })
	for len(remaining) > 0 {
		index, samples := common.findOverlap(remaining, 2*anchorSpacing)
		if samples == nil {
			index, samples = common.findOverlap(remaining, math.MaxUint32-1)
		}
		if samples == nil {
			samples = []offsetSample{{offset: remaining[index].wallOffset}}
		}
		common.addAnchors(remaining[index], samples)
		remaining = slices.Delete(remaining, index, index+1)
	}
	return common
}

func (author *observer) getSortedAnchors() []anchor {
	return slices.SortedFunc(maps.Values(author.anchors), func(left, right anchor) int {
		return cmp.Or(cmp.Compare(left.time, right.time), cmp.Compare(left.source.Epoch, right.source.Epoch), cmp.Compare(left.source.Speaker, right.source.Speaker))
	})
}

// findOverlap returns the first observer with anchors within maxDistance of known ones, and their offsets.
func (common commonClock) findOverlap(observers []*observer, maxDistance uint32) (index int, samples []offsetSample) {
	for index, candidate := range observers {
		for _, own := range candidate.getSortedAnchors() {
			if commonTime, distance := common.translateTimestamp(own.source, own.timestamp); distance <= maxDistance {
				samples = append(samples, offsetSample{time: own.time, offset: commonTime - own.time})
			}
		}
		if samples != nil {
			return index, samples
		}
	}
	return 0, nil
}

// addAnchors adds the anchors of author that are not near a known one, each at its nearest sample's offset.
func (common commonClock) addAnchors(author *observer, samples []offsetSample) {
	var added []anchor
	for _, own := range author.getSortedAnchors() {
		for len(samples) > 1 && (samples[1].time-own.time).Abs() <= (samples[0].time-own.time).Abs() {
			samples = samples[1:]
		}
		if _, distance := common.translateTimestamp(own.source, own.timestamp); distance > anchorSpacing {
			own.time += samples[0].offset
			added = append(added, own)
		}
	}
	for _, own := range added {
		index, _ := slices.BinarySearchFunc(common[own.source], own.timestamp, compareTimestamp)
		common[own.source] = slices.Insert(common[own.source], index, own)
	}
}
