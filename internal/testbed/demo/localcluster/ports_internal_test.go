package localcluster

import (
	"net/netip"
	"testing"

	"example.com/meshrelay/internal/testbed/testutil"
)

// Each allocator stands for a process, and both start at the same block.
func TestAllocatorsShareNoPortWhileTheirServersAreStopped(t *testing.T) {
	var allocators [2]portAllocator
	t.Cleanup(func() {
		for _, socket := range append(allocators[0].reservations, allocators[1].reservations...) {
			testutil.CheckNoError(t, socket.Close())
		}
	})
	isAllocated := map[netip.AddrPort]bool{}
	for index := range 4 * blockPortCount {
		address, err := allocators[index%2].allocateAddress()
		testutil.CheckNoError(t, err)
		if isAllocated[address] {
			t.Fatalf("%v is allocated twice, expected once", address)
		}
		isAllocated[address] = true
	}
}
