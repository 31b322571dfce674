package rewind

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire/rewindwire"
)

const (
	// blockSlotCount consecutive slots are kept or dropped together, so that a consumer uses one link for 16 s of media.
	blockSlotCount = 8
	// The newest maxRecentCount slots, which short jumps need, take up to recentShare of the capacity.
	maxRecentCount, recentShare = 15, 0.4
	// tailSlotCount slots cover the time until servers have sealed a segment and answered for it. A rewind plays them as they arrived live.
	tailSlotCount = 3
	// frameOverheadBytes and chunkOverheadBytes are the memory beside a body: a frame with the spare room of its list, and a slice with
	// the rounding of its allocation.
	frameOverheadBytes, chunkOverheadBytes = 128, 96
	// minVideoSpan is the time that the live frames of a video entry must cover for it to be offered.
	minVideoSpan = rewindwire.SlotDuration * 3 / 4
)

// frame is a whole frame with its capture time.
type frame struct {
	stream       media.StreamID
	firstCounter uint32
	isKey        bool
	time         time.Duration
	bodies       [][]byte
}

func (kept *frame) countBytes() (byteCount int) {
	for _, body := range kept.bodies {
		byteCount += len(body) + chunkOverheadBytes
	}
	return byteCount + frameOverheadBytes
}

// cacheEntry is what the attendee has of one piece. That can be more or less than a descriptor lists.
type cacheEntry struct {
	// frames has each stream in order.
	frames     []frame
	byteCount  int
	isVerified bool
}

func (entry *cacheEntry) isProbablyWhole(part rewindwire.Part) bool {
	return entry != nil && (entry.isVerified || part.GetChannel() == 0 || entry.frames[len(entry.frames)-1].time-entry.frames[0].time >= minVideoSpan)
}

// cache keeps the newest slots, and a uniform random sample of the earlier blocks. Each attendee has its own sample, so that a site
// together holds all of a long meeting.
type cache struct {
	salt      uint64
	entries   map[rewindwire.PieceID]*cacheEntry
	byteCount int
	// recentCount is the number of newest slots that were last protected.
	recentCount int
	// keptRank is the highest rank that the last eviction has left in the sample.
	keptRank uint64
	// minBytes is what the last eviction had to leave above the capacity, in the slot evictionSlot.
	minBytes     int
	evictionSlot rewindwire.Slot
}

func (cache *cache) clearEntries() {
	clear(cache.entries)
	cache.byteCount, cache.minBytes = 0, 0
}

func (cache *cache) addLiveFrame(part rewindwire.Part, added frame) {
	id := rewindwire.PieceID{Slot: rewindwire.GetSlot(added.time), Part: part}
	entry := cache.entries[id]
	if entry == nil {
		entry = &cacheEntry{}
		cache.entries[id] = entry
	}
	if !entry.isVerified {
		entry.frames, entry.byteCount, cache.byteCount = append(entry.frames, added), entry.byteCount+added.countBytes(), cache.byteCount+added.countBytes()
	}
}

// addPiece takes the verified frames of a piece that was not all in the cache.
func (cache *cache) addPiece(id rewindwire.PieceID, frames []frame) {
	cache.removeEntry(id)
	entry := &cacheEntry{frames: frames, isVerified: true}
	for index := range frames {
		entry.byteCount += frames[index].countBytes()
	}
	cache.entries[id], cache.byteCount = entry, cache.byteCount+entry.byteCount
}

func (cache *cache) removeEntry(id rewindwire.PieceID) {
	if entry := cache.entries[id]; entry != nil {
		cache.byteCount -= entry.byteCount
		delete(cache.entries, id)
	}
}

// findBodies returns the bodies of runs, and nil for each that the cache lacks. A frame at the edge of a slot can be in the adjacent one.
func (cache *cache) findBodies(id rewindwire.PieceID, runs []rewindwire.Run) [][]byte {
	bodies := make([][]byte, rewindwire.CountChunks(runs))
	for slot := id.Slot - 1; slot <= id.Slot+1; slot++ {
		for _, held := range cmp.Or(cache.entries[rewindwire.PieceID{Slot: slot, Part: id.Part}], &cacheEntry{}).frames {
			rest := bodies
			for _, run := range runs {
				if offset := held.firstCounter - run.FirstCounter; run.Stream == held.stream && offset < uint32(run.Count) {
					copy(rest[offset:run.Count], held.bodies)
				}
				rest = rest[run.Count:]
			}
		}
	}
	return bodies
}

