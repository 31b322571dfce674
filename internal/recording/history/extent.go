package history

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/ranges"
)

// endNoteDelay lets the last on-air frames of all regions arrive before the endNote.
const endNoteDelay = 500 * time.Millisecond

// airClosed is the state in the note of recording.OnAirReport.EarlierChunks. Those epochs can resend nothing else.
const airClosed = recording.AirStateCount

// reportedChunks has, by state, the union of the speakers' recording.OnAirReport values.
type reportedChunks [airClosed + 1]ranges.Set

// getOpenChunks returns the chunks of open that no report of another state covers.
func (reported *reportedChunks) getOpenChunks(open ranges.Set) ranges.Set {
	return open.GetDifference(reported[recording.AirPaused]).GetDifference(reported[recording.AirEnded])
}

// extentRecorder is the part of a Recorder that writes reportNote and endNote.
type extentRecorder struct {
	noted reportedChunks
	// pendingNotes has the identities of the reportNote chunks that are not known to be durable.
	pendingNotes ranges.Set
	hasEnded     bool
	endNoteTime  clock.Instant
}

// NoteOnAirReport records report unless earlier notes imply it. Of the reports of one period on air, it keeps the first.
func (recorder *Recorder) NoteOnAirReport(now clock.Instant, report recording.OnAirReport) {
	if len(report.EarlierChunks) > 0 {
		recorder.NoteOnAirReport(now, recording.OnAirReport{State: airClosed, Chunks: report.EarlierChunks})
	}
	noted := &recorder.extent.noted
	added := report.Chunks.GetDifference(noted[report.State])
	if report.State == recording.AirOpen {
		open := noted.getOpenChunks(noted[recording.AirOpen]).GetPrefixes()
		added = slices.DeleteFunc(noted.getOpenChunks(added), func(part ranges.Range) bool { return open.HasCounter(part.Stream, 0) })
	}
	if len(added) > 0 {
		noted[report.State].AddSet(report.Chunks)
		firstCounter := recorder.nextCounter
		recorder.addSetNotes([]byte{noteVersion, byte(reportNote), byte(report.State)}, &report.Chunks)
		recorder.extent.pendingNotes.AddRange(ranges.Range{Stream: recorder.stream, First: firstCounter, End: recorder.nextCounter})
		recorder.flushTime = min(recorder.flushTime, now.Add(promptFlushDelay))
	}
}

// HasDurableReports reports whether durable, the meeting's chunks on this server's disk, has all notes of NoteOnAirReport.
func (recorder *Recorder) HasDurableReports(durable ranges.Set) bool {
	recorder.extent.pendingNotes = recorder.extent.pendingNotes.GetDifference(durable)
	return len(recorder.extent.pendingNotes) == 0
}

// NoteMeetingEnd has a later FlushNotes add the endNote.
func (recorder *Recorder) NoteMeetingEnd() { recorder.extent.hasEnded = true }

func (recorder *Recorder) addEndNote(now clock.Instant) {
	extent := &recorder.extent
	switch {
	case !extent.hasEnded:
	case extent.endNoteTime == 0:
		extent.endNoteTime = now.Add(endNoteDelay)
		// A sealed disk must show that its control log had the commands of its siblings up to the last on-air frame.
		recorder.clocks.scheduleNote(now, endNoteDelay)
	case now >= extent.endNoteTime:
		extent.endNoteTime = clock.Never
		recorder.addNote([]byte{noteVersion, byte(endNote)})
	}
}

// Extent tells from the notes of all servers which chunks can matter to the programme. The zero value is ready for use.
// A recording of an earlier release has no such notes, and gives empty results.
type Extent struct {
	// reported also has, as recording.AirEnded, each history stream up to its endNote.
	reported reportedChunks
	// openReports has the chunks of each note of the state recording.AirOpen.
	openReports []ranges.Set
	// abandonedEpochs has the results of FindAbandonedEpoch since the last report.
	abandonedEpochs map[media.SpeakerID]media.Epoch
	// onAirChunks has the prefix of each stream up to its last chunk that is marked as on air. lastOnAirTimestamps has the latest
	// timestamp of those chunks.
	onAirChunks         ranges.Set
	lastOnAirTimestamps map[Source]uint32
	// offAirCounters has the lowest counter of the other chunks by stream and by second of their timestamps.
	offAirCounters map[media.StreamID]map[uint32]uint32
}

