package egress_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/server/egress"
)

// sendAtRate spends rate, in bytes per second, for duration, and returns the share of it that the budget has refused.
func sendAtRate(model *regionModel, server *modelServer, rate float64, duration time.Duration) float64 {
	server.essentialRate, server.unpaidBytes = rate, 0
	model.runFor(duration)
	return server.unpaidBytes / (rate * duration.Seconds())
}

// A burst spends the floor that counts in advance, so the income of the following seconds is far below the sustainable rate.
func TestAffordableRateIsPaidAndAThirdMoreIsNot(t *testing.T) {
	const duration, steadyRate = 1500 * time.Millisecond, 0.2 * regionFloor
	for _, hasBurst := range []bool{false, true} {
		for factor, isPaid := range map[float64]bool{0.95: true, 1.35: false} {
			model, server := startBusyServer(t, 0, egress.EssentialPriority)
			server.isIdle = true
			model.runFor(10 * time.Second)
			if hasBurst {
				sendAtRate(model, server, 1.5*regionFloor, time.Second)
			}
			rate := server.budgets[1].GetAffordableRate(model.getTime(server), steadyRate, 0, duration)
			refusedShare := sendAtRate(model, server, factor*(steadyRate+rate), duration) + sendAtRate(model, server, steadyRate, egress.WindowDuration)
			if refusedShare == 0 != isPaid {
				t.Errorf("after a burst %t, %.3f of %.2f times the affordable %.0f B/s were refused, expected all to be paid %t", hasBurst, refusedShare, factor, rate, isPaid)
			}
		}
	}
}

func TestLowerPrioritiesLeaveThePlanReserve(t *testing.T) {
	const reserveBytes = 0.25 * regionFloor
	model, server := startBusyServer(t, 0, egress.EssentialPriority)
	server.isIdle = true
	model.runFor(10 * time.Second)
	budget, now := server.budgets[1], model.getTime(server)
	budget.ReportUsage(now, egress.CellUsage{Weight: server.weight})
	plannedBytes := budget.GetSpareBytes(now, egress.PlannedPriority)
	budget.ReportUsage(now, egress.CellUsage{Weight: server.weight, PlanReserveBytes: reserveBytes})
	limit := budget.GetSpareBytes(now, egress.EssentialPriority) - reserveBytes
	if planned, rescue := budget.GetSpareBytes(now, egress.PlannedPriority), budget.GetSpareBytes(now, egress.AudioRescuePriority); planned != plannedBytes || rescue > limit {
		t.Errorf("the plan may send %.0f bytes and rescues %.0f, expected %.0f and at most %.0f", planned, rescue, plannedBytes, limit)
	}
}
