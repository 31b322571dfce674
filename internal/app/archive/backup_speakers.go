package archive

import (
	"slices"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/ranges"
)

// checkSpeakers reports the speakers of the copy's region who can have more media. file is the meeting's control log, and received has
// the chunks that any region is known to have had.
func (job *directoryCopy) checkSpeakers(meeting *copiedMeeting, name string, file control.File, received ranges.Set) {
	seal := meeting.ledger.Seal
	rule := meeting.collector.NewRule(history.ControlLog{
		Entries: file.Entries, StartsLive: file.StartsLive, HasStartedLive: file.HasStartedLive,
		Meeting: name, RecordedEnds: selectRecordedEnds(job.installation.Entries, name),
	})
	received = received.GetUnion(meeting.extent.AddClosingReports(seal.Reports)) // The region that has a report checks its chunks.
	unfinished := slices.DeleteFunc(rule.FindUnfinishedSources(&meeting.extent, received, awaitedMarks(seal)), meeting.hasLeftRegion)
	removals := findLaterRemovals(file.Entries, job.removalEntries)
	job.verdict.addUnfinishedSources(name, file.Entries, removals, unfinished)

	// Only the regions to which a speaker has connected note its clock.
	isOfOtherRegion := func(subject string) bool {
		sources := rule.ListConnectedSources(subject)
		if len(sources) == 0 {
			return slices.ContainsFunc(file.Entries, func(entry control.Entry) bool { return entry.Kind == control.NameSpeaker && entry.Subject == subject })
		}
		return slices.ContainsFunc(seal.Chunks.GetDifference(seal.GetRegionChunks(job.region)), func(part ranges.Range) bool {
			return rule.GetPerson(history.GetSource(part.Stream)).Subject == subject
		})
	}
	absent := rule.FindAbsentSpeakers(&meeting.extent, slices.ContainsFunc(meeting.tombstone.Chunks, isHistory), awaitedMarks(seal))
	absent = slices.DeleteFunc(absent, isOfOtherRegion)
	job.verdict.addAbsentSpeakers(name, removals, slices.Clone(absent))
	if job.IsRestore {
		markAwaitedSpeakers(&meeting.ledger.Seal, unfinished, absent)
	}
}

// hasLeftRegion reports whether another region has recorded a later part of each stream of source that the copy has.
// That region has the source's later reports, so its backup tells whether the source has finished.
func (meeting *copiedMeeting) hasLeftRegion(source history.Source) bool {
	prefixes := slices.DeleteFunc(meeting.chunks.GetPrefixes(), func(prefix ranges.Range) bool { return history.GetSource(prefix.Stream) != source })
	sealedPrefixes := meeting.ledger.Seal.Chunks.GetPrefixes()
	endsInCopy := func(prefix ranges.Range) bool { return !sealedPrefixes.HasCounter(prefix.Stream, prefix.End) }
	return len(prefixes) > 0 && !slices.ContainsFunc(prefixes, endsInCopy)
}
