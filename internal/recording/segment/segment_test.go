package segment_test

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"reflect"
	"slices"
	"testing"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/testutil"
)

const salt = 0x01020304

// encodeExample returns a segment of five records, and the offset at which each ends. Every body embeds a
// valid record of another salt.
func encodeExample() (data []byte, chunks []media.Chunk, ends []int) {
	data = segment.AppendHeader(nil, salt)
	for counter := range uint32(5) {
		chunk := media.Chunk{Stream: media.StreamID{Speaker: 1}, Counter: counter}
		chunk.Body = segment.AppendRecord([]byte{1}, 0, media.Chunk{Stream: media.StreamID{Speaker: 2}, Body: []byte{9}})
		data = segment.AppendRecord(data, salt, chunk)
		chunks, ends = append(chunks, chunk), append(ends, len(data))
	}
	return data, chunks, ends
}

func checkScan(t *testing.T, data []byte, expected []media.Chunk) {
	t.Helper()
	scanned, err := segment.ScanFile(data)
	testutil.CheckNoError(t, err)
	if actual := scanned.Chunks; !slices.EqualFunc(actual, expected,
		func(left, right media.Chunk) bool { return reflect.DeepEqual(left, right) }) {
		t.Fatalf("%x has %v, expected %v", data, actual, expected)
	}
}

func TestDamageCostsOnlyTheRecordThatItTouches(t *testing.T) {
	data, chunks, ends := encodeExample()
	for offset := range data {
		index, _ := slices.BinarySearch(ends, offset+1)
		checkScan(t, data[:offset], chunks[:index])
		checkScan(t, append(slices.Clone(data[:offset]), make([]byte, 512)...), chunks[:index])
		corrupt := slices.Clone(data)
		corrupt[offset] ^= 0x10
		if offset < segment.HeaderBytes {
			checkScan(t, corrupt, chunks)
		} else {
			checkScan(t, corrupt, slices.Delete(slices.Clone(chunks), index, index+1))
		}
	}
}

func TestLaterVersionIsRefused(t *testing.T) {
	header := []byte("MRSG\x02salt")
	_, err := segment.ScanFile(binary.BigEndian.AppendUint32(header, crc32.Checksum(header, crc32.MakeTable(crc32.Castagnoli))))
	testutil.CheckError(t, err, "version is 2, expected 1")
	_, err = segment.ParseIdentity([]byte(`{"version": 2}`))
	testutil.CheckError(t, err, "version is 2, expected 1")
}

func FuzzParseFiles(f *testing.F) {
	example, _, _ := encodeExample()
	f.Add(example)
	f.Add(segment.EncodeLedger(segment.Ledger{Held: ranges.Set{{First: 1, End: 5}}}))
	f.Add(segment.EncodeTombstone(segment.Tombstone{Scope: segment.WholeMeeting, Chunks: ranges.Set{{End: 5}}}))
	f.Add(segment.EncodeIndex(segment.Index{SizeBytes: 9, Chunks: ranges.Set{{First: 1, End: 5}}}))
	f.Add([]byte(`{"version":1,"regions":[{"servers":["a"]}]}`))
	f.Add([]byte(segment.FileName{Meeting: 1, Type: segment.IndexFile}.String()))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = segment.ParseLedger(data)
		_, _ = segment.ParseTombstone(data)
		contents, _ := segment.ScanFile(data)
		if fileSalt, err := segment.ParseHeader(data); err == nil {
			for _, chunk := range contents.Chunks {
				if !bytes.Contains(data, segment.AppendRecord(nil, fileSalt, chunk)) {
					t.Fatalf("the scan returned %v, expected only records of the file", chunk)
				}
			}
		}
		if expected, err := segment.ParseIndex(data); err == nil {
			if actual, err := segment.ParseIndex(segment.EncodeIndex(expected)); err != nil || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("round trip returned %v and error %v, expected %v", actual, err, expected)
			}
		}
		if identity, err := segment.ParseIdentity(data); err == nil && identity.Server >= len(identity.Regions[identity.Region].Servers) {
			t.Fatalf("identity is %+v, expected a listed server", identity)
		}
		if name, isValid := segment.ParseFileName(string(data)); isValid && name.String() != string(data) {
			t.Fatalf("name is %q, expected %q", name, data)
		}
	})
}
