package cell

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/assignment"
)

const (
	// The samples of minSampledCount members on TCP estimate a window's delivery within about 2%.
	minSampledCount = 500
	// A steady cell spends at most maxSteadyUse of its income, so it can do without the credit that sampling costs.
	maxSteadyUse = 0.6
	// steadyDelay spans the deferrals of members at twice wire.ScarceAllowanceRate.
	steadyDelay = 6 * time.Second
	// sampleGrace spans the way of a manifest to the members, and that of their reports back.
	sampleGrace = time.Second
)

// announcedState is what members learn in answer to a Report or a Ping.
type announcedState struct {
	controlVersion uint64
	table          *assignment.Table
	clockID        uint16
	layout         stripe.Layout
}

// steadiness decides whether a cell can do with samples of its members' reports. The zero value is not steady.
type steadiness struct {
	state announcedState
	// changeTime is the last update with a new state or a need for every report, and steadyTime the last that was steady.
	changeTime, steadyTime clock.Instant
}

func (detector *steadiness) updateState(now clock.Instant, state announcedState, needsReports bool) {
	if needsReports || state != detector.state || detector.changeTime == 0 {
		detector.state, detector.changeTime = state, now
	}
	if now.Sub(detector.changeTime) >= steadyDelay {
		detector.steadyTime = now
	}
}

func (detector *steadiness) isSteady() bool { return detector.steadyTime > detector.changeTime }

func (detector *steadiness) acceptsSamples(now clock.Instant) bool {
	return detector.steadyTime != 0 && now.Sub(detector.steadyTime) <= sampleGrace
}

// advanceLedger is egress.Ledger.AdvanceSlot, and then decides whether samples count.
func (cell *Cell) advanceLedger() (deliveredRate float64, reportCount int) {
	deliveredRate, reportCount = cell.ledger.AdvanceSlot(cell.now)
	if cell.ledger.AcceptsSamples {
		reportCount = min(reportCount, cell.tracker.GetMemberCount()) // The error of the samples must not raise the floor.
	}
	state := announcedState{table: cell.assigner.table, clockID: cell.region.ID, layout: cell.store.Layout}
	if cell.control != nil {
		state.controlVersion = cell.control.Version
	}
	isWell := cell.isReady() && cell.health == wire.Healthy && cell.uninformedServers == 0 && cell.now >= cell.members.auditDeadline
	isSplitting := cell.assigner.splitTime != 0 && cell.now.Sub(cell.assigner.splitTime) < assignment.SplitDuration
	isFunded := cell.allowance.rate >= 2*wire.ScarceAllowanceRate && cell.budget.GetSpendingRate() <= maxSteadyUse*cell.budget.GetRate()
	canSample := cell.streams.streamCount >= minSampledCount && cell.ledger.IsUniform()
	cell.steadiness.updateState(cell.now, state, !isWell || isSplitting || !isFunded || !canSample)
	cell.ledger.AcceptsSamples = cell.steadiness.acceptsSamples(cell.now)
	return deliveredRate, reportCount
}

// getSignedAllowance returns the cell's part in manifest.Manifest.Allowance.
func (cell *Cell) getSignedAllowance() manifest.Allowance {
	switch {
	case cell.backlog.hasRefusedSince(cell.now.Add(-censusInterval)), cell.planner.funding.isAwaitingCredit() && cell.planner.wasInterrupted():
		return manifest.ExhaustedAllowance
	case cell.steadiness.isSteady():
		return manifest.SteadyAllowance
	default:
		return min(cell.allowance.getAllowance(), manifest.SteadyAllowance-1)
	}
}
