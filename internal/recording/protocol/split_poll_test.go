package protocol_test

import (
	"reflect"
	"testing"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/protocol"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestSplitPollCarriesEveryEpoch(t *testing.T) {
	for _, epochCount := range []int{1, 8, 25, 300} {
		poll := protocol.Poll{SendTime: 1, OnAir: recording.OnAirReport{State: recording.AirOpen}}
		for index := range epochCount * int(media.RecordedKindCount) {
			stream := media.StreamID{Speaker: 1, Epoch: media.Epoch(1000 + index%epochCount), Kind: media.Kind(index / epochCount)}
			poll.OnAir.Chunks.AddRange(ranges.Range{Stream: stream, End: 100_000})
			poll.Saved.AddRange(ranges.Range{Stream: stream, End: 90_000})
			stream.Epoch -= 500
			poll.OnAir.EarlierChunks.AddCounter(stream, 7)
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
			actual.OnAir = recording.OnAirReport{
				State: received.OnAir.State, Chunks: actual.OnAir.Chunks.GetUnion(received.OnAir.Chunks),
				EarlierChunks: actual.OnAir.EarlierChunks.GetUnion(received.OnAir.EarlierChunks),
			}
		}
		if !reflect.DeepEqual(actual, poll) {
			t.Errorf("the parts of %d epochs add up to %+v, expected %+v", epochCount, actual, poll)
		}
	}
}
