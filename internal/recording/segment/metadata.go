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
	ledgerFormat    = record.Format{Magic: "MRLG", Version: 3}
	tombstoneFormat = record.Format{Magic: "MRDL", Version: 3}
	// Earlier ledgers differ in their seal; see readVersion1Seal and readVersion2Seal.
	version2LedgerFormat = record.Format{Magic: "MRLG", Version: 2}
	version1LedgerFormat = record.Format{Magic: "MRLG", Version: 1}
	// A tombstone of version 2 has a generation (4 bytes), the chunks and an optional byte. One of version 1 has no content.
	version2TombstoneFormat = record.Format{Magic: "MRDL", Version: 2}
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
	// know what it has saved, and signs only as GetRestoredName.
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

// ParseLedger decodes a LedgerFile of any version.
func ParseLedger(data []byte) (Ledger, error) {
	content, envelopeError := ledgerFormat.ParseEnvelope(data)
	readSeal := ReadSeal
	if oldContent, err := version2LedgerFormat.ParseEnvelope(data); err == nil {
		content, envelopeError, readSeal = oldContent, nil, readVersion2Seal
	}
	if oldContent, err := version1LedgerFormat.ParseEnvelope(data); err == nil {
		content, envelopeError, readSeal = oldContent, nil, readVersion1Seal
	}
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
		ledger.Seal, sealError = readSeal(&reader)
	}
	if err := cmp.Or(envelopeError, heldError, missingError, version1Error, sealError); err != nil {
		return Ledger{}, fmt.Errorf("parse recording ledger: %w", err)
	}
	return ledger, nil
}

// Tombstone is what has been deleted of a meeting. Two tombstones merge into the union of their chunks and the higher scope.
type Tombstone struct {
	Scope  DeletionScope
	Chunks ranges.Set
}

// DeletionScope is how much a tombstone covers. Stored files hold the values.
type DeletionScope uint8

const (
	// NoDeletion is the scope of a meeting without a tombstone.
	NoDeletion DeletionScope = iota
	// ListedChunks cannot affect what is recorded later. It is also the scope of every tombstone of version 1 or 2, since a
	// later meeting can have had the same name.
	ListedChunks
	// WholeMeeting is final: it covers every chunk and the report, and nothing is recorded under the meeting's name again.
	WholeMeeting
)

// EncodeTombstone returns the contents of a TombstoneFile.
func EncodeTombstone(tombstone Tombstone) []byte {
	return tombstoneFormat.AppendEnvelope(nil, appendWholeSet([]byte{byte(tombstone.Scope)}, tombstone.Chunks))
}

// Merge adds other to the tombstone, and reports whether that has changed it. It does not modify the memory of the earlier Chunks.
func (tombstone *Tombstone) Merge(other Tombstone) (hasChanged bool) {
	if other.Scope <= tombstone.Scope && len(other.Chunks.GetDifference(tombstone.Chunks)) == 0 {
		return false
	}
	tombstone.Scope, tombstone.Chunks = max(tombstone.Scope, other.Scope), tombstone.Chunks.GetUnion(other.Chunks)
	return true
}

// ParseTombstone decodes a TombstoneFile of any version.
func ParseTombstone(data []byte) (Tombstone, error) {
	if _, err := version1TombstoneFormat.ParseEnvelope(data); err == nil {
		return Tombstone{Scope: ListedChunks}, nil
	}
	const generationBytes = 4
	content, envelopeError := tombstoneFormat.ParseEnvelope(data)
	if oldContent, err := version2TombstoneFormat.ParseEnvelope(data); err == nil && len(oldContent) >= generationBytes {
		content, envelopeError = append([]byte{byte(ListedChunks)}, oldContent[generationBytes:]...), nil
	}
	reader := binenc.NewReader(content)
	scope := DeletionScope(reader.ReadUint8())
	chunks, err := ranges.ReadSet(&reader)
	if err := cmp.Or(envelopeError, err, scope.Validate()); err != nil {
		return Tombstone{}, fmt.Errorf("parse tombstone: %w", err)
	}
	return Tombstone{Scope: scope, Chunks: chunks}, nil
}

// Validate returns an error unless scope is that of a stored or sent tombstone.
func (scope DeletionScope) Validate() error {
	if scope != ListedChunks && scope != WholeMeeting {
		return fmt.Errorf("deletion scope is %d, expected %d or %d", scope, ListedChunks, WholeMeeting)
	}
	return nil
}
