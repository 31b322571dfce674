package egress_test

import (
	"testing"
	"time"
)

// checkCapAfterStall stalls three servers, each with a debited and unsent batch of the native driver in cellCount cells.
// After the stall they send those batches, and all that their budgets permit.
func checkCapAfterStall(t *testing.T, cellCount int) {
	t.Helper()
	const batchBytes = 256 * 1260
	model := newRegionModel(t, 1, 3)
	for _, server := range model.servers {
		server.isIdle = true
	}
	model.runFor(10 * time.Second)
	for index, server := range model.servers {
		for _, budget := range server.budgets[:cellCount] {
			if !budget.SpendBytes(model.getTime(server), batchBytes) {
				t.Fatalf("SpendBytes(%d) of server %d is false, expected true", batchBytes, index)
			}
			server.queuedBytes += batchBytes
		}
		server.isStopped = true
	}
	model.runFor(6 * time.Second)
	for _, server := range model.servers {
		server.isStopped, server.isIdle = false, false
	}
	model.runFor(10 * time.Second)
	if ratio, end := model.findWorstWindow(0); ratio > 1 {
		t.Errorf("egress is %.3f times the cap in the window that ends at %v, expected at most 1", ratio, end)
	}
}

func TestCapHoldsIfOneCellOfEachServerStallsWithAFullSendBatch(t *testing.T) {
	checkCapAfterStall(t, 1)
}

func TestCapHoldsIfTwoCellsOfEachServerStallWithFullSendBatches(t *testing.T) {
	checkCapAfterStall(t, 2)
}
