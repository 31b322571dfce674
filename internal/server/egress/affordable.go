package egress

import (
	"math"
	"time"

	"example.com/meshrelay/internal/base/clock"
)

// forecastStepCount slots separate the instants at which a window is examined. Chunks can wait that long for the budget.
const forecastStepCount = 3

// getAffordableRate returns the highest rate that can be sent for slotCount slots, beside steadyRate until the end of every open
// window, if the income stays that of the last second. debtBytes are deducted from each window. Rates are in bytes per second.
func (history *windowHistory) getAffordableRate(steadyRate float64, slotCount int, debtBytes float64) float64 {
	sums, rate, knowsRegion := history.sumIncome(), history.getIncomeRate(), history.knowsRegionCredit()
	// getIncome returns the income of the window whose first slot has age, futureCount slots from now.
	getIncome := func(age, futureCount int) income {
		return sums.getWindow(age).addIncome(rate, float64(min(max(windowSlotCount-age-1, 0), futureCount))*SlotDuration.Seconds())
	}
	regionFloor, affordableRate, usedBytes := history.getRegionFloorRate()*WindowDuration.Seconds(), math.Inf(1), debtBytes
	for age := range windowSlotCount + 1 - forecastStepCount {
		slot := history.getSlot(age)
		usedBytes += slot.sentBytes - slot.borrowedBytes + slot.lentBytes
		for futureCount := windowSlotCount - age; futureCount >= forecastStepCount; futureCount -= forecastStepCount {
			received, own := getIncome(age+creditLeadSlotCount, futureCount), getIncome(age, futureCount)
			own.advancedFloor = getIncome(age+floorLeadSlotCount, futureCount).advancedFloor
			received.advancedFloor, received.floor = own.advancedFloor, own.floor
			limit := received.getLimit(regionFloor)
			if knowsRegion && age+futureCount+creditLeadSlotCount >= windowSlotCount {
				limit = max(limit, sums.getRisingLimit(age, own, regionFloor))
			}
			spareBytes := limit - usedBytes - slot.cededBytes - steadyRate*float64(futureCount)*SlotDuration.Seconds()
			affordableRate = min(affordableRate, spareBytes/(float64(min(futureCount, slotCount))*SlotDuration.Seconds()))
		}
	}
	return affordableRate
}

// GetAffordableRate returns the rate that the cell can send for duration, beside steadyRate until the end of every open window,
// without touching reserveBytes. Rates are in bytes per second. It assumes the income of the last second, and that the
// server's other cells send in proportion.
func (budget *Budget) GetAffordableRate(now clock.Instant, steadyRate, reserveBytes float64, duration time.Duration) float64 {
	pool, share := budget.pool, budget.rates.share
	pool.lockAt(now)
	defer pool.mutex.Unlock()
	return share * pool.history.getAffordableRate(steadyRate/share, int(duration/SlotDuration), pool.siblingDebtBytes+reserveBytes/share)
}
