package history

import (
	"maps"
	"math"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/ranges"
)

// A person's media is complete only if all of these hold. So the loss of a record, a file or a chunk can only add a Gap.
//
//  1. Each epoch that a record or an on-air chunk names has a closed record, or the control log has the person off air from that
//     record's end until their next program.
//  2. Each chunk that a record lists is held, or off air by the control log.
//  3. A record ends at or after their last time on air. It names its predecessors, so it also accounts for the starts without a connection.

// GapCause is the condition that a Gap violates.
type GapCause uint8

const (
	// OpenRecord means that the program has not closed the epoch. Its computer can still have more.
	OpenRecord GapCause = iota
	// UnsentChunks means that chunks which a record lists are absent. The program's computer can still have them.
	UnsentChunks
	// Crash is OpenRecord with recording.Resent.
	Crash
	// LostChunks is UnsentChunks with recording.Resent.
	LostChunks
	// DiskLoss is recording.FollowsLoss.
	DiskLoss
	// NoFinalRecord means that the person was not connected when they last went off air, or since.
	NoFinalRecord
)

// Gap is a part of a person's time on air for which the recording is not proven complete.
type Gap struct {
	Person control.SpeakerState
	// Source has no epoch with NoFinalRecord, and then no speaker if the person has never connected.
	Source Source
	Cause  GapCause
}

// Evidence is the input of FindGaps beside the notes and the control log.
type Evidence struct {
	Extent *Extent
	// Held has the chunks that are present, deleted or reported as missing elsewhere.
	Held ranges.Set
	// HasDeletedHistory is true if a deletion has removed notes. Only the time after it then counts.
	HasDeletedHistory bool
	// Restored matters only for notes of version 2.
	Restored RestoredSpeakers
}

// FindGaps returns at most one gap for each epoch, or else for each person. It omits removed speakers, from whom the servers take nothing.
func (rule *Rule) FindGaps(evidence Evidence) (gaps []Gap) {
	converted := rule.convertVersion2(evidence)
	gaps = converted.gaps
	records := slices.DeleteFunc(evidence.Extent.listRecords(), func(record recording.ClosingRecord) bool {
		return converted.hasSource(record) || evidence.HasDeletedHistory && evidence.Extent.isDeleted(getRecordSource(record), rule)
	})
	for _, record := range records {
		if cause, isGap := rule.judgeRecord(record, records, evidence); isGap {
			gaps = append(gaps, Gap{Person: rule.GetPerson(getRecordSource(record)), Source: getRecordSource(record), Cause: cause})
		}
	}
	for _, subject := range rule.listSubjects() {
		hasGap := slices.ContainsFunc(gaps, func(gap Gap) bool { return gap.Person.Subject == subject })
		if !hasGap && rule.needsFinalRecord(subject, evidence) && !converted.closesLastPeriod(subject) && !rule.hasFinalRecord(subject, records) {
			person := rule.final.GetPerson(subject)
			gaps = append(gaps, Gap{Person: person, Source: Source{Speaker: person.ID}, Cause: NoFinalRecord})
		}
	}
	return slices.DeleteFunc(gaps, func(gap Gap) bool { return rule.final.IsRemoved(gap.Person.Subject) })
}

// SelectOffAirChunks returns those of absent that the closing records prove off air.
func (rule *Rule) SelectOffAirChunks(extent *Extent, absent ranges.Set) (offAir ranges.Set) {
	records := extent.listRecords()
	for _, record := range records {
		source := getRecordSource(record)
		if !record.IsClosed() || !hasSource(absent, source) {
			continue
		}
		// The record of a program that can go on air again can be outdated.
		isFinal := record.State == recording.AirEnded || record.State == recording.AirFinished
		if isFinal || rule.ApplyToSource(source).isOffAir(media.MainVideo, record.EndTimestamp, rule.findSuccessorStart(record, records)) {
			offAir.AddSet(absent.GetIntersection(source.getTimestampsFrom(0)).GetDifference(record.Chunks)) // As counters, those are all chunks.
		}
	}
	return offAir
}

// listRecords adds an open record for each epoch that only a later record or an on-air chunk names. It opens a record that lacks such a chunk.
func (extent *Extent) listRecords() recording.ClosingRecords {
	records := slices.Clone(extent.records)
	for _, record := range extent.records {
		if record.PreviousEpoch != 0 {
			records.MergeRecord(recording.ClosingRecord{Speaker: record.Speaker, Epoch: record.PreviousEpoch})
		}
	}
	for _, prefix := range extent.onAirChunks {
		records.MergeRecord(recording.ClosingRecord{Speaker: prefix.Stream.Speaker, Epoch: prefix.Stream.Epoch})
		if index, _ := records.FindRecord(prefix.Stream.Speaker, prefix.Stream.Epoch); !records[index].Chunks.HasCounter(prefix.Stream, prefix.End-1) {
			records[index].State = recording.AirOpen
		}
	}
	return records
}

