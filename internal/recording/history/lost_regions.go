package history

import (
	"slices"
	"time"
)

// minMatchDuration is the time for which a server must have shared a control log with an observer to have written notes itself.
const minMatchDuration = time.Second

// minSiblingCount is the smallest number of siblings that are a majority of their region without the lost server.
const minSiblingCount = 2

// FindLostRegions returns the indexes of the regions whose recording of some period was not collected: another region noted a
// start of one of their servers, no note of their own is by or about that start, and the notes of some sibling do not span it.
// Without a backbone, a speaker of that period leaves no trace elsewhere.
func (rule *Rule) FindLostRegions() (regions []int) {
	isCovered := map[ClockID]bool{}
	for _, author := range rule.collector.observers {
		isCovered[author.clock] = true
		for id, match := range author.matches {
			isCovered[id] = isCovered[id] || match.server.Region == author.server.Region
		}
	}
	for _, author := range rule.collector.observers {
		for id, match := range author.matches {
			if !isCovered[id] && match.time.Sub(match.firstTime) >= minMatchDuration && !rule.isRecordedBySiblings(match) {
				regions = append(regions, int(match.server.Region))
			}
		}
	}
	slices.Sort(regions)
	return slices.Compact(regions)
}

// isRecordedBySiblings reports whether every other server in the region of match.server has notes of one start that lasted from
// before match.firstTime until after match.time. A start that none of them names had no sibling to save a chunk with.
func (rule *Rule) isRecordedBySiblings(match logMatch) bool {
	if int(match.server.Region) >= len(rule.input.IsRead) {
		return false
	}
	first, last := rule.graph.placeEvent(match.clock, match.firstTime), rule.graph.placeEvent(match.clock, match.time)
	hasNotes := map[uint8]bool{}
	for _, author := range rule.collector.observers {
		isSibling := author.hasClock && author.server.Region == match.server.Region && author.server != match.server
		if isSibling && author.startTime <= first.getInterval(author.clock).earliest && last.getInterval(author.clock).latest <= author.lastNoteTime {
			hasNotes[author.server.Index] = true
		}
	}
	for index := range rule.input.IsRead[match.server.Region] {
		if uint8(index) != match.server.Index && !hasNotes[uint8(index)] {
			return false
		}
	}
	return len(hasNotes) >= minSiblingCount
}
