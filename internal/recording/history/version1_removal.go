package history

import (
	"maps"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
)

// A removal names a subject, and a log of version 1 has no speaker's subject. A server disconnects a removed speaker once it
// has the command, so a speaker whose media kept reaching every server afterwards is not the removed one.
// A server whose notes stop counts as crashed, so that a crash costs no media.

// maxPropagationDelay is the time in which a command is assumed to pass between two servers that exchange media.
const maxPropagationDelay = 2 * time.Second

// maxUnnotedDuration exceeds the time from a server's last note to its pause, if it relayed media.
const maxUnnotedDuration = 2 * flushInterval

// minPartitionDuration exceeds the media that a connected server can miss through packet loss.
const minPartitionDuration = time.Second

// withholdPossibleRemovals makes the frames of old uncertain from each removal that can have named its speaker.
func (rule *Rule) withholdPossibleRemovals(old *version1Source, applied *SourceRule) {
	for index := range rule.entries {
		entry := &rule.entries[index]
		if entry.Kind != control.RevokeSubject || !entry.IsVersion1 || !rule.collector.wasPartitionedAfter(entry, old.source.Speaker) {
			continue
		}
		bounds := old.placeEntry(entry)
		uncertain := old.source.getTimestampsFrom(toTimestamp(bounds.earliest))
		applied.notOnAir.AddSet(uncertain)
		applied.HasPossibleRemoval = true
		if len(old.onAir.GetIntersection(old.source.getTimestampsFrom(toTimestamp(bounds.latest)))) > 0 {
			applied.observed = applied.observed.GetDifference(uncertain)
		}
	}
}

// wasPartitionedAfter reports whether a server that can have issued entry kept writing notes while it missed media of speaker,
// and saw speaker after entry for at most maxPropagationDelay, or half of what was aired if that is less.
func (collector *Collector) wasPartitionedAfter(entry *control.Entry, speaker media.SpeakerID) bool {
	var sources []*version1Source
	var later, possiblyLater ranges.Set
	for _, source := range collector.GetLiveSources() {
		if source.Speaker != speaker {
			continue
		}
		if old := collector.findVersion1Source(source); old != nil {
			bounds := old.placeEntry(entry)
			sources = append(sources, old)
			later.AddSet(source.getTimestampsFrom(toTimestamp(bounds.latest)))
			possiblyLater.AddSet(source.getTimestampsFrom(toTimestamp(bounds.earliest)))
		}
	}
	seen := collector.sets[onAirNote].GetUnion(collector.sets[offAirNote])
	if len(later.GetIntersection(seen)) == 0 {
		return false
	}
	minDuration := min(maxPropagationDelay, getMediaDuration(later.GetIntersection(collector.sets[onAirNote]))/2)
	for _, author := range collector.observers {
		startTime := time.Unix(int64(author.epoch.GetGeneration()), 0) // It is rounded down.
		canBeIssuer := !author.hasClock && startTime.Before(entry.Time.Add(calendarErrorBound))
		if !canBeIssuer || getMediaDuration(later.GetIntersection(author.seen)) > minDuration || author.wasPausedAt(entry.Time) {
			continue
		}
		missed := possiblyLater.GetIntersection(seen).GetDifference(author.seen)
		lastNote := control.Entry{Time: time.Unix(0, int64(toDuration(author.lastNoteTime)+author.wallOffset))}
		for _, old := range sources {
			missed = missed.GetDifference(old.source.getTimestampsFrom(toTimestamp(old.placeEntry(&lastNote).earliest)))
		}
		if getMediaDuration(missed) > minPartitionDuration {
			return true
		}
	}
	return false
}

// wasPausedAt reports whether the observer was paused at wallTime of its own clock: its next note is much later, and has only
// much earlier media. A running server notes media within flushInterval.
func (author *observer) wasPausedAt(wallTime time.Time) bool {
	localTime := time.Duration(wallTime.UnixNano()) - author.wallOffset
	for _, noteTime := range slices.Sorted(maps.Keys(author.captureTimes)) {
		if noteTime >= localTime-maxUnnotedDuration {
			return noteTime > localTime+maxUnnotedDuration && author.captureTimes[noteTime] < localTime-maxUnnotedDuration
		}
	}
	return false
}

// getMediaDuration returns the duration of the kind of media of which timestamps has the most.
func getMediaDuration(timestamps ranges.Set) time.Duration {
	var durations [media.RecordedKindCount]time.Duration
	for _, part := range timestamps {
		durations[part.Stream.Kind] += time.Duration(part.End-part.First) * media.TimestampUnit
	}
	return slices.Max(durations[:])
}
