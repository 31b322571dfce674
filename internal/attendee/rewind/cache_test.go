package rewind

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/wire/rewindwire"
)

// fillCache plays slotCount slots of 320 kB.
func fillCache(t *testing.T, salt uint64, capacity int, slotCount rewindwire.Slot) *cache {
	t.Helper()
	filled, body := &cache{salt: salt, entries: map[rewindwire.PieceID]*cacheEntry{}}, make([]byte, 150_000)
	for slot := range slotCount {
		filled.addLiveFrame(rewindwire.AudioPart, frame{time: slot.GetStart(), bodies: [][]byte{body[:20_000]}})
		for _, offset := range []time.Duration{0, rewindwire.SlotDuration - 1} {
			filled.addLiveFrame(rewindwire.MainPart, frame{time: slot.GetStart() + offset, bodies: [][]byte{body}})
			if filled.evictEntries(slot, capacity, false); filled.byteCount > capacity {
				t.Fatalf("the cache has %d bytes in slot %d, expected at most %d", filled.byteCount, slot, capacity)
			}
		}
	}
	return filled
}

func TestCacheOfFourHoursKeepsTheNewestSlotsAndABoundedMap(t *testing.T) {
	const liveSlot = rewindwire.MaxSlotCount - 1
	holdings := fillCache(t, 1, 64<<20, rewindwire.MaxSlotCount).getHoldings(liveSlot)
	if len(holdings.Runs) < 40 || len(holdings.Runs) > 60 || !holdings.HasPiece(rewindwire.PieceID{Slot: liveSlot - 12, Part: rewindwire.MainPart}, liveSlot, true) {
		t.Errorf("the holdings are %+v, expected both parts of about 24 blocks, and the last 24 s", holdings)
	}
}

// Each keeps one whole block of 30, so all miss one with a probability of 1 in 1,000.
func TestSiteTogetherHoldsEverySlot(t *testing.T) {
	const slotCount, memberCount = 240, 200
	var holderCounts [slotCount - 1]int
	for salt := range uint64(memberCount) {
		holdings := fillCache(t, salt, 8<<20, slotCount).getHoldings(slotCount - 1)
		for slot := range holderCounts {
			if holdings.HasPiece(rewindwire.PieceID{Slot: rewindwire.Slot(slot), Part: rewindwire.MainPart}, slotCount-1, true) {
				holderCounts[slot]++
			}
		}
	}
	for slot, count := range holderCounts {
		if count == 0 || count > memberCount/4 && slot < slotCount-maxRecentCount-blockSlotCount {
			t.Errorf("slot %d has %d holders, expected 1 to %d", slot, count, memberCount/4)
		}
	}
}
