package board

import (
	"slices"
	"testing"
)

func maskRecords(records [][]byte) (masked [][]byte) {
	iterateRecords := func(yield func([12]byte, []byte) bool) {
		for index, record := range records {
			if !yield([12]byte{byte(index)}, record) {
				return
			}
		}
	}
	mask := NewVoterMask(iterateRecords)
	for name, record := range iterateRecords {
		masked = append(masked, mask.MaskRecord(name, record))
	}
	return masked
}

// A server that is restored from an old backup has some votes unmasked, and gets the others masked from its peers.
func TestVoterCountsOnceWhicheverVotesWereMaskedSeparately(t *testing.T) {
	var records [][]byte
	for index := range 4 {
		records = append(records, voteRecord{voters: []voterID{{9, 9}}, ballot: ballot{time: int64(index), choice: uint8(index)}}.encodePayload())
	}
	for restoredSet := range 1 << len(records) {
		mixed, state := maskRecords(records), New()
		for index, record := range records {
			if restoredSet&(1<<index) != 0 {
				mixed[index] = record
			}
		}
		for _, record := range maskRecords(mixed) {
			state.ApplyRecord(record)
		}
		if counts := state.getTally(ID{}).counts; !slices.Equal(counts[:4], []int{0, 0, 0, 1}) {
			t.Errorf("the counts are %v with the restored votes %04b, expected only the last vote", counts, restoredSet)
		}
	}
}
