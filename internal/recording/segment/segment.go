// Package segment defines the recording's files: append-only segments of checksummed chunks, their
// indexes, and their names. docs/recording.md has the layouts.
package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"math"

	"example.com/meshrelay/internal/binenc"
	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/recording/ranges"
)

const (
	// Version is the version of every file format of this package.
	Version = 1
	// MaxFileBytes bounds a segment that a reader loads. Writers start a new one well before.
	MaxFileBytes = 8 << 20
	// HeaderBytes is the size of the start of a segment, before its records.
	HeaderBytes = len(segmentMagic) + 1 + 4 + checksumBytes
	// RecordOverheadBytes is the size of a record without its chunk body.
	RecordOverheadBytes = checksumBytes + 2 + media.StreamIDBytes + 4

	segmentMagic  = "MRSG"
	indexMagic    = "MRIX"
	checksumBytes = 4
)

// ErrCorrupt reports a header, a record or an index that is torn or fails its checksum.
var ErrCorrupt = errors.New("wrong magic number or checksum")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// appendEnvelope appends magic, Version, content and their checksum.
func appendEnvelope(buffer []byte, magic string, content []byte) []byte {
	start := len(buffer)
	buffer = append(append(append(buffer, magic...), Version), content...)
	return binary.BigEndian.AppendUint32(buffer, crc32.Checksum(buffer[start:], castagnoliTable))
}

// parseEnvelope returns the content that appendEnvelope wrote.
func parseEnvelope(data []byte, magic string) ([]byte, error) {
	end := len(data) - checksumBytes
	if end <= len(magic) || !bytes.HasPrefix(data, []byte(magic)) ||
		crc32.Checksum(data[:end], castagnoliTable) != binary.BigEndian.Uint32(data[end:]) {
		return nil, ErrCorrupt
	}
	if version := data[len(magic)]; version != Version {
		return nil, fmt.Errorf("format version is %d, expected %d", version, Version)
	}
	return data[len(magic)+1 : end], nil
}

// Salt is the random initial value of a segment's record checksums. A scan that searches for the next
// record after a torn one therefore never accepts a record embedded in a payload.
type Salt uint32

// AppendHeader appends the start of a segment.
func AppendHeader(buffer []byte, salt Salt) []byte {
	return appendEnvelope(buffer, segmentMagic, binary.BigEndian.AppendUint32(nil, uint32(salt)))
}

// ParseHeader decodes the header at the start of data.
func ParseHeader(data []byte) (Salt, error) {
	if len(data) < HeaderBytes {
		return 0, fmt.Errorf("parse segment header: %w", ErrCorrupt)
	}
	content, err := parseEnvelope(data[:HeaderBytes], segmentMagic)
	if err != nil {
		return 0, fmt.Errorf("parse segment header: %w", err)
	}
	return Salt(binary.BigEndian.Uint32(content)), nil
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
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint32(buffer, 0)
	buffer = AppendChunk(binary.BigEndian.AppendUint16(buffer, uint16(len(chunk.Body))), chunk)
	binary.BigEndian.PutUint32(buffer[start:], crc32.Update(uint32(salt), castagnoliTable, buffer[start+checksumBytes:]))
	return buffer
}

// ParseRecord decodes the record at the start of data, which takes RecordOverheadBytes more than the
// chunk's body. The body aliases data.
func ParseRecord(data []byte, salt Salt) (chunk media.Chunk, isValid bool) {
	if len(data) < RecordOverheadBytes {
		return media.Chunk{}, false
	}
	bodyBytes := int(binary.BigEndian.Uint16(data[checksumBytes:]))
	end := RecordOverheadBytes + bodyBytes
	if bodyBytes == 0 || bodyBytes > media.MaxBodyBytes || end > len(data) ||
		crc32.Update(uint32(salt), castagnoliTable, data[checksumBytes:end]) != binary.BigEndian.Uint32(data) {
		return media.Chunk{}, false
	}
	reader := binenc.NewReader(data[checksumBytes+2 : end])
	chunk = ReadChunk(&reader)
	return chunk, IsStorable(chunk)
}

// ScanChunks returns an iterator over the valid records of a segment file, in file order. It passes
// over torn or corrupt bytes, so damage costs only the records that it touches. A file with a torn
// header has no records. The only error is an unknown version. The bodies alias data.
func ScanChunks(data []byte) (iter.Seq[media.Chunk], error) {
	salt, err := ParseHeader(data)
	if errors.Is(err, ErrCorrupt) {
		return func(func(media.Chunk) bool) {}, nil
	}
	if err != nil {
		return nil, err
	}
	return func(yield func(media.Chunk) bool) {
		for rest := data[HeaderBytes:]; len(rest) > RecordOverheadBytes; {
			chunk, isValid := ParseRecord(rest, salt)
			if !isValid {
				rest = rest[1:]
				continue
			}
			if !yield(chunk) {
				return
			}
			rest = rest[RecordOverheadBytes+len(chunk.Body):]
		}
	}, nil
}

// Index lists the chunks of a segment that is no longer appended to. It only saves scanning the segment.
type Index struct {
	// SizeBytes is the length of the segment.
	SizeBytes int64
	Chunks    ranges.Set
}

// EncodeIndex returns the contents of an index file.
func EncodeIndex(index Index) []byte {
	content, _ := ranges.AppendSet(binary.AppendUvarint(nil, uint64(index.SizeBytes)), index.Chunks, math.MaxInt)
	return appendEnvelope(nil, indexMagic, content)
}

// ParseIndex decodes an index file.
func ParseIndex(data []byte) (Index, error) {
	content, err := parseEnvelope(data, indexMagic)
	if err != nil {
		return Index{}, fmt.Errorf("parse segment index: %w", err)
	}
	reader := binenc.NewReader(content)
	index := Index{SizeBytes: int64(reader.ReadUvarint())}
	if index.Chunks, err = ranges.ReadSet(&reader); err != nil {
		return Index{}, fmt.Errorf("parse segment index: %w", err)
	}
	return index, nil
}
