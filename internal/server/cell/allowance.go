package cell

import (
	"math"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/manifest"
)

const (
	// The allowance doubles at most once in allowanceDoublingTime, so that what the members have deferred does not arrive at once.
	allowanceDoublingTime = 400 * time.Millisecond
	// Below fullAllowanceIdleShare of idle processor time, the allowance falls geometrically to that of the floor.
	fullAllowanceIdleShare = 0.3
)

// allowanceMeter divides a cell's income among its members on TCP.
type allowanceMeter struct {
	// rate and floorRate are in bytes per second for one member.
	rate, floorRate float64
	updateTime      clock.Instant
}

// updateRates takes the cell's income and its part of the floor in bytes per second, and egress.Budget.GetIdleShare.
func (meter *allowanceMeter) updateRates(now clock.Instant, incomeRate, floorRate, idleShare float64, memberCount int) {
	elapsed := now.Sub(meter.updateTime)
	meter.floorRate, meter.updateTime = floorRate/float64(max(memberCount, 1)), now
	if elapsed > minFreezeDuration {
		meter.rate = meter.floorRate // incomeRate is from before the freeze.
		return
	}
	targetRate := meter.floorRate * math.Pow(max(incomeRate/max(floorRate, 1), 1), min(idleShare/fullAllowanceIdleShare, 1))
	meter.rate = min(targetRate, max(meter.rate, meter.floorRate)*math.Exp2(elapsed.Seconds()/allowanceDoublingTime.Seconds()))
}

func (meter *allowanceMeter) getAllowance() manifest.Allowance {
	return manifest.NewAllowance(meter.rate)
}

func (meter *allowanceMeter) getFloorAllowance() manifest.Allowance {
	return manifest.NewAllowance(meter.floorRate)
}

func (streams *streamMeter) updateAllowance() {
	incomeRate := streams.budget.GetRate()
	if streams.budget.IsOnFloor() {
		incomeRate = 0
	}
	streams.allowance.updateRates(streams.now, incomeRate, streams.budget.GetFairFloorRate(), streams.budget.GetIdleShare(), streams.streamCount)
}
