package manifest

import (
	"bytes"
	"crypto/ed25519"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/media"
)

func TestTextIsInOneManifestAndItsExcerptAndDisplacesNoAudio(t *testing.T) {
	now, text := clock.Instant(time.Hour), bytes.Repeat([]byte{0}, 450)
	for audioBytes, expectedCount := range map[int]int{100: 1, 900: 2} {
		builder := NewBuilder(now, suite.Standard{}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), 0, 1)
		builder.AddChunk(media.Chunk{Stream: media.StreamID{Speaker: 1}, Body: make([]byte, audioBytes)}, 0, now)
		builder.SetText(text)
		batches := builder.SealBatches(now.Add(ActiveInterval))
		if len(batches) != expectedCount || len(batches[0].Manifest.Runs) != 1 {
			t.Fatalf("%d bytes of audio gave %d manifests, expected %d with the audio in the first", audioBytes, len(batches), expectedCount)
		}
		last := batches[expectedCount-1]
		for _, encoded := range [][]byte{last.Encoded, AppendExcerpt(nil, &last.Manifest, 0)} {
			var parsed Manifest
			if err := Parse(encoded, &parsed); err != nil || !bytes.Equal(parsed.Text, text) {
				t.Errorf("Parse returned %d bytes of text and %v, expected %d bytes", len(parsed.Text), err, len(text))
			}
		}
		if next := builder.SealBatches(now.Add(2 * ActiveInterval)); next[0].Manifest.Text != nil {
			t.Error("the next manifest repeats the text, expected none")
		}
	}
}
