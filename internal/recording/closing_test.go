package recording_test

import (
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
)

func TestRecordOfManyPeriodsListsEveryChunkAndFitsHalfAMessage(t *testing.T) {
	record := recording.ClosingRecord{
		Speaker: media.MaxSpeakerID, Epoch: math.MaxUint64, PreviousEpoch: math.MaxUint64, Version: math.MaxUint32, StartTimestamp: math.MaxUint32, EndTimestamp: math.MaxUint32,
	}
	getChunk := func(index uint32) (media.StreamID, uint32) {
		return media.StreamID{Speaker: record.Speaker, Epoch: record.Epoch, Kind: media.Kind(index % media.RecordedKindCount)}, 1<<31 + 10*index
	}
	for index := range uint32(300) {
		record.AddChunk(getChunk(index))
	}
	for index := range uint32(300) {
		if !record.Chunks.HasCounter(getChunk(index)) {
			t.Fatalf("the record has %v, expected chunk %d too", record.Chunks, index)
		}
	}
	for index := range uint32(300) {
		record.Revisions.AddRevision(recording.Revision{First: 1<<31 + 10*index, End: 1<<31 + 10*index + 5, Duration: recording.MaxRevisionDuration - index})
	}
	encoded := recording.AppendClosingRecords(nil, []recording.ClosingRecord{record, record})
	reader := binenc.NewReader(encoded)
	if actual, err := recording.ReadClosingRecords(&reader); err != nil || !reflect.DeepEqual(actual[1], record) || len(encoded) > recording.MaxClosingBytes {
		t.Errorf("%d bytes decode to %+v with the error %v, expected at most %d bytes and %+v twice", len(encoded), actual, err, recording.MaxClosingBytes, record)
	}
}

func TestRecordsMergeInAnyOrderToTheLatestVersionWithAllFlags(t *testing.T) {
	versions := []recording.ClosingRecord{
		{Speaker: 1, Epoch: 7, Flags: recording.Unreadable},
		{Speaker: 1, Epoch: 7, Version: 1, PreviousEpoch: 3, Flags: recording.Recovered},
		{Speaker: 1, Epoch: 7, Version: 2, PreviousEpoch: 3, State: recording.AirOff},
		{Speaker: 1, Epoch: 3, Version: 1},
	}
	expected := recording.ClosingRecords{versions[3], versions[2]}
	expected[1].Flags = recording.Unreadable | recording.Recovered
	for seed := range uint64(50) {
		var actual recording.ClosingRecords
		for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(len(versions)) {
			actual.MergeRecord(versions[index])
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("seed %d: the records are %+v, expected %+v", seed, actual, expected)
		}
	}
}
