package egress

import "example.com/meshrelay/internal/base/clock"

// GetFloorUse returns the share of the region's floor that this server has needed in the last second. Egress that credit pays for
// does not count once the region's credit exceeds twice its floor: a window that spans the loss of the region then has room for a
// whole floor beside it.
func (pool *Pool) GetFloorUse(now clock.Instant) float64 {
	pool.lockAt(now)
	defer pool.mutex.Unlock()
	var sentBytes float64
	for age := 1; age <= reportSlotCount; age++ {
		sentBytes += pool.history.getSlot(age).sentBytes
	}
	rate, floorRate := pool.history.getIncomeRate(), pool.history.getRegionFloorRate()
	return max(sentBytes-rate.credit*max(0, 1-2*floorRate/max(rate.regionCredit, 1)), 0) / (floorUsage * floorRate)
}
