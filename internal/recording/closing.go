package recording

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
)

// AirState tells whether an epoch can have on-air chunks beyond those of its ClosingRecord. Stored records hold the values.
type AirState uint8

// Every state but AirOpen closes the record.
const (
	// AirOpen means that the program has a source, and is on air or does not know.
	AirOpen AirState = iota
	// AirIdle means that it has no source, or that another program has its speaker ID.
	AirIdle
	// AirOff means that a server has told it that it is off air.
	AirOff
	// AirEnded means that a server has told it of the meeting's end.
	AirEnded
	// AirFinished means that it has gone on to another epoch.
	AirFinished
	airStateCount
)

// ClosingFlags is a set of facts that stay true once any version of a ClosingRecord has stated them.
type ClosingFlags uint8

const (
	// Recovered means that a later start has read the record from the disk, so its program has stopped.
	Recovered ClosingFlags = 1 << iota
	// Unreadable means that a later start knew of the epoch, and could not read its record.
	Unreadable
	// FollowsLoss means that an earlier start on that computer had on-air chunks that reached no disk.
	FollowsLoss
	// Resent means that a later start has read the whole spool and saved it, so no further chunk will come.
	Resent
)

const (
	// maxClosingRangeCount bounds ClosingRecord.Chunks, so that two records fit MaxClosingBytes.
	maxClosingRangeCount = 12
	// revisionFactor is the unit of the count of revisions in the field that counts the ranges.
	revisionFactor = 16
	// MaxClosingBytes bounds the encoding of the records in one message.
	MaxClosingBytes = 500
)

// ClosingRecord is a program's statement of the on-air media of one epoch. The program keeps it on its disk, and each later start
// there sends it again.
type ClosingRecord struct {
	Speaker media.SpeakerID
	Epoch   media.Epoch
	// PreviousEpoch is the one before it on the same disk, or 0.
	PreviousEpoch media.Epoch
	// Version rises with each change. It is 0 if nothing is known beyond the epoch and Flags.
	Version uint32
	State   AirState
	Flags   ClosingFlags
	// StartTimestamp is the epoch's start. EndTimestamp is the end of its input: the program had numbered every frame from before it.
	StartTimestamp, EndTimestamp uint32
	// Chunks has every chunk up to EndTimestamp that is marked as on air. Of many periods, it also has those between the oldest.
	Chunks ranges.Set
	// Revisions corrects the source times of an encoder's frames.
	Revisions Revisions
}

// IsClosed reports whether the epoch has no on-air chunk beyond Chunks, as far as its disk shows. A record that only the servers have can
// be outdated.
func (record *ClosingRecord) IsClosed() bool {
	return record.State == AirEnded || record.State == AirFinished || record.State != AirOpen && record.Flags&(Unreadable|Recovered) != Unreadable
}

// AddChunk adds an on-air chunk of the epoch.
func (record *ClosingRecord) AddChunk(stream media.StreamID, counter uint32) {
	record.Chunks.AddCounter(stream, counter)
	for index := 1; len(record.Chunks) > maxClosingRangeCount; index++ {
		if earlier, later := record.Chunks[index-1], record.Chunks[index]; earlier.Stream == later.Stream {
			record.Chunks.AddRange(ranges.Range{Stream: later.Stream, First: earlier.End, End: later.First})
		}
	}
}

// AppendClosingRecord appends the encoding of record to buffer.
func AppendClosingRecord(buffer []byte, record ClosingRecord) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, byte(record.State), byte(record.Flags)), uint64(record.Epoch))
	revisions := slices.DeleteFunc(record.Revisions[:], func(revision Revision) bool { return revision.Duration == 0 })
	fields := []uint64{
		uint64(record.Speaker), uint64(record.PreviousEpoch), uint64(record.Version), uint64(record.StartTimestamp), uint64(record.EndTimestamp),
		uint64(len(record.Chunks) + revisionFactor*len(revisions)),
	}
	for _, revision := range revisions {
		fields = append(fields, uint64(revision.First), uint64(revision.End), uint64(revision.Duration))
	}
	for _, part := range record.Chunks {
		fields = append(fields, uint64(part.Stream.Kind), uint64(part.First), uint64(part.End))
	}
	for _, field := range fields {
		buffer = binary.AppendUvarint(buffer, field)
	}
	return buffer
}

