package protocol_test

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/protocol"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
)

func getExampleMessages(set ranges.Set) []protocol.Message {
	chunk := media.Chunk{Stream: set[0].Stream, Counter: 7, Body: make([]byte, media.MaxBodyBytes)}
	closings := []recording.ClosingRecord{
		{Speaker: 3, Epoch: 1, Version: 2, State: recording.AirFinished, Flags: recording.Recovered, StartTimestamp: 4, EndTimestamp: 5, Chunks: set[1:2:2]},
		{Speaker: 3, Epoch: 2, PreviousEpoch: 1, Version: 1},
	}
	return []protocol.Message{
		protocol.Poll{SendTime: 1, Chunks: set, Saved: set[1:]},
		protocol.SealNotice{Meeting: 7, Digest: 8, Seal: segment.Seal{Generation: 2, Signers: []segment.SignerID{3, 4}, Chunks: set[:1], Closings: closings}},
		protocol.ListReply{IsStale: true, Chunks: set},
		protocol.ListReply{IsRestored: true, Chunks: set},
		protocol.ListReply{RefillsReceiver: true, Chunks: set},
		protocol.Poll{SendTime: 1, Chunks: set, Saved: set, Closings: closings},
		protocol.Acknowledgment{SendTime: 1, Health: recording.Healthy, Durable: set, Missing: set, DurableRecords: slices.Repeat([]protocol.RecordVersion{{Epoch: 7, Version: 8, Flags: recording.Resent}}, 25)},
		protocol.Acknowledgment{SendTime: 2, Health: recording.DiskSlow, Durable: set, Missing: set[1:], AbandonedEpoch: 7},
		protocol.Resend{Chunk: chunk},
		protocol.ListRequest{RequestID: 3, Cursor: protocol.Cursor{Meeting: 4, Stream: chunk.Stream, Counter: 5}},
		protocol.ListReply{RequestID: 6, Meeting: 7, HasMoreMeetings: true, Chunks: set},
		protocol.FetchRequest{RequestID: 8, Meeting: 9, IsNewestFirst: true, Chunks: set},
		protocol.Repair{Meeting: 10, Chunk: chunk},
		protocol.FetchReply{RequestID: 11, HasChunks: true},
		protocol.TombstoneNotice{Meeting: 12, Tombstone: segment.Tombstone{Scope: segment.WholeMeeting, Chunks: set}},
		protocol.MissingNotice{Meeting: 14, Chunks: set},
	}
}

func newSet(streamCount int) (set ranges.Set) {
	for index := range streamCount {
		set.AddRange(ranges.Range{Stream: media.StreamID{Speaker: 3, Kind: media.MainVideo, Epoch: media.Epoch(index)}, First: 1 << 30,
			End: math.MaxUint32})
	}
	return set
}

func TestMessagesRoundTripAndRefuseTruncation(t *testing.T) {
	for _, expected := range getExampleMessages(newSet(3)) {
		encoded := expected.AppendEncoding(nil)
		if actual, err := protocol.ParseMessage(encoded); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("round trip returned %+v and error %v, expected %+v", actual, err, expected)
		}
		for length := range min(len(encoded), 15) {
			if actual, err := protocol.ParseMessage(encoded[:length]); err == nil {
				t.Errorf("%x parses as %+v, expected an error", encoded[:length], actual)
			}
		}
	}
}

func TestLargeSetsAreCutToOneDatagram(t *testing.T) {
	for _, message := range getExampleMessages(newSet(1000)) {
		encoded := message.AppendEncoding(nil)
		parsed, err := protocol.ParseMessage(encoded)
		if err != nil || len(encoded) > recording.MaxMessageBytes {
			t.Errorf("%T has %d bytes and error %v, expected at most %d and none", message, len(encoded), err, recording.MaxMessageBytes)
		}
		if page, isPage := parsed.(protocol.ListReply); isPage && !page.HasMoreChunks {
			t.Errorf("a page with %d of 1000 ranges has no HasMoreChunks, expected it", len(page.Chunks))
		}
	}
}

func FuzzParseMessage(f *testing.F) {
	for _, message := range getExampleMessages(newSet(3)) {
		f.Add(message.AppendEncoding(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, err := protocol.ParseMessage(data)
		if err != nil || len(data) > recording.MaxMessageBytes/3 { // A longer set may be cut.
			return
		}
		if actual, err := protocol.ParseMessage(expected.AppendEncoding(nil)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("round trip returned %+v and error %v, expected %+v", actual, err, expected)
		}
	})
}
