package hugepages

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// ReserveHeap makes Linux back the next heapBytes of the Go heap with transparent huge pages, where
// those need madvise. A server and a large simulation are bound by cache and TLB misses. It allocates that much
// without touching it, marks it and frees it, so no memory becomes resident.
func ReserveHeap(heapBytes int64) {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return
	}
	// A mapping larger than the machine's memory would be refused, which ends the process.
	halfOfMemory := uint64(system.Totalram) / 2 * uint64(system.Unit) //nolint:unconvert // The type depends on the architecture.
	// The runtime clears a block that overlaps used memory, so small blocks keep that cheap.
	const blockBytes = 32 << 20
	blocks := make([][]byte, min(uint64(heapBytes), halfOfMemory)/blockBytes)
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for index := range blocks {
		blocks[index] = make([]byte, blockBytes)
		// A kernel without transparent huge pages refuses the advice, and the run is only slower.
		_ = unix.Madvise(blocks[index], unix.MADV_HUGEPAGE)
	}
	debug.FreeOSMemory()
}
