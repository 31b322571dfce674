package segment

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/record"
	"example.com/meshrelay/internal/recording/ranges"
)

var (
	indexFormat     = record.Format{Magic: "MRIX", Version: 1}
	ledgerFormat    = record.Format{Magic: "MRLG", Version: 1}
	tombstoneFormat = record.Format{Magic: "MRDL", Version: 2}
	// A tombstone of version 1 has no content.
	version1TombstoneFormat = record.Format{Magic: "MRDL", Version: 1}
)

func appendWholeSet(buffer []byte, set ranges.Set) []byte {
	buffer, _ = ranges.AppendSet(buffer, set, math.MaxInt)
	return buffer
}

// Index lists the chunks of a segment that is no longer appended to.
type Index struct {
	// SizeBytes is the length of the segment.
	SizeBytes int64
	Chunks    ranges.Set
}

// EncodeIndex returns the contents of an IndexFile.
func EncodeIndex(index Index) []byte {
	return indexFormat.AppendEnvelope(nil, appendWholeSet(binary.AppendUvarint(nil, uint64(index.SizeBytes)), index.Chunks))
}

// ParseIndex decodes an IndexFile.
func ParseIndex(data []byte) (Index, error) {
	content, envelopeError := indexFormat.ParseEnvelope(data)
	reader := binenc.NewReader(content)
	sizeBytes := reader.ReadUvarint()
	chunks, err := ranges.ReadSet(&reader)
	if envelopeError != nil || err != nil {
		return Index{}, fmt.Errorf("parse segment index: %w", cmp.Or(envelopeError, err))
	}
	return Index{SizeBytes: int64(sizeBytes), Chunks: chunks}, nil
}

// Ledger lists the chunks of a meeting that a server knows to have been acknowledged. It outlives the segments,
// so the loss of a segment is never mistaken for a shorter recording.
type Ledger struct {
	// Held is in this server's segments. Missing is not, but was durable here or on another server.
	Held, Missing ranges.Set
	// IsFinal is true if the server was not stale at some time after the meeting was over. So the disk is not an old one
	// from before the meeting's end.
	IsFinal bool
	// Version1 has what version 1 recorded on this disk, until the server knows that no sibling has deleted the meeting.
	Version1 ranges.Set
	// Seal is empty in the files of releases without seals.
	Seal Seal
	// IsRestored is true if a disk of the region was restored from a backup that the region had not sealed. The region then cannot
	// know what it has saved, and does not seal the meeting.
	IsRestored bool
}

// IsEmpty reports whether ledger needs no file.
func (ledger Ledger) IsEmpty() bool {
	return len(ledger.Held)+len(ledger.Missing) == 0 && ledger.Seal.IsEmpty() && !ledger.IsRestored
}

// EncodeLedger returns the contents of a LedgerFile.
func EncodeLedger(ledger Ledger) []byte {
	flags := []byte{0}
	if ledger.IsFinal {
		flags[0] = 1
	}
	content := appendWholeSet(appendWholeSet(flags, ledger.Held), ledger.Missing)
	hasSeal := !ledger.Seal.IsEmpty() || ledger.IsRestored
	if len(ledger.Version1) > 0 || hasSeal {
		content = appendWholeSet(content, ledger.Version1)
	}
	if hasSeal {
		content = AppendSeal(binenc.AppendBool(content, ledger.IsRestored), ledger.Seal)
	}
	return ledgerFormat.AppendEnvelope(nil, content)
}

// ParseLedger decodes a LedgerFile.
func ParseLedger(data []byte) (Ledger, error) {
	content, envelopeError := ledgerFormat.ParseEnvelope(data)
	reader := binenc.NewReader(content)
	ledger := Ledger{IsFinal: reader.ReadUint8() == 1}
	var heldError, missingError, version1Error, sealError error
	ledger.Held, heldError = ranges.ReadSet(&reader)
	ledger.Missing, missingError = ranges.ReadSet(&reader)
	if reader.GetRemainingBytes() > 0 {
		ledger.Version1, version1Error = ranges.ReadSet(&reader)
	}
	if reader.GetRemainingBytes() > 0 {
		ledger.IsRestored = reader.ReadBool()
		ledger.Seal, sealError = ReadSeal(&reader)
	}
	if err := cmp.Or(envelopeError, heldError, missingError, version1Error, sealError); err != nil {
		return Ledger{}, fmt.Errorf("parse recording ledger: %w", err)
	}
	return ledger, nil
}

// Tombstone is what has been deleted of a meeting. Two tombstones merge into the union of their chunks and the
// higher generation. Only Chunks ever removes data, so a tombstone cannot affect what is recorded after it.
type Tombstone struct {
	// Generation is odd while the meeting is closed: it is over, and nothing more is recorded or reported.
	// A server that runs the meeting again increments it.
	Generation uint32
	// Timing belongs to Generation. Of two tombstones of one generation, the higher value counts.
	Timing DeletionTiming
	Chunks ranges.Set
}

// DeletionTiming tells whether a meeting had ended when its tombstone was closed.
type DeletionTiming uint8

// The values of DeletionTiming. An open tombstone, and a file without that field, has UnknownTiming.
const (
	UnknownTiming DeletionTiming = iota
	BeforeEnd
	AfterEnd
)

// IsClosed reports whether the meeting was deleted after it was over, and has not run since.
func (tombstone Tombstone) IsClosed() bool { return tombstone.Generation%2 == 1 }

// EncodeTombstone returns the contents of a TombstoneFile.
func EncodeTombstone(tombstone Tombstone) []byte {
	content := appendWholeSet(binary.BigEndian.AppendUint32(nil, tombstone.Generation), tombstone.Chunks)
	if tombstone.Timing != UnknownTiming {
		content = append(content, byte(tombstone.Timing))
	}
	return tombstoneFormat.AppendEnvelope(nil, content)
}

// ParseTombstone decodes a TombstoneFile.
func ParseTombstone(data []byte) (Tombstone, error) {
	if _, err := version1TombstoneFormat.ParseEnvelope(data); err == nil {
		return Tombstone{Generation: 1}, nil
	}
	content, envelopeError := tombstoneFormat.ParseEnvelope(data)
	reader := binenc.NewReader(content)
	generation := reader.ReadUint32()
	chunks, err := ranges.ReadSet(&reader)
	if envelopeError != nil || err != nil {
		return Tombstone{}, fmt.Errorf("parse tombstone: %w", cmp.Or(envelopeError, err))
	}
	tombstone := Tombstone{Generation: generation, Chunks: chunks}
	if reader.GetRemainingBytes() > 0 {
		tombstone.Timing = DeletionTiming(reader.ReadUint8())
	}
	return tombstone, nil
}
