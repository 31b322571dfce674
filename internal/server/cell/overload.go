package cell

import (
	"slices"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/server/egress"
)

// The share of the allowance that is planned falls by backoffStep in each tick in which the budget cannot pay for audio,
// seeds or control, to at least half. Otherwise it rises by a quarter of that.
const backoffStep, maxBackoff = 0.03, 0.5

// The admissions of one tick may cost joinBurstSeconds of the cell's income, so that its server's other cells have their part.
const joinBurstSeconds = 0.3

// overload is the reaction of the plan to what the budget has failed to pay for.
type overload struct {
	// backoff is the share of the allowance that is not planned. audioBackoff replaces it for audio, and ignores unpaid video.
	backoff, audioBackoff float64
	// expectedRates holds the delivery that the members' levels promised at each recent tick. Members report it within that time.
	expectedRates [3 * ticksPerSecond]float64
}

// getSettledDelivery returns the payload per second that members have had the time to report.
func (state *overload) getSettledDelivery() float64 { return slices.Min(state.expectedRates[:]) }

func (gate *egressGate) isShort() bool {
	return gate.now.Sub(gate.lastControlDrop) < 3*tickInterval
}

func (planner *loadPlanner) getServerFedAudioRate() float64 {
	return float64(planner.streams.serverFedCount) * planner.getLevelCost(stripe.AudioLevel)
}

// isAudioWithinFloor reports whether the region's floor pays for the audio of all clients that only servers can supply.
func (planner *loadPlanner) isAudioWithinFloor() bool {
	return planner.getServerFedAudioRate() < egress.GetCapRate(0, 0, float64(planner.reportCount))
}

// isInJoinBurst reports whether most members of a large cell wait and the cell sends more than the cap's share of its delivery.
// The whole meeting has no floor, so only what raises the delivery is then worth sending.
func (planner *loadPlanner) isInJoinBurst() bool {
	waitingCount := planner.tracker.GetWaitingCount()
	return waitingCount > max(planner.tracker.GetMemberCount()/2, maxCensusWithWaiting) && planner.ledger.GetPublishedRate(stripe.FullLevel) > 0 &&
		planner.config.Settings.Egress.Cap*planner.deliveredRate < planner.budget.GetSpendingRate()
}

// superviseLoad lets the tracker admit members only while the budget pays for those that it has.
func (planner *loadPlanner) superviseLoad() {
	state := &planner.overload
	joinBytes := min(planner.budget.GetSpareBytes(planner.now, egress.AdmissionPriority), planner.budget.GetRate()*joinBurstSeconds, planner.budget.GetProcessorJoinBytes())
	if planner.gate.isShort() || planner.budget.IsAwaitingReturns() && planner.allocation == nil {
		joinBytes = 0
	}
	planner.tracker.SetJoinBytes(joinBytes)
	isAudioUnpaid := planner.gate.isShort() || planner.budget.IsVideoBlocked(planner.now)
	if isAudioUnpaid {
		state.audioBackoff = min(state.audioBackoff+backoffStep, maxBackoff)
	} else {
		state.audioBackoff = max(state.audioBackoff-backoffStep/2, 0)
	}
	if isAudioUnpaid || planner.now.Sub(planner.gate.lastSeedDrop) <= tickInterval {
		state.backoff = min(state.backoff+backoffStep, maxBackoff)
	} else {
		state.backoff = max(state.backoff-backoffStep/4, 0)
	}
	if planner.funding.isAwaitingCredit() || planner.allocation != nil {
		state.backoff, state.audioBackoff = 0, 0
	} else if planner.isFundingFirstCohort() {
		state.backoff = min(state.backoff, state.audioBackoff)
	}
	state.expectedRates[planner.tickCount%len(state.expectedRates)] = min(planner.getExpectedDelivery(planner.meter.GetRate),
		float64(planner.tracker.GetMemberCount())*planner.ledger.GetPublishedRate(stripe.FullLevel))
}
