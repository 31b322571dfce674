package textlog

import (
	"bytes"
	"maps"
	"slices"

	"example.com/meshrelay/internal/recording/segment"
)

// isSealedEverywhere reports whether the log has each region's final seal, and all that the seals list. It needs the mutex.
func (log *Log) isSealedEverywhere() bool {
	config := &log.store.config
	lacksSeal := func(region string) bool { return !hasSeal(log.seals, region, segment.EndedGeneration) }
	return !lacksSeal(config.Region) && !slices.ContainsFunc(slices.Collect(maps.Values(config.PeerRegions)), lacksSeal) &&
		!slices.ContainsFunc(log.seals, func(next seal) bool { return !log.held.includesVector(next.Held) })
}

// maskRecords applies Policy.MaskRecord, and requests a rewrite if that changes a record.
func (log *Log) maskRecords(maskRecord func(name [12]byte, payload []byte) []byte) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.isMasked || !log.isSealedEverywhere() {
		return
	}
	if log.loadFile(); !log.isSealedEverywhere() { // The file can have lost records.
		return
	}
	log.isMasked = true
	for _, origin := range slices.Sorted(maps.Keys(log.records)) {
		for index, payload := range log.records[origin] {
			if payload == nil {
				continue
			}
			if masked := maskRecord(entry{origin: origin, index: index}.getName(), payload); !bytes.Equal(masked, payload) {
				log.records[origin][index], log.file.needsRewrite, log.generation = masked, true, log.generation+1
			}
		}
	}
}
