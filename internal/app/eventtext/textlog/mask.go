package textlog

import (
	"bytes"
	"iter"
	"maps"
	"slices"

	"example.com/meshrelay/internal/recording/segment"
)

// RecordMask returns what may be kept of the record with name.
type RecordMask func(name [12]byte, payload []byte) []byte

// isSealedEverywhere reports whether the log has each region's final seal, and all that the seals list. It needs the mutex.
func (log *Log) isSealedEverywhere() bool {
	config := &log.store.config
	lacksSeal := func(region string) bool { return !hasSeal(log.seals, region, segment.EndedGeneration) }
	return !lacksSeal(config.Region) && !slices.ContainsFunc(slices.Collect(maps.Values(config.PeerRegions)), lacksSeal) &&
		!slices.ContainsFunc(log.seals, func(next seal) bool { return !log.held.includesVector(next.Held) })
}

// maskRecords applies Policy.NewMask, and requests a rewrite if that changes a record.
func (log *Log) maskRecords(newMask func(records iter.Seq2[[12]byte, []byte]) RecordMask) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.isMasked || !log.isSealedEverywhere() {
		return
	}
	if log.loadFile(); !log.isSealedEverywhere() { // The file can have lost records.
		return
	}
	log.isMasked = true
	var entries []entry
	for _, origin := range slices.Sorted(maps.Keys(log.records)) {
		for index, payload := range log.records[origin] {
			if payload != nil {
				entries = append(entries, entry{origin: origin, index: index, payload: payload})
			}
		}
	}
	maskRecord := newMask(func(yield func([12]byte, []byte) bool) {
		for _, next := range entries {
			if !yield(next.getName(), next.payload) {
				return
			}
		}
	})
	for _, next := range entries {
		if masked := maskRecord(next.getName(), next.payload); !bytes.Equal(masked, next.payload) {
			log.records[next.origin][next.index], log.file.needsRewrite, log.generation = masked, true, log.generation+1
		}
	}
}
