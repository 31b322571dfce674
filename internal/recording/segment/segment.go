// Package segment defines the recording's files: append-only segments of checksummed chunks, their
// indexes, a meeting's ledger and tombstone, and their names. docs/reference/file-formats.md has the layouts.
package segment

import (
	"encoding/binary"
	"fmt"
	"math"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/record"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
)

const (
	// TargetFileBytes is the size at which writers start a new segment. It is the unit in which siblings and
	// exports read the log.
	TargetFileBytes = 4 << 20
	// MaxFileBytes bounds a file that a reader loads.
	MaxFileBytes = 8 << 20
	// HeaderBytes is the size of the start of a segment, before its records.
	HeaderBytes = record.HeaderBytes
	// RecordOverheadBytes is the size of a record without its chunk body.
	RecordOverheadBytes = record.OverheadBytes + chunkIDBytes

	chunkIDBytes = media.StreamIDBytes + 4
)

var segmentFormat = record.Format{Magic: "MRSG", Version: 1, FixedBytes: chunkIDBytes, MaxBytes: chunkIDBytes + media.MaxBodyBytes}

// Salt is the random initial value of a segment's record checksums.
type Salt = record.Salt

// AppendHeader appends the start of a segment.
func AppendHeader(buffer []byte, salt Salt) []byte { return segmentFormat.AppendHeader(buffer, salt) }

// ParseHeader decodes the header at the start of data.
func ParseHeader(data []byte) (Salt, error) {
	salt, err := segmentFormat.ParseHeader(data)
	if err != nil {
		return 0, fmt.Errorf("parse segment header: %w", err)
	}
	return salt, nil
}

// IsStorable reports whether a record can hold chunk.
func IsStorable(chunk media.Chunk) bool {
	return len(chunk.Body) > 0 && len(chunk.Body) <= media.MaxBodyBytes && chunk.Counter < math.MaxUint32
}

// AppendChunk appends the identity and the body of chunk.
func AppendChunk(buffer []byte, chunk media.Chunk) []byte {
	return append(binary.BigEndian.AppendUint32(media.AppendStreamID(buffer, chunk.Stream), chunk.Counter), chunk.Body...)
}

// ReadChunk reads what AppendChunk wrote, to the end of the input. The body aliases the input.
func ReadChunk(reader *binenc.Reader) media.Chunk {
	return media.Chunk{Stream: media.ReadUncheckedStreamID(reader), Counter: reader.ReadUint32(), Body: reader.ReadRest()}
}

// AppendRecord appends the record of chunk, which must satisfy IsStorable.
func AppendRecord(buffer []byte, salt Salt, chunk media.Chunk) []byte {
	var id [chunkIDBytes]byte
	return segmentFormat.AppendRecord(buffer, salt, AppendChunk(id[:0], media.Chunk{Stream: chunk.Stream, Counter: chunk.Counter}), chunk.Body)
}

// ParseRecord decodes the record at the start of data, which takes RecordOverheadBytes more than the
// chunk's body. The body aliases data.
func ParseRecord(data []byte, salt Salt) (chunk media.Chunk, isValid bool) {
	reader := binenc.NewReader(segmentFormat.ParseRecord(data, salt))
	chunk = ReadChunk(&reader)
	return chunk, IsStorable(chunk)
}

// Contents is what a scan found in a segment.
type Contents struct {
	// Chunks has the valid records in file order. The bodies alias the file's data.
	Chunks []media.Chunk
	// Damage describes the bytes that were skipped, or is nil.
	Damage error
	// HasInteriorDamage is true if a valid record follows skipped bytes, which an interrupted append does not explain.
	HasInteriorDamage bool
}

// ScanFile reads a segment. Damage costs only the records that it touches, and is reported in the result.
// The only error is an unknown version.
func ScanFile(data []byte) (Contents, error) {
	scanned, err := segmentFormat.ScanFile(data)
	if err != nil {
		return Contents{}, fmt.Errorf("parse segment header: %w", err)
	}
	contents := Contents{
		Chunks: make([]media.Chunk, 0, len(scanned.Payloads)), Damage: scanned.GetDamageError(),
		HasInteriorDamage: len(scanned.Damage) > 0 && scanned.Damage[0].End < len(data),
	}
	for _, payload := range scanned.Payloads {
		reader := binenc.NewReader(payload)
		if chunk := ReadChunk(&reader); IsStorable(chunk) {
			contents.Chunks = append(contents.Chunks, chunk)
		}
	}
	return contents, nil
}

// GetChunkSet returns the identities of the chunks.
func (contents Contents) GetChunkSet() (set ranges.Set) {
	for _, chunk := range contents.Chunks {
		set.AddCounter(chunk.Stream, chunk.Counter)
	}
	return set
}

// EstimateWrittenChunks returns the chunks that the segment held before its damage, as far as the segment alone
// shows that. It is for a segment that has neither an index nor a ledger.
func (contents Contents) EstimateWrittenChunks() ranges.Set {
	if !contents.HasInteriorDamage {
		return contents.GetChunkSet()
	}
	return contents.GetChunkSet().GetPrefixes()
}

// EncodeFile returns a segment of chunks, which must satisfy IsStorable.
func EncodeFile(salt Salt, chunks []media.Chunk) []byte {
	sizeBytes := HeaderBytes
	for _, chunk := range chunks {
		sizeBytes += RecordOverheadBytes + len(chunk.Body)
	}
	data := AppendHeader(make([]byte, 0, sizeBytes), salt)
	for _, chunk := range chunks {
		data = AppendRecord(data, salt, chunk)
	}
	return data
}
