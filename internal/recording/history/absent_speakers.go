package history

import (
	"maps"
	"slices"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
)

// FindAbsentSpeakers returns the subjects whom a command put on air, and whose program no server has noted since. Each can have
// captured media offline, of which no report tells. The servers take none from a speaker whom a producer has removed.
func (rule *Rule) FindAbsentSpeakers() []string {
	subjects, lastTimestamps := map[string]bool{}, map[Source]uint32{}
	for _, entry := range rule.entries {
		if entry.Subject != "" && entry.Kind.IsOnAir() && !rule.final.IsRevoked(entry.Subject) {
			subjects[entry.Subject] = true
		}
	}
	for _, author := range rule.collector.observers {
		for _, reading := range author.readings {
			if source := Source(reading.Clock); source.Speaker != 0 {
				lastTimestamps[source] = max(lastTimestamps[source], toTimestamp(reading.RemoteTime))
			}
		}
		for _, noted := range author.anchors {
			lastTimestamps[noted.source] = max(lastTimestamps[noted.source], noted.timestamp)
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(subjects)), func(subject string) bool {
		entry := rule.findLastOnAirCommand(subject)
		if entry == nil {
			return true
		}
		for source, timestamp := range lastTimestamps {
			if rule.GetPerson(source).Subject == subject && timestamp > toTimestamp(rule.placeEntry(entry, source).latest) {
				return true
			}
		}
		return false
	})
}

// findLastOnAirCommand returns the last entry that put a stream of subject on air, or nil.
func (rule *Rule) findLastOnAirCommand(subject string) *control.Entry {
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
			if after.GetMark(kind) == media.OnAir && before.GetMark(kind) != media.OnAir {
				return &rule.entries[index]
			}
		}
		after = before
	}
	return nil
}
