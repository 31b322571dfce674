package history

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/epochlog"
)

// A meeting whose servers were down at the start of the next one ends with a RecordEnd entry of the installation's log. Its own
// log gets an EndMeeting entry only when it is reopened, so that entry is placed at the time of the other.

// recordedEnd has the events that date the end of a reopened meeting.
type recordedEnd struct {
	// entries has, for each RecordEnd entry, its placements from every clock on which its stamp is valid.
	entries [][]event
	// liveUntil has the times up to which servers can have relayed media without knowing of an end.
	liveUntil []event
}

func (rule *Rule) newRecordedEnd() *recordedEnd {
	result := &recordedEnd{}
	for _, entry := range rule.input.RecordedEnds {
		placements := []event{rule.graph.placeEvent(GetServerClock(entry.Stamp.Incarnation), entry.Stamp.Time)}
		for _, author := range rule.collector.observers {
			if author.hasClockOf(&entry) {
				placements = append(placements, rule.graph.placeEvent(author.clock, entry.Stamp.Time))
			}
		}
		result.entries = append(result.entries, placements)
	}
	for _, author := range rule.collector.observers {
		// A restarted server needs more than flushInterval to leave the meeting and record its end.
		if len(author.anchors) > 0 && !slices.ContainsFunc(rule.entries, author.hasEndEntry) {
			result.liveUntil = append(result.liveUntil, rule.graph.placeEvent(author.clock, author.lastNoteTime.Add(flushInterval)))
		}
	}
	return result
}

// hasClockOf reports whether entry was issued on the observer's computer in the same boot. Its issuer ran another meeting, and
// left no boot ID in this one's notes. A reboot would have changed the offset between the monotonic clock and the calendar.
func (author *observer) hasClockOf(entry *control.Entry) bool {
	elapsed := entry.Stamp.Time.Sub(author.lastNoteTime).Abs()
	offsetChange := time.Duration(entry.Time.UnixNano()) - toDuration(entry.Stamp.Time) - author.wallOffset
	return author.bootID != 0 && author.server == entry.Stamp.Server && epochlog.IsClockContinuous(elapsed, elapsed+offsetChange)
}

// hasEndEntry reports whether entry ends the meeting and was in the observer's log.
func (author *observer) hasEndEntry(entry control.Entry) bool {
	if entry.Kind != control.EndMeeting {
		return false
	}
	issuer := GetServerClock(entry.Stamp.Incarnation)
	for arrival := range author.arrivals {
		if arrival.clock == issuer && arrival.issueTime >= entry.Stamp.Time {
			return true
		}
	}
	return issuer == author.clock
}

// placeRecordedEnd returns the bounds of the meeting's end on the clock of source. reopening has those of its EndMeeting entry.
func (rule *Rule) placeRecordedEnd(source Source, reopening interval) interval {
	if rule.recordedEnd == nil {
		rule.recordedEnd = rule.newRecordedEnd()
	}
	first := interval{reopening.latest, reopening.latest}
	if len(rule.recordedEnd.entries) == 0 {
		first.earliest = farPast
	}
	for _, placements := range rule.recordedEnd.entries {
		bounds := unknownInterval
		for _, placed := range placements {
			other := placed.getInterval(ClockID(source))
			bounds = interval{max(bounds.earliest, other.earliest), min(bounds.latest, other.latest)}
		}
		first = interval{min(first.earliest, bounds.earliest, bounds.latest), min(first.latest, max(bounds.earliest, bounds.latest))}
	}
	for _, placed := range rule.recordedEnd.liveUntil {
		first.earliest = max(first.earliest, min(placed.getInterval(ClockID(source)).earliest, reopening.latest))
	}
	return interval{first.earliest, max(first.earliest, first.latest)}
}
