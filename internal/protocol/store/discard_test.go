package store_test

import (
	"slices"
	"testing"

	"example.com/meshrelay/internal/protocol/store"
)

func TestDiscardedManifestsAreMissingAndCanBeAddedAgain(t *testing.T) {
	held := newStore()
	for _, end := range []int{1, 2, 4, 5} {
		addVideo(held, end, uint32(end), 1)
	}
	held.DiscardAfter(getTime(1))
	if expected := []store.Gap{{Start: getTime(1), End: getTime(5)}}; !slices.Equal(held.Coverage.Gaps, expected) {
		t.Errorf("the gaps are %v, expected %v", held.Coverage.Gaps, expected)
	}
	if findChunk(held, 1) == nil || findChunk(held, 2) != nil || findChunk(held, 5) != nil || held.HasManifest(0, getTime(2)) {
		t.Error("the store lacks the first manifest's chunk or has a later one, expected only the first")
	}
	if announced, _, _ := addVideo(held, 2, 2, 1); !slices.Equal(announced, []uint32{2}) {
		t.Errorf("a discarded manifest announces %v again, expected [2]", announced)
	}
}