// ReadClosingRecord decodes a result of AppendClosingRecord.
func ReadClosingRecord(reader *binenc.Reader) (ClosingRecord, error) {
	record := ClosingRecord{State: AirState(reader.ReadUint8()), Flags: ClosingFlags(reader.ReadUint8()), Epoch: media.Epoch(reader.ReadUint64())}
	var err error
	readField := func(name string, maxValue uint64) uint64 {
		value := reader.ReadUvarint()
		if value > maxValue {
			err, value = cmp.Or(err, fmt.Errorf("%s is %d, expected at most %d", name, value, maxValue)), 0
		}
		return value
	}
	readUint32 := func(name string) uint32 { return uint32(readField(name, math.MaxUint32)) }
	record.Speaker, record.PreviousEpoch = media.SpeakerID(readField("speaker", uint64(media.MaxSpeakerID))), media.Epoch(reader.ReadUvarint())
	record.Version, record.StartTimestamp, record.EndTimestamp = readUint32("version"), readUint32("start"), readUint32("end")
	counts := readField("count of ranges and revisions", uint64(maxClosingRangeCount+revisionFactor*len(record.Revisions)))
	if counts%revisionFactor > maxClosingRangeCount {
		err = cmp.Or(err, fmt.Errorf("range count is %d, expected at most %d", counts%revisionFactor, maxClosingRangeCount))
	}
	for index := range counts / revisionFactor {
		record.Revisions[index] = Revision{First: readUint32("first timestamp"), End: readUint32("end timestamp"), Duration: uint32(readField("revision", MaxRevisionDuration))}
	}
	for range counts % revisionFactor {
		stream := media.StreamID{Speaker: record.Speaker, Epoch: record.Epoch, Kind: media.Kind(readField("kind", media.RecordedKindCount-1))}
		record.Chunks.AddRange(ranges.Range{Stream: stream, First: readUint32("first counter"), End: readUint32("end counter")})
	}
	if record.State >= airStateCount {
		err = fmt.Errorf("state is %d, expected below %d", record.State, airStateCount)
	}
	if err = cmp.Or(reader.GetError(), err); err != nil {
		return ClosingRecord{}, fmt.Errorf("read closing record: %w", err)
	}
	return record, nil
}

// ClosingRecords has one record for each epoch, sorted by speaker and epoch. Copies merge in any order to the same value.
type ClosingRecords []ClosingRecord

// FindRecord returns the index at which the record of the epoch is or belongs.
func (records ClosingRecords) FindRecord(speaker media.SpeakerID, epoch media.Epoch) (index int, isFound bool) {
	return slices.BinarySearchFunc(records, epoch, func(record ClosingRecord, epoch media.Epoch) int {
		return cmp.Or(cmp.Compare(record.Speaker, speaker), cmp.Compare(record.Epoch, epoch))
	})
}

// MergeRecord keeps the highest version with the flags of all, and reports whether records has changed. It does not retain added.Chunks.
func (records *ClosingRecords) MergeRecord(added ClosingRecord) (hasChanged bool) {
	index, isFound := records.FindRecord(added.Speaker, added.Epoch)
	if !isFound {
		*records = slices.Insert(*records, index, ClosingRecord{Speaker: added.Speaker, Epoch: added.Epoch})
	}
	kept := &(*records)[index]
	flags := kept.Flags | added.Flags
	hasChanged = !isFound || flags != kept.Flags || added.Version > kept.Version
	if added.Version > kept.Version {
		*kept = added
		kept.Chunks = slices.Clone(added.Chunks)
	}
	kept.Flags = flags
	return hasChanged
}

// AppendClosingRecords appends a count and the records, which can be in any order.
func AppendClosingRecords(buffer []byte, records []ClosingRecord) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(records)))
	for _, record := range records {
		buffer = AppendClosingRecord(buffer, record)
	}
	return buffer
}

// ReadClosingRecords decodes a result of AppendClosingRecords.
func ReadClosingRecords(reader *binenc.Reader) (records []ClosingRecord, err error) {
	for range reader.ReadUvarint() {
		record, err := ReadClosingRecord(reader)
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, reader.GetError()
}
