package history

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
)

// minMatchDuration is the time for which a server must have shared a control log with an observer to have written notes itself.
const minMatchDuration = time.Second

// maxUnnotedDuration exceeds the time from a server's last note to its crash, if it relayed media.
const maxUnnotedDuration = 2 * flushInterval

// FindLostRegions returns the indexes of the regions whose recording of some period was not collected: another region noted a
// start of one of their servers, no note of their own is by or about that start, and a sibling can have lost its copy too.
// Without a backbone, a speaker of that period leaves no trace elsewhere. A start for which canPrecedeDeletion is true can have
// noted starts whose notes were deleted, so of those only the ones that lasted until the meeting's end count.
func (rule *Rule) FindLostRegions(canPrecedeDeletion func(region int, start media.Epoch) bool) (regions []int) {
	end, hasEnd := rule.placeMeetingEnd()
	isCovered := map[ClockID]bool{}
	for _, author := range rule.collector.observers {
		isCovered[author.clock] = true
		for id, match := range author.matches {
			isCovered[id] = isCovered[id] || match.server.Region == author.server.Region
		}
	}
	for _, author := range rule.collector.observers {
		canNoteDeletedStart := canPrecedeDeletion(author.region, author.epoch)
		for id, match := range author.matches {
			if canNoteDeletedStart && (!hasEnd || match.time < end.getInterval(id).latest) {
				continue
			}
			if !isCovered[id] && match.time.Sub(match.firstTime) >= minMatchDuration && rule.canLackSecondCopy(match) {
				regions = append(regions, int(match.server.Region))
			}
		}
	}
	slices.Sort(regions)
	return slices.Compact(regions)
}

// canLackSecondCopy reports whether the notes suggest a second lost disk in the region of lost.server. A saved chunk was on two
// servers, so one lost disk loses none. That needs a sibling whose notes begin before the end of lost, and none with missing notes.
func (rule *Rule) canLackSecondCopy(lost logMatch) bool {
	first, last := rule.graph.placeEvent(lost.clock, lost.firstTime), rule.graph.placeEvent(lost.clock, lost.time)
	isSibling := func(server deployment.ServerID) bool {
		return server.Region == lost.server.Region && server != lost.server
	}
	hasEarlierNotes, hasSpanningNotes, authors := false, map[deployment.ServerID]bool{}, map[ClockID]*observer{}
	for _, author := range rule.collector.observers {
		if !author.hasClock || !isSibling(author.server) {
			continue
		}
		authors[author.clock] = author
		hasEarlierNotes = hasEarlierNotes || author.startTime <= last.getInterval(author.clock).earliest
		if author.startTime <= first.getInterval(author.clock).earliest && last.getInterval(author.clock).latest <= author.lastNoteTime {
			hasSpanningNotes[author.server] = true
		}
	}
	for _, witness := range rule.collector.observers {
		for id, match := range witness.matches {
			author := authors[id]
			switch {
			case !isSibling(match.server) || hasSpanningNotes[match.server]:
			case author == nil:
				return true
			case match.time.Sub(author.lastNoteTime) > maxUnnotedDuration &&
				first.getInterval(id).earliest <= match.time && author.lastNoteTime <= last.getInterval(id).latest:
				return true
			}
		}
	}
	return !hasEarlierNotes
}
