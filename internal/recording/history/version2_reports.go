package history

import (
	"cmp"
	"math"
	"slices"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
)

// The states of a reportNote. A report has a prefix of each stream of one start: at least its first chunk, and all up to the last on air.
const (
	pausedReport = iota
	openReport
	endedReport
	// earlierReport is of the streams that earlier starts had left in the spool.
	earlierReport
	reportStateCount
)

// A stream whose kind is not recorded is a mark.
const (
	// emptySpoolKind names an epoch whose start left nothing in the spool. With the counter 1 it states a loss.
	emptySpoolKind media.Kind = 3 + iota
	// spoolStartKind has the counter 0 for a start with unread files, and 1 once they are read.
	spoolStartKind
	// afterEndKind has as its counters the kinds of the streams whose first chunk followed the meeting's end.
	afterEndKind
	// firstWrittenKind plus the kind of a stream has a prefix of that stream which was saved or on the speaker's disk.
	firstWrittenKind
)

// version2Reports has the speakers' reports in notes of version 2, and what their evaluation needs of the chunks.
type version2Reports struct {
	// reported has the union of each state, and openReports each report of the state openReport.
	reported    [reportStateCount]ranges.Set
	openReports []ranges.Set
	// lastOnAirTimestamps is of the chunks that are marked as on air, and offAirCounters of the others.
	lastOnAirTimestamps map[Source]uint32
	offAirCounters      counterIndex
}

func (reports *version2Reports) addChunk(chunk media.Chunk, header media.Header) {
	if header.Mark != media.OnAir {
		reports.offAirCounters.addChunk(chunk, header)
		return
	}
	if reports.lastOnAirTimestamps == nil {
		reports.lastOnAirTimestamps = map[Source]uint32{}
	}
	source := GetSource(chunk.Stream)
	reports.lastOnAirTimestamps[source] = max(reports.lastOnAirTimestamps[source], header.Timestamp)
}

func (reports *version2Reports) readNote(reader *binenc.Reader) {
	state := reader.ReadUint8()
	if chunks, err := ranges.ReadSet(reader); err == nil && state < reportStateCount {
		if reports.reported[state].AddSet(chunks); state == openReport {
			reports.openReports = append(reports.openReports, chunks)
		}
	}
}

// AddVersion2Reports takes segment.Seal.Reports. It returns the chunks that only other regions' reports name.
func (extent *Extent) AddVersion2Reports(sealed [3]ranges.Set) (added ranges.Set) {
	reports := &extent.version2
	own := reports.getReportedChunks().GetPrefixes()
	for index, state := range [...]int{pausedReport, endedReport, earlierReport} {
		reports.reported[state].AddSet(sealed[index])
	}
	return reports.getReportedChunks().GetPrefixes().GetDifference(own)
}

func (reports *version2Reports) getReportedChunks() (chunks ranges.Set) {
	for _, reported := range reports.reported {
		chunks.AddSet(reported)
	}
	return slices.DeleteFunc(chunks, isMark).GetUnion(reports.getWrittenChunks())
}

func (reports *version2Reports) getWrittenChunks() (prefixes ranges.Set) {
	for _, part := range reports.reported[earlierReport] {
		if part.Stream.Kind >= firstWrittenKind && part.Stream.Kind < firstWrittenKind+emptySpoolKind {
			part.Stream.Kind -= firstWrittenKind
			prefixes.AddRange(part)
		}
	}
	return prefixes
}

func isMark(part ranges.Range) bool { return part.Stream.Kind >= emptySpoolKind }

// isUnreadMark reports whether part names a start with unread spool files, of which no later start has reported the contents.
func isUnreadMark(part ranges.Range) bool {
	return part.Stream.Kind == spoolStartKind && part.End <= 1
}

func isEmptySpoolMark(part ranges.Range) bool { return part.Stream.Kind == emptySpoolKind }

func isLossMark(part ranges.Range) bool {
	return isEmptySpoolMark(part) && part.End > 1
}

