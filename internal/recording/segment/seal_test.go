package segment_test

import (
	"os"
	"reflect"
	"testing"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/testutil"
)

// The file has speaker 1 in one region, and speaker 2 in two.
func TestVersion1LedgerKeepsItsSeal(t *testing.T) {
	data, err := os.ReadFile("testdata/version1.ledger")
	testutil.CheckNoError(t, err)
	first := ranges.Range{Stream: media.StreamID{Speaker: 1, Epoch: 5}, End: 100}
	second := ranges.Range{Stream: media.StreamID{Speaker: 2, Epoch: 6}, End: 200}
	region := segment.GetSignerID("europe")
	expected := segment.Ledger{Held: ranges.Set{first}, IsFinal: true, Seal: segment.Seal{
		Generation: segment.EndedGeneration, Signers: []segment.SignerID{region}, Chunks: ranges.Set{first, second},
		Origins: []segment.Origin{{Region: region, Chunks: ranges.Set{first}}},
	}}
	for _, data := range [][]byte{data, segment.EncodeLedger(expected)} {
		if actual, err := segment.ParseLedger(data); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("ParseLedger(%x) = %+v, %v, expected %+v", data, actual, err, expected)
		}
	}
}

func TestEachPartOfASealTellsTheOriginOfItsChunks(t *testing.T) {
	const maxBytes = 200
	var seal, merged segment.Seal
	for index := range uint32(300) {
		added := segment.Seal{Origins: []segment.Origin{{Region: segment.SignerID(index % 3)}}}
		added.Origins[0].Chunks.AddCounter(media.StreamID{Speaker: 1, Epoch: media.Epoch(index / 20)}, index)
		added.Reports[index%2] = added.Origins[0].Chunks
		added.Closings = recording.ClosingRecords{{Speaker: 1, Epoch: media.Epoch(1 + index/20), Version: index}}
		seal.MergeSeal(added)
	}
	for index, part := range seal.SplitParts(maxBytes) {
		merged.MergeSeal(part)
		if size, unknown := len(segment.AppendSeal(nil, part)), merged.GetChunksWithoutOrigin(); size > maxBytes || len(unknown) > 0 {
			t.Errorf("part %d has %d bytes and the chunks %v without an origin, expected at most %d bytes and none", index, size, unknown, maxBytes)
		}
	}
	if !reflect.DeepEqual(merged, seal) {
		t.Errorf("the parts merge to %+v, expected %+v", merged, seal)
	}
}