// AddChunk takes any chunk of the meeting, a note or media. It ignores a malformed one.
func (extent *Extent) AddChunk(chunk media.Chunk) {
	if IsHistoryStream(chunk.Stream) {
		extent.AddNote(chunk)
	} else if header, _, err := media.ParseBody(chunk.Body); err == nil && header.Mark == media.OnAir {
		if extent.lastOnAirTimestamps == nil {
			extent.lastOnAirTimestamps = map[Source]uint32{}
		}
		source := GetSource(chunk.Stream)
		extent.lastOnAirTimestamps[source] = max(extent.lastOnAirTimestamps[source], header.Timestamp)
		extent.onAirChunks.AddRange(ranges.Range{Stream: chunk.Stream, End: chunk.Counter + 1})
	} else if err == nil {
		extent.addOffAirChunk(chunk, header)
	}
}

// AddNote takes any chunk of a history stream. It ignores a malformed one.
func (extent *Extent) AddNote(note media.Chunk) {
	reader := binenc.NewReader(note.Body)
	switch _, kind := reader.ReadUint8(), noteType(reader.ReadUint8()); kind {
	case endNote:
		extent.reported[recording.AirEnded].AddRange(ranges.Range{Stream: note.Stream, End: note.Counter + 1})
	case reportNote:
		state := recording.AirState(reader.ReadUint8())
		if chunks, err := ranges.ReadSet(&reader); err == nil && state <= airClosed {
			extent.reported[state].AddSet(chunks)
			extent.abandonedEpochs = nil
			if state == recording.AirOpen {
				extent.openReports = append(extent.openReports, chunks)
			}
		}
	default:
	}
}

// closingStates has the state of each element of recording.ClosingReports.
var closingStates = [len(recording.ClosingReports{})]recording.AirState{recording.AirPaused, recording.AirEnded, airClosed}

// GetClosingReports returns the reports of the speakers for whom isSelected is true, and every mark of a start whose spool was read.
// A region can have the mark that this withdraws without any chunk of that speaker.
func (extent *Extent) GetClosingReports(isSelected func(speaker media.SpeakerID) bool) (reports recording.ClosingReports) {
	for index, state := range closingStates {
		reports[index] = slices.DeleteFunc(slices.Clone(extent.reported[state]), func(part ranges.Range) bool {
			return !isSelected(part.Stream.Speaker) && (part.Stream.Kind != recording.SpoolStartKind || isUnreadMark(part))
		})
	}
	return reports
}

// AddClosingReports takes the results of GetClosingReports of all regions. It returns the chunks that only other regions' reports name.
func (extent *Extent) AddClosingReports(reports recording.ClosingReports) (added ranges.Set) {
	own := extent.getReportedChunks().GetPrefixes()
	for index, state := range closingStates {
		extent.reported[state].AddSet(reports[index])
	}
	return extent.getReportedChunks().GetPrefixes().GetDifference(own)
}

func (extent *Extent) getReportedChunks() (chunks ranges.Set) {
	for _, reported := range extent.reported {
		chunks.AddSet(reported)
	}
	return slices.DeleteFunc(chunks, isMark).GetUnion(recording.GetWrittenChunks(extent.reported[airClosed]))
}

func isMark(part ranges.Range) bool { return !part.Stream.Kind.IsRecorded() }

// isUnreadMark reports whether part names a start with unread spool files, of which no later start has reported the contents.
func isUnreadMark(part ranges.Range) bool {
	return part.Stream.Kind == recording.SpoolStartKind && part.End <= recording.ReadStartCounter
}

func isEmptySpoolMark(part ranges.Range) bool { return part.Stream.Kind == recording.EmptySpoolKind }

func isLossMark(part ranges.Range) bool {
	return isEmptySpoolMark(part) && part.End > recording.LostSpoolCounter
}

// RestoredSpeakers has the speakers who were unfinished or absent in a backup that was restored. The servers can have saved more of
// their media after that backup, so a spool without it proves nothing.
type RestoredSpeakers interface {
	HasSpeaker(speaker media.SpeakerID) bool
	HasSubject(subject string) bool
}

