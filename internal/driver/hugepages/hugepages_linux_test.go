package hugepages

import (
	"fmt"
	"os"
	"testing"
	"time"
)

func readResidentBytes(t *testing.T) int64 {
	t.Helper()
	content, err := os.ReadFile("/proc/self/statm")
	if err != nil {
		t.Fatal(err)
	}
	var totalPageCount, residentPageCount int64
	if _, err := fmt.Sscan(string(content), &totalPageCount, &residentPageCount); err != nil {
		t.Fatal(err)
	}
	return residentPageCount * int64(os.Getpagesize())
}

func TestPopulateHeapMakesMemoryResidentOnlyBeforeDeadline(t *testing.T) {
	const heapBytes = 4 * blockBytes
	PopulateHeap(heapBytes, time.Time{})
	before := readResidentBytes(t)
	if before >= heapBytes/2 {
		t.Fatalf("%d bytes are resident after a past deadline, expected under %d", before, heapBytes/2)
	}
	PopulateHeap(heapBytes, time.Now().Add(time.Hour))
	if increase := readResidentBytes(t) - before; increase < heapBytes/2 {
		t.Errorf("resident bytes grew by %d, expected at least %d", increase, heapBytes/2)
	}
}
