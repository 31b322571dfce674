package history

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
)

// A removal names a subject, and a log of version 1 has no speaker's subject. A server disconnects a removed speaker once it
// has the command, so a speaker whose media kept reaching every server afterwards is not the removed one. Any other can be.

// maxPropagationDelay is the time in which a command is assumed to pass between two servers that exchange media.
const maxPropagationDelay = 2 * time.Second

// withholdPossibleRemovals makes the frames of old uncertain from each removal that can have named its speaker.
func (rule *Rule) withholdPossibleRemovals(old *version1Source, applied *SourceRule) {
	for index := range rule.entries {
		entry := &rule.entries[index]
		if entry.Kind != control.RevokeSubject || !entry.IsVersion1 || rule.hasReachedAllServersAfter(entry, old.source.Speaker) {
			continue
		}
		bounds := old.placeEntry(entry)
		uncertain := old.source.getTimestampsFrom(toTimestamp(bounds.earliest))
		applied.notOnAir.AddSet(uncertain)
		if len(old.onAir.GetIntersection(old.source.getTimestampsFrom(toTimestamp(bounds.latest)))) > 0 {
			applied.observed = applied.observed.GetDifference(uncertain)
		}
	}
}

// hasReachedAllServersAfter reports whether every server saw speaker after entry for over maxPropagationDelay, or for over half
// of what was aired if that is less; or whether none saw it, so that they do not differ. Notes of version 1 name no server, so a later
// start in the region stands for an earlier one.
func (rule *Rule) hasReachedAllServersAfter(entry *control.Entry, speaker media.SpeakerID) bool {
	collector, notedRegions := rule.collector, map[int]bool{}
	var later ranges.Set
	for _, source := range collector.GetLiveSources() {
		if source.Speaker != speaker {
			continue
		}
		if old := collector.findVersion1Source(source); old != nil {
			later.AddSet(source.getTimestampsFrom(toTimestamp(old.placeEntry(entry).latest)))
		}
	}
	if len(later.GetIntersection(collector.sets[onAirNote].GetUnion(collector.sets[offAirNote]))) == 0 {
		return true
	}
	minDuration := min(maxPropagationDelay, getMediaDuration(later.GetIntersection(collector.sets[onAirNote]))/2)
	var unreached []*observer
	compareStarts := func(left, right *observer) int { return cmp.Compare(left.epoch, right.epoch) }
	for _, author := range slices.SortedFunc(maps.Values(collector.observers), compareStarts) {
		if len(author.seen) == 0 { // It is a start of a later version.
			continue
		}
		notedRegions[author.region] = true
		startTime := time.Unix(int64(author.epoch.GetGeneration()), 0) // It is rounded down.
		predecessor := slices.IndexFunc(unreached, func(other *observer) bool {
			return other.region == author.region && int64((toDuration(other.lastNoteTime)+other.wallOffset)/time.Second) <= startTime.Unix()
		})
		if predecessor >= 0 {
			unreached = slices.Delete(unreached, predecessor, predecessor+1)
		}
		canHoldEntry := predecessor >= 0 || startTime.Before(entry.Time.Add(calendarErrorBound))
		if canHoldEntry && getMediaDuration(later.GetIntersection(author.seen)) <= minDuration {
			unreached = append(unreached, author)
		}
	}
	return len(unreached) == 0 && len(notedRegions) >= len(rule.input.IsRead)
}

// getMediaDuration returns the duration of the kind of media of which timestamps has the most.
func getMediaDuration(timestamps ranges.Set) time.Duration {
	var durations [media.KindCount]time.Duration
	for _, part := range timestamps {
		durations[part.Stream.Kind] += time.Duration(part.End-part.First) * media.TimestampUnit
	}
	return slices.Max(durations[:])
}
