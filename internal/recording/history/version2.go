package history

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
)

// Servers that wrote notes of version 2 or 1 had no closing records. The epochs and periods that they saw keep the verdict of their release.

// maxReadingAge exceeds the age of the reading of a connected speaker that a server notes at a command.
const maxReadingAge = time.Second

// RestoredSpeakers has the speakers who were unfinished in a backup that a release with notes of version 2 restored. The servers can
// have saved more of their media after that backup, so a spool without it proved nothing.
type RestoredSpeakers interface {
	HasSpeaker(speaker media.SpeakerID) bool
	HasSubject(subject string) bool
}

// version2Conversion stands for the closing records that such a recording lacks.
type version2Conversion struct {
	rule     *Rule
	evidence Evidence
	// isOld has the sources that a server of either release has named, with true if one of an earlier release has. It is nil if the
	// meeting has only notes of the current version.
	isOld map[Source]bool
	gaps  []Gap
}

func (rule *Rule) convertVersion2(evidence Evidence) *version2Conversion {
	converted := &version2Conversion{rule: rule, evidence: evidence}
	observers, reports := rule.collector.getObservers(0), &evidence.Extent.version2
	if len(observers) > 0 && !slices.ContainsFunc(observers, func(author *observer) bool { return author.hasOldNotes }) {
		return converted
	}
	converted.isOld = map[Source]bool{}
	for _, record := range evidence.Extent.records {
		converted.isOld[getRecordSource(record)], converted.isOld[Source{record.Speaker, record.PreviousEpoch}] = false, false
	}
	for _, author := range observers {
		for _, source := range author.listSources() {
			converted.isOld[source] = converted.isOld[source] || author.hasOldNotes
		}
	}
	for _, part := range slices.Concat(reports.reported[:]...) {
		converted.isOld[GetSource(part.Stream)] = true
	}
	// A restore or a damaged spool can lose off-air chunks together with the report that says so.
	held := slices.Clone(evidence.Held)
	for _, source := range reports.findUnfinishedSources(evidence.Extent.onAirChunks, held, evidence.Restored) {
		held.AddSet(rule.findOffAirChunks(source, reports.offAirCounters, math.MaxUint32))
	}
	for _, source := range reports.findUnfinishedSources(evidence.Extent.onAirChunks, held, evidence.Restored) {
		if converted.hasSource(recording.ClosingRecord{Speaker: source.Speaker, Epoch: source.Epoch}) {
			gap := Gap{Person: rule.GetPerson(source), Source: source, Cause: OpenRecord}
			if slices.ContainsFunc(evidence.Extent.records, func(record recording.ClosingRecord) bool {
				return record.Speaker == source.Speaker && record.Version == 0 && record.Flags&recording.Resent != 0
			}) {
				gap.Cause = Crash // A program of this release has resent the old spool, and has no record with which to close the epoch.
			}
			converted.gaps = append(converted.gaps, gap)
		}
	}
	return converted
}

func (author *observer) listSources() (sources []Source) {
	for _, reading := range author.readings {
		sources = append(sources, Source(reading.Clock))
	}
	for _, link := range author.links {
		sources = append(sources, link.getEarlierSource(), link.getLaterSource())
	}
	for key := range author.anchors {
		sources = append(sources, key.source)
	}
	return sources
}

// hasSource reports whether the epoch of record is of an earlier release, so that gaps has it unless it is closed.
func (converted *version2Conversion) hasSource(record recording.ClosingRecord) bool {
	isOld, isNamed := converted.isOld[getRecordSource(record)]
	return converted.isOld != nil && record.Version == 0 && (isOld || !isNamed)
}

// closesLastPeriod reports whether an earlier release has ended the last period on air of subject, and had what it required of that:
// an on-air frame, or a connection at or after its end.
func (converted *version2Conversion) closesLastPeriod(subject string) bool {
	if converted.isOld == nil {
		return false
	}
	rule, reports, isRestored := converted.rule, &converted.evidence.Extent.version2, converted.evidence.Restored.HasSubject(subject)
	start, end := rule.findLastOnAirPeriod(subject)
	if last := cmp.Or(end, start); last != nil && rule.findIssuer(last) != nil && !rule.findIssuer(last).hasOldNotes {
		return false
	}
	hasCommand := slices.ContainsFunc(rule.entries, func(entry control.Entry) bool { return entry.Subject == subject && entry.Kind.IsOnAir() })
	if start == nil || !hasCommand {
		return true
	}
	hasLaterTimestamp := func(source Source, timestamp uint32, entry *control.Entry) bool {
		return source.Speaker != 0 && rule.GetPerson(source).Subject == subject && timestamp > toTimestamp(rule.placeEntry(entry, source).latest)
	}
	for source, timestamp := range reports.lastOnAirTimestamps {
		if hasLaterTimestamp(source, timestamp, start) {
			return true
		}
	}
	for _, author := range rule.collector.observers {
		for _, reading := range author.readings {
			if author.hasOldNotes && !isRestored && hasLaterTimestamp(Source(reading.Clock), toTimestamp(reading.RemoteTime.Add(maxReadingAge)), cmp.Or(end, start)) {
				return true
			}
		}
	}
	for _, part := range reports.reported[endedReport] {
		if !isRestored && rule.GetPerson(GetSource(part.Stream)).Subject == subject {
			return true
		}
	}
	return false
}
