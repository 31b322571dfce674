//go:build !linux

package hugepages

// ReserveHeap does nothing on this system.
func ReserveHeap(int64) {}