func (cache *cache) listIDs() []rewindwire.PieceID {
	return slices.SortedFunc(maps.Keys(cache.entries), func(left, right rewindwire.PieceID) int {
		return cmp.Or(cmp.Compare(left.Slot, right.Slot), cmp.Compare(left.Part, right.Part))
	})
}

// getRank orders the blocks at random. The highest is dropped first.
func (cache *cache) getRank(slot rewindwire.Slot) uint64 {
	return rand.NewPCG(cache.salt, uint64(slot)/blockSlotCount).Uint64()
}

// evictEntries keeps the cache within capacity, and returns what it has dropped. Only with keepsTail may the slots that a rewind is about
// to play exceed it. It leaves room for the media of the next slot, so that it has work only about once in a slot.
func (cache *cache) evictEntries(liveSlot rewindwire.Slot, capacity int, keepsTail bool) (evicted []rewindwire.PieceID) {
	if cache.byteCount <= capacity || keepsTail && cache.minBytes > 0 && liveSlot == cache.evictionSlot {
		return nil
	}
	ids := cache.listIDs()
	recentBytes, firstRecent := 0, liveSlot+1
	for _, id := range slices.Backward(ids) {
		recentBytes += cache.entries[id].byteCount
		if isTail := keepsTail && liveSlot-id.Slot <= tailSlotCount; !isTail && (liveSlot-id.Slot >= maxRecentCount || float64(recentBytes) > recentShare*float64(capacity)) {
			break
		}
		firstRecent = id.Slot
	}
	cache.recentCount = int(liveSlot - firstRecent)
	ids = slices.DeleteFunc(ids, func(id rewindwire.PieceID) bool { return id.Slot >= firstRecent })
	slices.SortStableFunc(ids, func(left, right rewindwire.PieceID) int {
		return cmp.Compare(cache.getRank(left.Slot), cache.getRank(right.Slot))
	})
	cache.keptRank = 0
	for _, id := range slices.Backward(ids) {
		// The parts of a slot go together, since a consumer needs them from one link.
		if cache.byteCount <= capacity-recentBytes/max(cache.recentCount+1, 1) && (evicted == nil || id.Slot != evicted[len(evicted)-1].Slot) {
			cache.keptRank = cache.getRank(id.Slot)
			break
		}
		cache.removeEntry(id)
		evicted = append(evicted, id)
	}
	cache.minBytes, cache.evictionSlot = max(cache.byteCount-capacity, 0), liveSlot
	return evicted
}

// getHoldings returns the availability map. Its runs omit the newest slots that the sample will not keep.
func (cache *cache) getHoldings(liveSlot rewindwire.Slot) (holdings rewindwire.Holdings) {
	ids := slices.DeleteFunc(cache.listIDs(), func(id rewindwire.PieceID) bool {
		return id.Slot >= liveSlot || !cache.entries[id].isProbablyWhole(id.Part)
	})
	for _, run := range joinRuns(ids) {
		if run.FirstSlot+rewindwire.Slot(run.Count) == liveSlot {
			holdings.Live = append(holdings.Live, rewindwire.HeldRun{Part: run.Part, FirstSlot: run.FirstSlot})
		}
	}
	if holdings.RecentCount = maxRecentCount; cache.evictionSlot != 0 {
		holdings.RecentCount = cache.recentCount
		ids = slices.DeleteFunc(ids, func(id rewindwire.PieceID) bool {
			return liveSlot-id.Slot <= rewindwire.Slot(cache.recentCount+1) && cache.getRank(id.Slot) >= cache.keptRank
		})
	}
	runs := joinRuns(ids)
	holdings.Runs = runs[max(len(runs)-rewindwire.MaxHeldRunCount, 0):]
	return holdings
}

// joinRuns takes ids in the order of their slots. Nobody asks for the audio of a silent slot, so a run of audio spans such gaps within a block.
func joinRuns(ids []rewindwire.PieceID) (runs []rewindwire.HeldRun) {
	lastRunIndexes := map[rewindwire.Part]int{}
	for _, id := range ids {
		if index, hasRun := lastRunIndexes[id.Part]; hasRun {
			last := runs[index].FirstSlot + rewindwire.Slot(runs[index].Count) - 1
			if id.Slot == last+1 || id.Part.GetChannel() == 0 && uint64(id.Slot)/blockSlotCount == uint64(last)/blockSlotCount {
				runs[index].Count += int(id.Slot - last)
				continue
			}
		}
		lastRunIndexes[id.Part], runs = len(runs), append(runs, rewindwire.HeldRun{Part: id.Part, FirstSlot: id.Slot, Count: 1})
	}
	return runs
}
