package hugepages

import (
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The runtime clears a block that overlaps used memory, so small blocks keep that cheap.
const blockBytes = 32 << 20

// ReserveHeap makes Linux back the next heapBytes of the Go heap with transparent huge pages, where
// those need madvise. A server and a large simulation are bound by cache and TLB misses. It allocates that much
// without touching it, marks it and frees it, so no memory becomes resident.
func ReserveHeap(heapBytes int64) { reserveBlocks(heapBytes) }

// PopulateHeap is ReserveHeap, and then makes that memory resident, as far as it gets before deadline. In a virtual machine,
// the first write to a huge page can block its thread for milliseconds, while the host allocates it.
func PopulateHeap(heapBytes int64, deadline time.Time) {
	addresses := reserveBlocks(heapBytes)
	var nextIndex atomic.Int64
	var group sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			for index := nextIndex.Add(1) - 1; index < int64(len(addresses)) && time.Now().Before(deadline); index = nextIndex.Add(1) - 1 {
				// The call changes no content. A kernel before 5.14 refuses it, and the faults then come later.
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, addresses[index], blockBytes, unix.MADV_POPULATE_WRITE)
			}
		})
	}
	group.Wait()
}

// reserveBlocks returns the address of each block, which is free again.
func reserveBlocks(heapBytes int64) (addresses []uintptr) {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return nil
	}
	// A mapping larger than the machine's memory would be refused, which ends the process.
	halfOfMemory := uint64(system.Totalram) / 2 * uint64(system.Unit) //nolint:unconvert // The type depends on the architecture.
	blocks := make([][]byte, min(uint64(heapBytes), halfOfMemory)/blockBytes)
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for index := range blocks {
		blocks[index] = make([]byte, blockBytes)
		// A kernel without transparent huge pages refuses the advice, and the run is only slower.
		_ = unix.Madvise(blocks[index], unix.MADV_HUGEPAGE)
		addresses = append(addresses, uintptr(unsafe.Pointer(&blocks[index][0])))
	}
	debug.FreeOSMemory()
	return addresses
}