// FindUnfinishedSources returns the sources that were on air at their last report, or have reported a chunk that held lacks.
func (extent *Extent) FindUnfinishedSources(held ranges.Set, restored RestoredSpeakers) (sources []Source) {
	// A crash can lose reported chunks, and a later start also reports the off-air chunks after the meeting's end.
	closed, ended := slices.DeleteFunc(extent.reported[airClosed].GetPrefixes(), isMark), extent.reported[recording.AirEnded]
	// A spool lacks the saved chunks, so a source with a report of its own can have been on air up to the spool's chunks.
	ownReports := extent.reported[recording.AirOpen].GetUnion(extent.reported[recording.AirPaused])
	expected := slices.DeleteFunc(slices.Clone(closed), func(part ranges.Range) bool { return !hasSource(ownReports, GetSource(part.Stream)) })
	expected.AddSet(extent.getReportedChunks())
	// The on-air chunks of a report that ends a period were saved or on the speaker's disk. A first chunk can be off air.
	written := slices.DeleteFunc(extent.reported[recording.AirPaused].GetUnion(ended), func(part ranges.Range) bool { return isMark(part) || part.End == 1 })
	written.AddSet(recording.GetWrittenChunks(extent.reported[airClosed]))
	unfinished := limitSources(limitSources(expected, closed), ended).GetUnion(written).GetDifference(held).GetDifference(extent.getFirstChunksAfterEnd())
	paused, isClosed := extent.reported[recording.AirPaused].GetUnion(ended), extent.findClosedSources(restored)
	// A server that missed a pause notes no report of the next period on air, but the chunks show it.
	unreported := extent.onAirChunks.GetDifference(paused)
	isExempt := func(part ranges.Range) bool {
		source := GetSource(part.Stream)
		return isClosed[source] || !hasSource(ownReports, source) && (!source.Epoch.IsOffline() || len(ownReports) == 0)
	}
	unfinished.AddSet(slices.DeleteFunc(unreported, isExempt))
	for _, open := range extent.openReports {
		if extent.isLastReport(open, paused) {
			unfinished.AddSet(slices.DeleteFunc(open.GetDifference(paused), func(part ranges.Range) bool { return isClosed[GetSource(part.Stream)] }))
		}
	}
	unfinished.AddSet(slices.DeleteFunc(slices.Clone(extent.reported[airClosed]), func(part ranges.Range) bool { return !isLossMark(part) && !isUnreadMark(part) }))
	for _, part := range unfinished {
		if !IsHistoryStream(part.Stream) {
			sources = append(sources, GetSource(part.Stream))
		}
	}
	slices.SortFunc(sources, compareSources)
	return slices.Compact(sources)
}

// isLastReport reports whether no report of its program follows open. paused has the reports of the other states.
func (extent *Extent) isLastReport(open, paused ranges.Set) bool {
	// Any further chunk of a source shows that its report is the later one.
	isOfProgram := func(further ranges.Range) bool { return hasSource(open, GetSource(further.Stream)) }
	// The reports of one program only grow, also when it changes its epoch.
	isLaterReport := func(other ranges.Set) bool { return len(open.GetDifference(other)) == 0 && !slices.Equal(open, other) }
	return !slices.ContainsFunc(paused.GetDifference(open), isOfProgram) && !slices.ContainsFunc(extent.openReports, isLaterReport)
}

// getFirstChunksAfterEnd returns the chunks that marks of recording.AfterEndKind name.
func (extent *Extent) getFirstChunksAfterEnd() (chunks ranges.Set) {
	for _, part := range extent.reported[recording.AirEnded] {
		for kind := part.First; part.Stream.Kind == recording.AfterEndKind && kind < min(part.End, media.RecordedKindCount); kind++ {
			chunks.AddCounter(GetSource(part.Stream).getStream(media.Kind(kind)), 0)
		}
	}
	return chunks
}

// findClosedSources returns the epochs of each program of which a later start has read the spool. That start reports only the streams
// that were in the spool, and the other epochs were saved. Two epochs in one report are of one program.
// A speaker in restored closes only the epochs that it has resent, and those that had ended at a report, which has all their on-air chunks.
func (extent *Extent) findClosedSources(restored RestoredSpeakers) map[Source]bool {
	isClosed := map[Source]bool{}
	for _, part := range extent.reported[airClosed] {
		if !isMark(part) || isEmptySpoolMark(part) && !isLossMark(part) && !restored.HasSpeaker(part.Stream.Speaker) {
			isClosed[GetSource(part.Stream)] = true
		}
	}
	for previousCount := 0; previousCount < len(isClosed); {
		previousCount = len(isClosed)
		for _, open := range extent.openReports {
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

func hasSource(chunks ranges.Set, source Source) bool {
	return slices.ContainsFunc(chunks, func(part ranges.Range) bool { return GetSource(part.Stream) == source })
}

// limitSources returns chunks without those that limit lacks although it has their source.
func limitSources(chunks, limit ranges.Set) ranges.Set {
	return slices.DeleteFunc(slices.Clone(chunks), func(part ranges.Range) bool { return hasSource(limit, GetSource(part.Stream)) }).GetUnion(chunks.GetIntersection(limit))
}

// GetChunksAfterEnd returns the counters that follow the programme in each stream whose author knew of the meeting's end.
func (extent *Extent) GetChunksAfterEnd() (chunks ranges.Set) {
	for _, part := range extent.reported[recording.AirEnded] {
		chunks.AddRange(ranges.Range{Stream: part.Stream, First: part.End, End: math.MaxUint32})
	}
	return chunks.GetDifference(extent.getReportedChunks())
}
