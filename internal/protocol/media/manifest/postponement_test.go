package manifest_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/manifest"
)

func TestRunsKeepTheirPostponement(t *testing.T) {
	builder, stream := newBuilder(), media.StreamID{Epoch: 1, Speaker: 1, Kind: media.MainVideo}
	now := builder.GetNextDeadline()
	var expected, actual []time.Duration
	for counter := range uint32(271) {
		expected = append(expected, time.Duration(counter)*time.Millisecond)
		builder.AddPostponedChunk(media.Chunk{Stream: stream, Counter: counter}, media.MainChannel, now, expected[counter])
	}
	for _, batch := range builder.SealBatches(now) {
		var parsed manifest.Manifest
		if err := manifest.Parse(batch.Encoded, &parsed); err != nil {
			t.Fatal(err)
		}
		for _, run := range parsed.Runs {
			if int(run.FirstCounter) != len(actual) {
				t.Fatalf("FirstCounter is %d, expected %d", run.FirstCounter, len(actual))
			}
			actual = append(actual, run.Postponement)
		}
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("postponements are %v, expected %v", actual, expected)
	}
}
