package history

import (
	"math"
	"slices"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/ranges"
)

// Extent tells from the notes and chunks of all servers how far the speakers' on-air media extends. The zero value is ready for use.
type Extent struct {
	records recording.ClosingRecords
	// notesAfterEnd has the counters of each history stream that follow its endNote.
	notesAfterEnd ranges.Set
	// onAirChunks has the prefix of each stream up to its last chunk that is marked as on air.
	onAirChunks ranges.Set
	counters    counterIndex
	version2    version2Reports
}

// AddChunk takes any chunk of the meeting, a note or media. It ignores a malformed one.
func (extent *Extent) AddChunk(chunk media.Chunk) {
	if IsHistoryStream(chunk.Stream) {
		extent.AddNote(chunk)
	} else if header, _, err := media.ParseBody(chunk.Body); err == nil {
		extent.counters.addChunk(chunk, header)
		if extent.version2.addChunk(chunk, header); header.Mark == media.OnAir {
			extent.onAirChunks.AddRange(ranges.Range{Stream: chunk.Stream, End: chunk.Counter + 1})
		}
	}
}

// AddNote takes any chunk of a history stream. It ignores a malformed one.
func (extent *Extent) AddNote(note media.Chunk) {
	reader := binenc.NewReader(note.Body)
	switch _, kind := reader.ReadUint8(), noteType(reader.ReadUint8()); kind {
	case endNote:
		extent.notesAfterEnd.AddRange(ranges.Range{Stream: note.Stream, First: note.Counter + 1, End: math.MaxUint32})
	case closingNote:
		if record, err := recording.ReadClosingRecord(&reader); err == nil {
			extent.records.MergeRecord(record)
		}
	case reportNote:
		extent.version2.readNote(&reader)
	default:
	}
}

// AddClosingRecords takes the records of other regions.
func (extent *Extent) AddClosingRecords(records recording.ClosingRecords) {
	for _, record := range records {
		extent.records.MergeRecord(record)
	}
}

// GetClosingRecords returns the latest record of each epoch. The caller must not modify them.
func (extent *Extent) GetClosingRecords() recording.ClosingRecords { return extent.records }

// FindAbandonedEpoch returns the latest epoch of speaker whose record is open, and after which another program has taken the ID without
// that record on its disk. It is 0 without one.
func (extent *Extent) FindAbandonedEpoch(speaker media.SpeakerID) media.Epoch {
	first, _ := extent.records.FindRecord(speaker, 0)
	end, _ := extent.records.FindRecord(speaker, math.MaxUint64)
	for _, record := range slices.Backward(extent.records[first:max(end-1, first)]) {
		if record.State == recording.AirOpen && record.Flags&recording.Recovered == 0 && !record.Epoch.IsOffline() {
			return record.Epoch
		}
	}
	return 0
}

// GetChunksAfterEnd returns the counters that follow the programme in each stream whose author knew of the meeting's end.
func (extent *Extent) GetChunksAfterEnd() ranges.Set {
	chunks, hasEnded := extent.notesAfterEnd.GetUnion(extent.version2.getChunksAfterEnd()), map[media.SpeakerID]bool{}
	for _, record := range extent.records {
		hasEnded[record.Speaker] = hasEnded[record.Speaker] || record.State == recording.AirEnded
	}
	for _, record := range extent.records {
		if record.State == recording.AirEnded || record.State == recording.AirFinished && hasEnded[record.Speaker] {
			chunks.AddSet(getRecordSource(record).getTimestampsFrom(0).GetDifference(record.Chunks.GetPrefixes())) // As counters, those are all chunks.
		}
	}
	return chunks
}

func getRecordSource(record recording.ClosingRecord) Source {
	return Source{Speaker: record.Speaker, Epoch: record.Epoch}
}
