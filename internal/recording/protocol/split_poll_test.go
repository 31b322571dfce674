package protocol_test

import (
	"reflect"
	"slices"
	"testing"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/protocol"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestSplitPollCarriesEveryEpoch(t *testing.T) {
	for _, epochCount := range []int{1, 8, 25, 300} {
		poll := protocol.Poll{SendTime: 1, Closings: slices.Repeat([]recording.ClosingRecord{{Speaker: 1, Epoch: 1000}}, 12)}
		for index := range epochCount * int(media.RecordedKindCount) {
			stream := media.StreamID{Speaker: 1, Epoch: media.Epoch(1000 + index%epochCount), Kind: media.Kind(index / epochCount)}
			poll.Saved.AddRange(ranges.Range{Stream: stream, End: 90_000})
		}
		poll.Chunks = poll.Saved[:1]
		actual := protocol.Poll{SendTime: 1}
		for _, part := range protocol.SplitPoll(poll) {
			encoded := part.AppendEncoding(nil)
			parsed, err := protocol.ParseMessage(encoded)
			testutil.CheckNoError(t, err)
			if len(encoded) > recording.MaxMessageBytes {
				t.Errorf("a part of %d epochs has %d bytes, expected at most %d", epochCount, len(encoded), recording.MaxMessageBytes)
			}
			received := parsed.(protocol.Poll)
			actual.Chunks, actual.Saved = actual.Chunks.GetUnion(received.Chunks), actual.Saved.GetUnion(received.Saved)
			if actual.Closings = received.Closings; !reflect.DeepEqual(actual.Closings, poll.Closings) {
				t.Errorf("a part of %d epochs has the records %+v, expected %+v", epochCount, actual.Closings, poll.Closings)
			}
		}
		if !reflect.DeepEqual(actual, poll) {
			t.Errorf("the parts of %d epochs add up to %+v, expected %+v", epochCount, actual, poll)
		}
	}
}
