package cell

import (
	"cmp"
	"math"
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/server/allocator"
	"example.com/meshrelay/internal/server/egress"
	"example.com/meshrelay/internal/server/tracker"
)

const (
	// rateGain is the weight of one tick in a rateMeter, which so spans a key frame interval.
	rateGain = 0.05
	// audioJoinBytes is the egress of a page from its handshake until it has audio.
	audioJoinBytes = 6_000
)

// rateMeter is the mean rate, in bytes per second, of a total that is read once in each tick.
type rateMeter struct {
	total uint64
	rate  float64
}

func (meter *rateMeter) addTotal(total uint64) {
	meter.rate += rateGain * (float64(total-meter.total)*float64(ticksPerSecond) - meter.rate)
	meter.total = total
}

// allocationLoop measures a cell's allocator.Conditions, runs the allocator, and gives the tracker its result.
type allocationLoop struct {
	*cellState
	planner *loadPlanner
	viewers *viewerSet
	// conditions and result are those of the last run.
	conditions allocator.Conditions
	result     allocator.Allocation
	copies     []allocator.Copy
	// controlMeter counts the packets without media, and rescueMeter the audio outside the plan.
	controlMeter, rescueMeter rateMeter
	// needsKeyFrames is true if the copies that wait for a key frame would raise the credit that the plan is waiting for.
	needsKeyFrames bool
}

func (loop *allocationLoop) handleTick() {
	loop.controlMeter.addTotal(loop.counters.ControlBytes)
	loop.rescueMeter.addTotal(loop.planner.gate.audioRescueBytes)
	loop.allocateCopies()
}

// getAllowance returns what direct viewers leave of the egress that deliveredRate sustains. Both are in bytes per second.
func (loop *allocationLoop) getAllowance(deliveredRate float64) float64 {
	allowance := loop.budget.GetAllowance(max(deliveredRate-loop.planner.deliveredRate, 0))
	return max(allowance-loop.viewers.getViewerLoad(stripe.PictureLevel), allowance/2)
}

func (loop *allocationLoop) getAffordableRate(steadyRate, reserveBytes float64, duration time.Duration) float64 {
	if loop.tracker.GetMemberCount() == 0 {
		return loop.conditions.Allowance - steadyRate // Most cells are empty, and need not examine the windows.
	}
	return loop.budget.GetAffordableRate(loop.now, steadyRate, reserveBytes, duration)
}

func (loop *allocationLoop) measureConditions() allocator.Conditions {
	planner, budget := loop.planner, loop.budget
	conditions := allocator.Conditions{
		Allowance: budget.GetAllowance(0), PeakAllowance: loop.getAllowance(planner.peakDeliveredRate), FloorRate: budget.GetFloorRate(),
		PlanAllowance: loop.getAllowance(planner.efficiency * planner.getExpectedDelivery(loop.tracker.GetCost)), GetAffordableRate: loop.getAffordableRate,
		MeetingRate: planner.meetingRate, ExemptRate: seedHeadroom * loop.getLevelCost(stripe.FullLevel),
		NewLeafRate: min(planner.getFeedLimit(), cmp.Or(budget.GetProcessorLimit(), math.Inf(1))),
		ControlRate: loop.controlMeter.rate, RescueRate: loop.rescueMeter.rate, AudioRate: loop.result.AudioRate, EarningRate: loop.result.EarningRate,
		SeedRate: loop.tracker.GetSeedLoad(), FullRate: loop.getLevelCost(stripe.FullLevel), WaitingAudioRate: loop.tracker.EstimateWaitingAudioRate(),
		PossibleDelivery: loop.tracker.EstimateVideoRate(), BreakEvenRate: budget.GetBreakEvenRate(),
		JoinBytes:        loop.tracker.GetBacklogBytes() + float64(budget.GetQueuedCount()*loop.getHandshakeBytes()),
		AudioJoinBytes:   loop.tracker.GetAudioBacklogBytes() + float64(budget.GetQueuedCount()*audioJoinBytes),
		IsAwaitingCredit: planner.funding.isAwaitingCredit(), IsHoldingPlan: planner.funding.isHoldingPlan(), IsYieldingFloor: planner.isYieldingFloor(),
		IsIdle: planner.lastIdle == loop.now, IsRefusingAudio: budget.IsVideoBlocked(loop.now),
	}
	if !conditions.IsIdle && !loop.tracker.IsRecovering() {
		conditions.BacklogAge = loop.tracker.GetBacklogAge()
	}
	return conditions
}

// allocateCopies runs in each tick, and at once after an interruption.
func (loop *allocationLoop) allocateCopies() {
	loop.conditions = loop.measureConditions()
	capacity := allocator.EstimateCapacity(&loop.conditions)
	loop.copies = loop.tracker.AppendCopies(loop.now, loop.copies[:0], capacity.CanEarn)
	loop.result = allocator.Allocate(loop.now, loop.copies, capacity)
	loop.tracker.ApplyAllocation(&loop.result, loop.copies)
	loop.needsKeyFrames = loop.conditions.IsHoldingPlan && loop.sumUndecodableDelivery() > loop.planner.deliveredRate/2
	clear(loop.copies)
}

// sumUndecodableDelivery returns the bytes per second that the earning copies which are paid would deliver from the next key frame on.
func (loop *allocationLoop) sumUndecodableDelivery() (rate float64) {
	for index := range loop.copies {
		own := &loop.copies[index]
		if own.State == allocator.Sent && own.Index > stripe.SecondBase && own.Weight >= allocator.EarningWeight &&
			loop.lacksKeyFrame(own.Receiver.(*tracker.Member).Owner.(*client), own.Index) {
			rate += float64(own.Weight) * own.Rate
		}
	}
	return rate
}

// isShort reports whether media is published, and copies that would earn credit are paused.
func (loop *allocationLoop) isShort() bool {
	return loop.result.PausedEarningRate > 0 && !loop.conditions.IsIdle
}

// describeUsage sets the fields of usage that follow from the allocation.
func (loop *allocationLoop) describeUsage(usage *egress.CellUsage) {
	planner, result := loop.planner, &loop.result
	usage.AudioRate, usage.IsAdmittingAudioOnly = result.AudioRate, result.Capacity.IsAdmittingAudioOnly
	usage.IsRationing = planner.funding.isHoldingPlan() && planner.wasInterrupted() && !loop.tracker.IsRecovering()
	if usage.IsRationing && planner.funding.isAwaitingCredit() {
		usage.EssentialRate = planner.streams.getEssentialRate(true)
	}
	if result.Capacity.Order != allocator.AudioFirst && planner.funding.isHoldingPlan() && planner.lastIdle < loop.now {
		deficitRate := max(result.AudioRate+result.EarningRate-loop.conditions.Allowance, 0)
		usage.PlanReserveBytes = loop.budget.GetAudioReserveBytes() + allocator.BurstDuration.Seconds()*result.EarningRate + allocator.ReportDelay.Seconds()*deficitRate
	}
}