// findUnfinishedSources returns the sources that were on air at their last report, or have reported a chunk that held lacks.
func (reports *version2Reports) findUnfinishedSources(onAirChunks, held ranges.Set, restored RestoredSpeakers) (sources []Source) {
	// A crash can lose reported chunks, and a later start also reports the off-air chunks after the meeting's end.
	closed, ended := slices.DeleteFunc(reports.reported[earlierReport].GetPrefixes(), isMark), reports.reported[endedReport]
	// A spool lacks the saved chunks, so a source with a report of its own can have been on air up to the spool's chunks.
	ownReports := reports.reported[openReport].GetUnion(reports.reported[pausedReport])
	expected := slices.DeleteFunc(slices.Clone(closed), func(part ranges.Range) bool { return !hasSource(ownReports, GetSource(part.Stream)) })
	expected.AddSet(reports.getReportedChunks())
	// The on-air chunks of a report that ends a period were saved or on the speaker's disk. A first chunk can be off air.
	written := slices.DeleteFunc(reports.reported[pausedReport].GetUnion(ended), func(part ranges.Range) bool { return isMark(part) || part.End == 1 })
	written.AddSet(reports.getWrittenChunks())
	unfinished := limitSources(limitSources(expected, closed), ended).GetUnion(written).GetDifference(held).GetDifference(reports.getFirstChunksAfterEnd())
	paused, isClosed := reports.reported[pausedReport].GetUnion(ended), reports.findClosedSources(restored)
	// A server that missed a pause notes no report of the next period on air, but the chunks show it.
	unreported := onAirChunks.GetDifference(paused)
	isExempt := func(part ranges.Range) bool {
		source := GetSource(part.Stream)
		return isClosed[source] || !hasSource(ownReports, source) && (!source.Epoch.IsOffline() || len(ownReports) == 0)
	}
	unfinished.AddSet(slices.DeleteFunc(unreported, isExempt))
	for _, open := range reports.openReports {
		if reports.isLastReport(open, paused) {
			unfinished.AddSet(slices.DeleteFunc(open.GetDifference(paused), func(part ranges.Range) bool { return isClosed[GetSource(part.Stream)] }))
		}
	}
	unfinished.AddSet(slices.DeleteFunc(slices.Clone(reports.reported[earlierReport]), func(part ranges.Range) bool { return !isLossMark(part) && !isUnreadMark(part) }))
	for _, part := range unfinished {
		sources = append(sources, GetSource(part.Stream))
	}
	slices.SortFunc(sources, compareSources)
	return slices.Compact(sources)
}

// isLastReport reports whether no report of its program follows open. paused has the reports of the other states.
func (reports *version2Reports) isLastReport(open, paused ranges.Set) bool {
	// Any further chunk of a source shows that its report is the later one.
	isOfProgram := func(further ranges.Range) bool { return hasSource(open, GetSource(further.Stream)) }
	// The reports of one program only grow, also when it changes its epoch.
	isLaterReport := func(other ranges.Set) bool { return len(open.GetDifference(other)) == 0 && !slices.Equal(open, other) }
	return !slices.ContainsFunc(paused.GetDifference(open), isOfProgram) && !slices.ContainsFunc(reports.openReports, isLaterReport)
}

// getFirstChunksAfterEnd returns the chunks that marks of afterEndKind name.
func (reports *version2Reports) getFirstChunksAfterEnd() (chunks ranges.Set) {
	for _, part := range reports.reported[endedReport] {
		for kind := part.First; part.Stream.Kind == afterEndKind && kind < min(part.End, uint32(emptySpoolKind)); kind++ {
			chunks.AddCounter(GetSource(part.Stream).getStream(media.Kind(kind)), 0)
		}
	}
	return chunks
}

// findClosedSources returns the epochs of each program of which a later start has read the spool. That start reports only the streams
// that were in the spool, and the other epochs were saved. Two epochs in one report are of one program.
// A speaker in restored closes only the epochs that it has resent, and those that had ended at a report, which has all their on-air chunks.
func (reports *version2Reports) findClosedSources(restored RestoredSpeakers) map[Source]bool {
	isClosed := map[Source]bool{}
	for _, part := range reports.reported[earlierReport] {
		if !isMark(part) || isEmptySpoolMark(part) && !isLossMark(part) && !restored.HasSpeaker(part.Stream.Speaker) {
			isClosed[GetSource(part.Stream)] = true
		}
	}
	for previousCount := 0; previousCount < len(isClosed); {
		previousCount = len(isClosed)
		for _, open := range reports.openReports {
			if !slices.ContainsFunc(open, func(part ranges.Range) bool { return isClosed[GetSource(part.Stream)] }) {
				continue
			}
			latest := slices.MaxFunc(open, func(left, right ranges.Range) int { return cmp.Compare(left.Stream.Epoch, right.Stream.Epoch) })
			for _, part := range open {
				if part.Stream.Epoch != latest.Stream.Epoch || !restored.HasSpeaker(part.Stream.Speaker) {
					isClosed[GetSource(part.Stream)] = true
				}
			}
		}
	}
	return isClosed
}

// limitSources returns chunks without those that limit lacks although it has their source.
func limitSources(chunks, limit ranges.Set) ranges.Set {
	return slices.DeleteFunc(slices.Clone(chunks), func(part ranges.Range) bool { return hasSource(limit, GetSource(part.Stream)) }).GetUnion(chunks.GetIntersection(limit))
}

// getChunksAfterEnd returns the counters that follow the programme in each stream whose author knew of the meeting's end.
func (reports *version2Reports) getChunksAfterEnd() (chunks ranges.Set) {
	for _, part := range reports.reported[endedReport] {
		chunks.AddRange(ranges.Range{Stream: part.Stream, First: part.End, End: math.MaxUint32})
	}
	return chunks.GetDifference(reports.getReportedChunks())
}
