package history

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
)

// maxReadingAge exceeds the age of the reading of a connected speaker that a server notes at a command.
const maxReadingAge = time.Second

// FindAbsentSpeakers returns the subjects whose last period on air has no closing record: a command started it, extent has no
// on-air frame of it, and their program was not connected when it ended or since. Each can have captured media offline, of which
// no report tells. The servers take none from a speaker whom a producer has removed.
// If hasDeletedHistory, a command counts only if its issuer's notes remain. For a subject in restored, only an on-air frame counts.
func (rule *Rule) FindAbsentSpeakers(extent *Extent, hasDeletedHistory bool, restored RestoredSpeakers) []string {
	subjects, contactEnds, hasNotes := map[string]bool{}, map[Source]uint32{}, map[ClockID]bool{}
	for _, entry := range rule.entries {
		if entry.Subject != "" && entry.Kind.IsOnAir() && !rule.final.IsRemoved(entry.Subject) && !rule.isUnadmittedGuest(entry.Subject) {
			subjects[entry.Subject] = true
		}
	}
	for _, part := range extent.reported[recording.AirEnded] {
		if subject := rule.GetPerson(GetSource(part.Stream)).Subject; !IsHistoryStream(part.Stream) && !restored.HasSubject(subject) {
			delete(subjects, subject)
		}
	}
	for _, author := range rule.collector.observers {
		hasNotes[author.clock] = true
		for _, reading := range author.readings {
			if source := Source(reading.Clock); source.Speaker != 0 {
				contactEnds[source] = max(contactEnds[source], toTimestamp(reading.RemoteTime.Add(maxReadingAge)))
			}
		}
	}
	hasLaterTimestamp := func(timestamps map[Source]uint32, subject string, entry *control.Entry) bool {
		for source, timestamp := range timestamps {
			if rule.GetPerson(source).Subject == subject && timestamp > toTimestamp(rule.placeEntry(entry, source).latest) {
				return true
			}
		}
		return false
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(subjects)), func(subject string) bool {
		start, end := rule.findLastOnAirPeriod(subject)
		if start == nil || hasDeletedHistory && !hasNotes[GetServerClock(start.Stamp.Incarnation)] {
			return true
		}
		// A meeting that was set aside has no end, and its speakers cannot connect again.
		return hasLaterTimestamp(extent.lastOnAirTimestamps, subject, start) ||
			!restored.HasSubject(subject) && hasLaterTimestamp(contactEnds, subject, cmp.Or(end, start))
	})
}

// isUnadmittedGuest reports whether subject is a guest's that no server has named. Such a guest's program marks every frame as backstage.
func (rule *Rule) isUnadmittedGuest(subject string) bool {
	return auth.IsGuestSubject(subject) &&
		!slices.ContainsFunc(rule.entries, func(entry control.Entry) bool { return entry.Kind == control.NameSpeaker && entry.Subject == subject })
}

// ListConnectedSources returns the sources of subject whose clock a server has noted.
func (rule *Rule) ListConnectedSources(subject string) []Source {
	return slices.DeleteFunc(slices.SortedFunc(maps.Keys(rule.contactTimestamps), compareSources), func(source Source) bool {
		return source.Speaker == 0 || rule.GetPerson(source).Subject != subject
	})
}

// findLastOnAirPeriod returns the last entry that put a stream of subject on air, and the last one after it that took one off air.
// Each can be nil.
func (rule *Rule) findLastOnAirPeriod(subject string) (start, end *control.Entry) {
	person, isExcluded := rule.final.GetPerson(subject), map[control.EntryID]bool{}
	after := livechunk.NewStageState(rule.final, person)
	for index, entry := range slices.Backward(rule.entries) {
		if !entry.ConcernsSpeaker(person) {
			continue
		}
		isExcluded[entry.ID] = true
		snapshot := rule.log.GetSnapshot("", rule.input.StartsLive, func(other *control.Entry) bool { return !isExcluded[other.ID] })
		before := livechunk.NewStageState(snapshot, snapshot.GetPerson(subject))
		for kind := range media.Kind(media.KindCount) {
			switch wasOnAir, isOnAir := before.GetMark(kind) == media.OnAir, after.GetMark(kind) == media.OnAir; {
			case isOnAir && !wasOnAir:
				return &rule.entries[index], end
			case wasOnAir && !isOnAir && end == nil:
				end = &rule.entries[index]
			}
		}
		after = before
	}
	return nil, nil
}
