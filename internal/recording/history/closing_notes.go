package history

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/ranges"
)

// endNoteDelay lets the last on-air frames of all regions arrive before the endNote.
const endNoteDelay = 500 * time.Millisecond

// notedRecord is the latest closingNote of an epoch, and that note's counter.
type notedRecord struct {
	recording.ClosingRecord
	counter uint32
}

// impliesRecord reports whether a note of record would add nothing but the progress of an epoch that stays open.
func (noted *notedRecord) impliesRecord(record recording.ClosingRecord) bool {
	isProgress := noted.State == recording.AirOpen && record.State == recording.AirOpen && noted.Version > 0 && record.Flags&recording.Recovered == 0
	return record.Flags&^noted.Flags == 0 && (record.Version <= noted.Version || isProgress && record.Revisions == noted.Revisions)
}

// extentRecorder is the part of a Recorder that writes closingNote and endNote.
type extentRecorder struct {
	noted       map[Source]*notedRecord
	hasEnded    bool
	endNoteTime clock.Instant
}

// NoteClosingRecord notes record unless a note implies it, and reports whether that note is durable. durable and deleted are the
// meeting's chunks on this server.
func (recorder *Recorder) NoteClosingRecord(now clock.Instant, record recording.ClosingRecord, durable, deleted ranges.Set) (isDurable bool) {
	extent, source := &recorder.extent, getRecordSource(record)
	if noted := extent.noted[source]; noted != nil && !deleted.HasCounter(recorder.stream, noted.counter) {
		if noted.impliesRecord(record) {
			return durable.HasCounter(recorder.stream, noted.counter)
		}
		merged := recording.ClosingRecords{noted.ClosingRecord}
		merged.MergeRecord(record)
		record = merged[0]
	}
	if extent.noted == nil {
		extent.noted = map[Source]*notedRecord{}
	}
	extent.noted[source] = &notedRecord{ClosingRecord: record, counter: recorder.nextCounter}
	recorder.addNote(recording.AppendClosingRecord([]byte{noteVersion, byte(closingNote)}, record))
	recorder.flushTime = min(recorder.flushTime, now.Add(promptFlushDelay))
	return false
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
