package cell

import (
	"slices"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/server/allocator"
	"example.com/meshrelay/internal/server/egress"
)

// The admissions of one tick may cost joinBurstSeconds of the cell's income, so that its server's other cells have their part.
const joinBurstSeconds = 0.3

// fullBusyShare leaves the processor time for key frames and for the reports of those who wait, below the share at which video is shed.
const fullBusyShare = 0.6

// overload holds what the plan has recently promised.
type overload struct {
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

// isProcessorFull reports whether the cell has outgrown its group, so that no further cell is free, and has no time for more members.
func (planner *loadPlanner) isProcessorFull() bool {
	admittedCount := planner.tracker.GetMemberCount() - planner.tracker.GetWaitingCount()
	return admittedCount > planner.config.Settings.Cells.MaxGroupSize && planner.budget.GetBusyShare() >= fullBusyShare
}

// isInJoinBurst reports whether most members of a large cell wait and the cell sends more than the cap's share of its delivery.
// The whole meeting has no floor, so only what raises the delivery is then worth sending.
func (planner *loadPlanner) isInJoinBurst() bool {
	waitingCount := planner.tracker.GetWaitingCount()
	return waitingCount > max(planner.tracker.GetMemberCount()/2, maxCensusWithWaiting) && !planner.isIdle() &&
		planner.config.Settings.Egress.Cap*planner.deliveredRate < planner.budget.GetSpendingRate()
}

// getAudioJoinBytes returns what the waiting members of a small audience may take ahead of video, while the plan has room for their audio.
func (planner *loadPlanner) getAudioJoinBytes() float64 {
	result := &planner.allocation.result
	hasVideo := planner.tracker.GetServerLoad() > result.AudioRate+planner.getLevelCost(stripe.PictureLevel)
	if !result.Capacity.IsAudienceSmall || !hasVideo || result.GetRoom(allocator.GetRank(stripe.AudioLevel, 1, false), false) < planner.getLevelCost(stripe.AudioLevel) {
		return 0
	}
	return min(planner.budget.GetSpareBytes(planner.now, egress.PlannedPriority), float64(planner.tracker.GetWaitingCount()*audioJoinBytes))
}

// superviseLoad lets the tracker admit members only while the budget pays for those that it has.
func (planner *loadPlanner) superviseLoad() {
	state := &planner.overload
	joinBytes := min(planner.budget.GetSpareBytes(planner.now, egress.AdmissionPriority), planner.budget.GetRate()*joinBurstSeconds, planner.budget.GetProcessorJoinBytes())
	if planner.isBeforeGoLive() {
		joinBytes -= float64(planner.budget.GetQueuedCount() * planner.getHandshakeBytes()) // Sessions precede links; see egress.Pool.ReserveHandshake.
	}
	if audioBytes := planner.getAudioJoinBytes(); audioBytes > 0 {
		joinBytes = max(joinBytes, audioBytes)
	}
	if planner.gate.isShort() || planner.budget.IsAwaitingReturns() {
		joinBytes = 0
	}
	if planner.tracker.SetJoinBytes(joinBytes); planner.budget.GetIdleShare() == 0 {
		planner.gate.lastSaturation = planner.now
	}
	state.expectedRates[planner.tickCount%len(state.expectedRates)] = planner.allocation.decodableShare * min(planner.getExpectedDelivery(planner.meter.GetRate),
		float64(planner.tracker.GetMemberCount())*planner.ledger.GetPublishedRate(stripe.FullLevel))
}
