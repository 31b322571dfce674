package egress

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
)

// The oldest windows have spent their floor, and the credit of the last half second counts in them only through getRisingLimit.
func TestAffordableRateCountsCreditThatHasJustArrived(t *testing.T) {
	const slotFloor, slotCredit, creditSlots = floorBytesPerSecond / reportSlotCount, 50 * floorBytesPerSecond / reportSlotCount, 5
	var history windowHistory
	history.advanceSlots(clock.Instant(time.Hour), windowSlot{income: income{floor: slotFloor}, sentBytes: slotFloor, hasAllSiblings: true})
	for age := range creditSlots {
		slot := history.getSlot(age)
		slot.credit, slot.regionCredit = slotCredit, slotCredit
	}
	if rate := history.getAffordableRate(0, reportSlotCount, 0); rate < 5*floorBytesPerSecond {
		t.Errorf("the affordable rate is %.0f bytes/s with a headroom of %.0f bytes, expected at least %d", rate, history.computeHeadroom().capBytes, 5*floorBytesPerSecond)
	}
}
