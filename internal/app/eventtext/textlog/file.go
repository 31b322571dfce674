// Package textlog stores each meeting's captions, questions and votes as a grow-only set of opaque records, which every
// server of a deployment holds.
//
// A record is named by its origin, which is one start of one server, and its index there. So a Vector describes what a
// server holds, no server is a leader, and the order of arrival does not matter.
package textlog

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"strings"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/record"
)

const (
	// DirectoryName is the subdirectory of a data directory that holds the logs.
	DirectoryName = "text"
	// MaxRecordCount bounds a meeting's log. It holds 40 votes of each of 100,000 people.
	MaxRecordCount = 1 << 22
	// MaxFileBytes is above the size of MaxRecordCount votes and the questions.
	MaxFileBytes = 1 << 30
	// MaxPayloadBytes leaves room for the origin and the index in a file's record.
	MaxPayloadBytes = record.MaxPayloadBytes - 16
)

var fileFormat = record.Format{Magic: "MRTX", Version: 1}

// Origin is random.
type Origin uint64

// Vector has the length of the contiguous prefix of each origin's records.
type Vector map[Origin]int

func (vector Vector) includesVector(other Vector) bool {
	for origin, count := range other {
		if vector[origin] < count {
			return false
		}
	}
	return true
}

func (vector Vector) addVector(other Vector) {
	for origin, count := range other {
		vector[origin] = max(vector[origin], count)
	}
}

// GetFilePath returns the path of the log of meeting in a data directory, with slashes.
func GetFilePath(meeting string) string {
	return DirectoryName + "/" + hex.EncodeToString([]byte(meeting))
}

// ParseFilePath is the inverse of GetFilePath.
func ParseFilePath(path string) (meeting string, isValid bool) {
	name, isValid := strings.CutPrefix(path, DirectoryName+"/")
	decoded, err := hex.DecodeString(name)
	return string(decoded), isValid && err == nil
}

type entry struct {
	origin  Origin
	index   int
	payload []byte
}

func (source entry) getName() [12]byte {
	return [12]byte(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(source.origin)), uint32(source.index)))
}

func encodeEntry(source entry) []byte {
	return append(binary.AppendUvarint(binary.BigEndian.AppendUint64(nil, uint64(source.origin)), uint64(source.index)), source.payload...)
}

func parseEntry(encoded []byte) (entry, error) {
	reader := binenc.NewReader(encoded)
	origin, index, payload := Origin(reader.ReadUint64()), reader.ReadUvarint(), reader.ReadRest()
	if reader.GetError() != nil || index >= MaxRecordCount || len(payload) == 0 || len(payload) > MaxPayloadBytes {
		return entry{}, fmt.Errorf("parse text record: index is %d and payload is %d bytes, expected below %d and 1 to %d", index, len(payload), MaxRecordCount, MaxPayloadBytes)
	}
	return entry{origin: origin, index: int(index), payload: payload}, nil
}

// scanFile calls visit for each intact record in data, and returns the damaged spans.
func scanFile(data []byte, visit func(next entry)) ([]record.Span, error) {
	contents, err := fileFormat.ScanFile(data)
	if err != nil {
		return nil, err
	}
	for _, encoded := range contents.Payloads {
		next, err := parseEntry(encoded)
		if err != nil {
			return nil, err
		}
		visit(next)
	}
	return contents.Damage, nil
}

// RedactFile returns a file with the result of redactRecord for each intact record in data. A record has the same name in each
// server's file. If data is damaged, so is the end of the result.
func RedactFile(data []byte, redactRecord func(name [12]byte, payload []byte) []byte) ([]byte, error) {
	salt := record.Salt(rand.Uint32())
	redacted := fileFormat.AppendHeader(nil, salt)
	damage, err := scanFile(data, func(next entry) {
		next.payload = redactRecord(next.getName(), next.payload)
		redacted = fileFormat.AppendRecord(redacted, salt, encodeEntry(next))
	})
	if len(damage) > 0 {
		redacted = append(redacted, 0)
	}
	return redacted, err
}

// recordSet has each origin's payloads by index. A missing one is nil.
type recordSet map[Origin][][]byte

func (records recordSet) addEntry(added entry) (isNew bool) {
	payloads := records[added.origin]
	if lackingCount := added.index + 1 - len(payloads); lackingCount > 0 {
		payloads = append(payloads, make([][]byte, lackingCount)...)
		records[added.origin] = payloads
	}
	if isNew = payloads[added.index] == nil; isNew {
		payloads[added.index] = added.payload
	}
	return isNew
}
