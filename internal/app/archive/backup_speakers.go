package archive

import (
	"slices"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
)

// checkSpeakers reports the speakers of the copy's region who can have more media. file is the meeting's control log, and received has
// the chunks that any region is known to have had.
func (job *directoryCopy) checkSpeakers(meeting *copiedMeeting, name string, file control.File, received ranges.Set) {
	seal := meeting.ledger.Seal
	rule := meeting.collector.NewRule(history.ControlLog{
		Entries: file.Entries, StartsLive: file.StartsLive, HasStartedLive: file.HasStartedLive,
		Meeting: name, RecordedEnds: selectMeetingEntries(job.installation.Entries, control.RecordEnd, name),
	})
	ownRecords := slices.Clone(meeting.extent.GetClosingRecords())
	meeting.extent.AddClosingRecords(seal.Closings)
	received = received.GetUnion(meeting.extent.AddVersion2Reports(seal.Reports)) // The region that has a report checks its chunks.
	gaps := rule.FindGaps(history.Evidence{
		Extent: &meeting.extent, Held: received, HasDeletedHistory: slices.ContainsFunc(meeting.tombstone.Chunks, isHistory), Restored: awaitedMarks(seal),
	})
	// A region judges the speakers whom it has recorded, or whom none has. It has the clocks only of the epochs that it has seen.
	isOfOtherRegion := func(gap history.Gap) bool {
		speaker, connected := gap.Source.Speaker, rule.ListConnectedSources(gap.Person.Subject)
		_, isOwnRecord := ownRecords.FindRecord(speaker, gap.Source.Epoch)
		_, isForeignRecord := seal.Closings.FindRecord(speaker, gap.Source.Epoch)
		isUnseen := func(record recording.ClosingRecord) bool {
			return record.Speaker == speaker && !slices.Contains(connected, history.Source{Speaker: speaker, Epoch: record.Epoch})
		}
		switch {
		case !seal.HasOtherRegion(job.region, speaker):
			return gap.Cause == history.NoFinalRecord && speaker != 0 && len(connected) == 0
		case len(seal.ListRecordingRegions(speaker)) == 1:
			return true
		case gap.Cause == history.NoFinalRecord:
			return len(ownRecords) == 0 || slices.ContainsFunc(seal.Closings, isUnseen)
		case !isOwnRecord && !isForeignRecord:
			return meeting.hasLeftRegion(gap.Source)
		}
		return !isOwnRecord
	}
	accepted := acceptances{entries: job.installation.Entries, removals: findLaterRemovals(file.Entries, job.removalEntries)}
	if !job.isHomeOf(seal) {
		gaps = slices.DeleteFunc(gaps, isOfOtherRegion)
	} else if !slices.ContainsFunc(meeting.tombstone.Chunks, isHistory) {
		for index, region := range job.regions {
			if seal.HasRegion(region.Name) && rule.HasLostAllDisks(index) {
				job.verdict.AddProblem(Unverified, emptiedRegionFormat, region.Name, "meeting "+name)
			}
		}
	}
	job.verdict.addGaps(name, gaps, accepted)
}

// isHomeOf reports whether all other regions were parked after the meeting of seal, so that no other backup has it.
func (job *directoryCopy) isHomeOf(seal segment.Seal) bool {
	return len(job.regions) > 1 && !slices.ContainsFunc(job.regions, func(region segment.RegionNames) bool {
		return region.Name != job.region && !seal.HasRegion(segment.GetParkedName(region.Name))
	})
}

// hasLeftRegion reports whether another region has recorded a later part of each stream of source that the copy has.
// In a release without closing records, that region has the source's later reports, so its backup tells whether the source has finished.
func (meeting *copiedMeeting) hasLeftRegion(source history.Source) bool {
	prefixes := slices.DeleteFunc(meeting.chunks.GetPrefixes(), func(prefix ranges.Range) bool { return history.GetSource(prefix.Stream) != source })
	sealedPrefixes := meeting.ledger.Seal.Chunks.GetPrefixes()
	endsInCopy := func(prefix ranges.Range) bool { return !sealedPrefixes.HasCounter(prefix.Stream, prefix.End) }
	return len(prefixes) > 0 && !slices.ContainsFunc(prefixes, endsInCopy)
}
