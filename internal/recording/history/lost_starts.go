package history

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
)

// firstNoteDelay bounds the time from a meeting's first entry until a server's disk has a note. It can write none before that entry.
const firstNoteDelay = 500 * time.Millisecond

// NoteNewDirectory states in every clock note that no earlier start has used the data directory.
func (recorder *Recorder) NoteNewDirectory() { recorder.clocks.hasNewDirectory = true }

// lostStarts has the starts of one region's servers that the control log or another region names, and no note of that region does.
type lostStarts struct {
	// lastTimes has the latest known time of each on its own clock.
	lastTimes map[ClockID]clock.Instant
	servers   deployment.ServerSet
	// hasIssuer is true if one of them has issued a command.
	hasIssuer bool
}

// hasOnlyLaterDirectories reports whether each server of survivors has a data directory that can be newer than the meeting's first entry.
func (rule *Rule) hasOnlyLaterDirectories(survivors []*observer) bool {
	var servers, laterServers deployment.ServerSet
	first := rule.graph.placeEvent(GetServerClock(rule.entries[0].Stamp.Incarnation), rule.entries[0].Stamp.Time)
	for _, author := range survivors {
		if servers.Add(author.server.Index); author.hasNewDirectory && first.getInterval(author.clock).earliest < author.startTime {
			laterServers.Add(author.server.Index)
		}
	}
	return laterServers == servers
}

// findLostStarts omits a start that can have ended before its first note, unless includesAll is true.
func (rule *Rule) findLostStarts(region int, survivors []*observer, includesAll bool) lostStarts {
	lost, isKnown := lostStarts{lastTimes: map[ClockID]clock.Instant{}}, map[ClockID]bool{}
	for _, author := range survivors {
		isKnown[author.clock] = true
		for _, reading := range author.readings {
			isKnown[reading.Clock] = true
		}
	}
	addStart := func(server deployment.ServerID, id ClockID, instant clock.Instant) (isLost bool) {
		if isLost = int(server.Region) == region && !isKnown[id]; isLost {
			lost.lastTimes[id] = max(lost.lastTimes[id], instant)
			lost.servers.Add(server.Index)
		}
		return isLost
	}
	first := rule.graph.placeEvent(GetServerClock(rule.entries[0].Stamp.Incarnation), rule.entries[0].Stamp.Time)
	for _, author := range rule.collector.observers {
		for id, match := range author.matches {
			if includesAll || match.time.Add(-firstNoteDelay) >= first.getInterval(id).latest {
				addStart(match.server, id, match.time)
			}
		}
	}
	for _, entry := range rule.entries {
		if !entry.IsVersion1 && addStart(entry.Stamp.Server, GetServerClock(entry.Stamp.Incarnation), entry.Stamp.Time) {
			lost.hasIssuer = true
		}
	}
	return lost
}

// HasLostAllDisks reports whether region ran the meeting on disks that it lost before it learned of the end. Its seal says nothing
// of that time. A start can have ended before its first note, so any one is evidence only if all directories are newer than the meeting.
// Otherwise, as after a restore or in an earlier release, the evidence must be a command, or starts of two servers.
// The result means nothing after a deletion of notes.
func (rule *Rule) HasLostAllDisks(region int) bool {
	survivors := slices.DeleteFunc(rule.collector.getObservers(0), func(author *observer) bool { return !author.hasClock || author.region != region })
	endIndex := slices.IndexFunc(rule.entries, func(entry control.Entry) bool { return entry.Kind == control.EndMeeting && !entry.IsVersion1 })
	if endIndex < 0 || len(survivors) == 0 {
		return false
	}
	isEmptied := rule.hasOnlyLaterDirectories(survivors)
	lost := rule.findLostStarts(region, survivors, isEmptied)
	if len(lost.lastTimes) == 0 || !isEmptied && !lost.hasIssuer && lost.servers.CountServers() < 2 {
		return false
	}
	stamp := rule.entries[endIndex].Stamp
	end := rule.graph.placeEvent(GetServerClock(stamp.Incarnation), stamp.Time)
	for id, lastTime := range lost.lastTimes {
		last := rule.graph.placeEvent(id, lastTime)
		hasEarlierNotes := slices.ContainsFunc(survivors, func(author *observer) bool { return last.getInterval(author.clock).earliest >= author.startTime })
		if hasEarlierNotes || lastTime >= end.getInterval(id).latest {
			return false // A disk has outlasted that start, or the other regions have had its seal.
		}
	}
	return true
}