// isDeleted reports whether a deletion can have removed all of source: no server has noted its clock, and it has no on-air chunk.
func (extent *Extent) isDeleted(source Source, rule *Rule) bool {
	_, hasReading := rule.contactTimestamps[source]
	return !hasReading && !hasSource(extent.onAirChunks, source)
}

func (rule *Rule) judgeRecord(record recording.ClosingRecord, records recording.ClosingRecords, evidence Evidence) (cause GapCause, isGap bool) {
	source, end := getRecordSource(record), record.EndTimestamp
	if !record.IsClosed() {
		end = max(end, rule.findSuccessorStart(record, records))
	}
	unsent := record.Chunks.GetDifference(evidence.Held)
	if len(unsent) > 0 {
		unsent = unsent.GetDifference(rule.findOffAirChunks(source, evidence.Extent.counters, end))
	}
	isOpen := !record.IsClosed() && !rule.ApplyToSource(source).isOffAir(media.MainVideo, record.EndTimestamp, end)
	switch isResent := record.Flags&recording.Resent != 0; {
	case len(unsent) > 0 && isResent:
		return LostChunks, true
	case isOpen && isResent:
		return Crash, true
	case isOpen:
		return OpenRecord, true
	case len(unsent) > 0:
		return UnsentChunks, true
	}
	return DiskLoss, record.Flags&recording.FollowsLoss != 0
}

// findSuccessorStart returns a timestamp of record's epoch by which a later program had started: on its disk, or with its speaker ID.
func (rule *Rule) findSuccessorStart(record recording.ClosingRecord, records recording.ClosingRecords) uint32 {
	start, isDescendant := uint32(math.MaxUint32), map[media.Epoch]bool{record.Epoch: true}
	for previousCount := 0; previousCount < len(isDescendant); {
		previousCount = len(isDescendant)
		for _, other := range records {
			if other.Speaker == record.Speaker && isDescendant[other.PreviousEpoch] {
				isDescendant[other.Epoch] = true
			}
		}
	}
	for _, other := range records {
		isLater := isDescendant[other.Epoch] || !record.Epoch.IsOffline() && other.Epoch > record.Epoch
		if other.Speaker == record.Speaker && other.Epoch != record.Epoch && other.Version > 0 && isLater {
			placed := rule.graph.placeEvent(ClockID(getRecordSource(other)), clock.Instant(time.Duration(other.StartTimestamp)*media.TimestampUnit))
			start = min(start, toTimestamp(placed.getInterval(ClockID(getRecordSource(record))).latest))
		}
	}
	return start
}

// listSubjects returns the speakers whom the control log names, without the guests whom no server has admitted. Such a guest's program
// marks every frame as backstage.
func (rule *Rule) listSubjects() []string {
	subjects := map[string]bool{}
	for _, entry := range rule.entries {
		if entry.Subject != "" && (entry.Kind == control.NameSpeaker || entry.Kind.IsOnAir() && !auth.IsGuestSubject(entry.Subject)) {
			subjects[entry.Subject] = true
		}
	}
	return slices.Sorted(maps.Keys(subjects))
}

// needsFinalRecord reports whether subject was ever on air, unless the notes of that time are deleted.
func (rule *Rule) needsFinalRecord(subject string, evidence Evidence) bool {
	start, _ := rule.findLastOnAirPeriod(subject)
	if start == nil {
		return rule.input.StartsLive && (!evidence.HasDeletedHistory || len(rule.ListConnectedSources(subject)) > 0)
	}
	return !evidence.HasDeletedHistory || rule.findIssuer(start) != nil
}

// findIssuer returns the start of a server that issued entry, or nil without its notes.
func (rule *Rule) findIssuer(entry *control.Entry) *observer {
	for _, author := range rule.collector.observers {
		if author.clock == GetServerClock(entry.Stamp.Incarnation) {
			return author
		}
	}
	return nil
}

func (rule *Rule) hasFinalRecord(subject string, records recording.ClosingRecords) bool {
	start, _ := rule.findLastOnAirPeriod(subject)
	// A meeting that was set aside has no end, and its speakers cannot connect again.
	hasNoEnd := livechunk.NewStageState(rule.final, rule.final.GetPerson(subject)).GetMark(media.MainVideo) == media.OnAir
	return slices.ContainsFunc(records, func(record recording.ClosingRecord) bool {
		source, end := getRecordSource(record), record.EndTimestamp
		switch {
		case record.Version == 0 || rule.GetPerson(source).Subject != subject:
			return false
		case record.State == recording.AirEnded:
			return true
		case hasNoEnd:
			return start == nil || end >= toTimestamp(rule.placeEntry(start, source).latest)
		case record.State == recording.AirOff: // The program can learn of the command within that command's bounds.
			end += min(uint32(2*maxErrorBound/media.TimestampUnit), math.MaxUint32-end)
		}
		return rule.ApplyToSource(source).isOffAir(media.MainVideo, end, math.MaxUint32)
	})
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
	return nil, end
}

func hasSource(chunks ranges.Set, source Source) bool {
	return slices.ContainsFunc(chunks, func(part ranges.Range) bool { return GetSource(part.Stream) == source })
}
