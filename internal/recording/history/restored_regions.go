package history

import (
	"slices"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
)

// maxEntryNoteDelay exceeds the time in which a server with a working disk notes a new entry.
const maxEntryNoteDelay = flushInterval / 2

// placeMeetingEnd returns the position of the first EndMeeting entry on every clock.
func (rule *Rule) placeMeetingEnd() (end event, hasEnd bool) {
	index := slices.IndexFunc(rule.entries, func(entry control.Entry) bool { return entry.Kind == control.EndMeeting })
	if index < 0 {
		return end, false
	}
	stamp := rule.entries[index].Stamp
	return rule.graph.placeEvent(GetServerClock(stamp.Incarnation), stamp.Time), true
}

// FindRestoredRegions returns the indexes of the regions in which two servers were seen running after the meeting's end, while
// the notes of those starts stop before it. Their disks were replaced by older copies, or were failing.
func (rule *Rule) FindRestoredRegions() (regions []int) {
	end, hasEnd := rule.placeMeetingEnd()
	if !hasEnd {
		return nil
	}
	isTruncated := map[deployment.ServerID]bool{}
	for _, author := range rule.collector.observers {
		bounds := end.getInterval(author.clock)
		for _, witness := range rule.collector.observers {
			match, isMatched := witness.matches[author.clock]
			if isMatched && author.lastNoteTime < bounds.earliest && match.time.Add(-maxEntryNoteDelay) > bounds.latest {
				isTruncated[author.server] = true
			}
		}
	}
	serverCounts := map[uint8]int{}
	for server := range isTruncated {
		if serverCounts[server.Region]++; serverCounts[server.Region] == 2 {
			regions = append(regions, int(server.Region))
		}
	}
	slices.Sort(regions)
	return regions
}
