package cell

import (
	"cmp"
	"math"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/server/allocator"
	"example.com/meshrelay/internal/server/egress"
	"example.com/meshrelay/internal/server/tracker"
)

const (
	// rateGain is the weight of one tick in a rateMeter, which so spans a key frame interval.
	rateGain = 0.05
	// With credit, key frames are requested while they would add undecodableShare to the delivery.
	undecodableShare = 0.05
	// returningShare of an audience is expected back soon after an outage.
	returningShare = 0.7
	// audioJoinBytes is the egress of a page from its handshake until it has audio.
	audioJoinBytes = 6_000
)

// isIdle reports whether nothing is published.
func (shared *cellState) isIdle() bool { return shared.ledger.GetPublishedRate(stripe.FullLevel) == 0 }

// isBeforeGoLive is false in the short times without media that follow a pause or a restart of a live meeting.
func (shared *cellState) isBeforeGoLive() bool {
	return shared.isIdle() && shared.control != nil && shared.control.Phase == control.Waiting
}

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
	planner  *loadPlanner
	viewers  *viewerSet
	assigner *assigner
	// conditions and result are those of the last run.
	conditions allocator.Conditions
	result     allocator.Allocation
	copies     []allocator.Copy
	// controlMeter counts the packets without media, and rescueMeter the audio outside the plan.
	controlMeter, rescueMeter rateMeter
	// creditEnd is creditDelay after the last run with allocator.Capacity.HasCredit.
	creditEnd clock.Instant
	// needsKeyFrames is true if the copies that wait for a key frame would raise the credit that the plan is waiting for.
	needsKeyFrames bool
	// decodableShare is the part of the planned delivery that is sent and can be decoded.
	decodableShare float64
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
		PossibleDelivery: loop.tracker.EstimateVideoRate() + float64(loop.tracker.GetAbsentCount())*loop.getLevelCost(stripe.FullLevel), BreakEvenRate: budget.GetBreakEvenRate(),
		JoinBytes:        loop.tracker.GetBacklogBytes() + float64(budget.GetQueuedCount()*loop.getHandshakeBytes()),
		AudioJoinBytes:   loop.tracker.GetAudioBacklogBytes() + float64(budget.GetQueuedCount()*audioJoinBytes),
		IsAwaitingCredit: planner.funding.isAwaitingCredit(), IsHoldingPlan: planner.funding.isHoldingPlan(), IsYieldingFloor: planner.isYieldingFloor(),
		IsDeferringChunks: loop.now.Sub(planner.gate.lastDeferral) < allocator.ReportDelay,
		IsIdle:            planner.lastIdle == loop.now, IsRefusingAudio: budget.IsVideoBlocked(loop.now), IsResuming: loop.now.Sub(loop.freezeEnd) < allocator.ReportDelay,
	}
	loop.describeAudience(&conditions)
	if !conditions.IsIdle && !loop.tracker.IsRecovering() {
		conditions.BacklogAge = loop.tracker.GetBacklogAge()
	}
	return conditions
}

// describeAudience sets the fields of conditions that count attendees.
func (loop *allocationLoop) describeAudience(conditions *allocator.Conditions) {
	memberCount, queuedCount := loop.tracker.GetMemberCount(), loop.budget.GetQueuedCount()
	knownCount := max(loop.budget.GetRegionAttendeeCount(), memberCount) + queuedCount
	formerCount := loop.planner.streams.countPagesOfSpread(loop.tracker.GetFormerRedialSpread())
	conditions.AudienceCount, conditions.EstimateEarnerDelivery = max(knownCount, formerCount), loop.estimateEarnerDelivery
	conditions.BacklogCount = loop.tracker.GetBacklogCount() + max(int(returningShare*float64(formerCount))-knownCount, 0)
	conditions.RedialCount, conditions.WasDeferringCredit = min(queuedCount, memberCount), loop.result.Capacity.IsDeferringCredit
	conditions.HadCredit = loop.now < loop.creditEnd
	conditions.HasSeveralGroups = loop.assigner.table != nil && len(loop.assigner.table.Groups) > 1
}

// estimateEarnerDelivery assumes that those who have yet to join are like the members.
func (loop *allocationLoop) estimateEarnerDelivery() float64 {
	memberCount := loop.tracker.GetMemberCount()
	return loop.tracker.SelectFirstEarners() * float64(memberCount+loop.budget.GetQueuedCount()) / float64(max(memberCount, 1))
}

// allocateCopies runs in each tick, and at once after an interruption.
func (loop *allocationLoop) allocateCopies() {
	loop.conditions = loop.measureConditions()
	capacity := allocator.EstimateCapacity(&loop.conditions)
	if capacity.HasCredit {
		loop.creditEnd = loop.now.Add(creditDelay)
	}
	loop.copies = loop.tracker.AppendCopies(loop.now, loop.copies[:0], capacity.CanEarn)
	for index := range loop.copies {
		own := &loop.copies[index]
		own.IsPlaying = own.State == allocator.Sent && loop.isPlaying(own.Receiver.(*tracker.Member).Owner.(*client), own.Index)
	}
	loop.result = allocator.Allocate(loop.now, loop.copies, capacity)
	loop.tracker.ApplyAllocation(&loop.result, loop.copies)
	loop.needsKeyFrames = loop.conditions.IsHoldingPlan && loop.isKeyFrameUseful()
	loop.decodableShare = loop.measureDecodableShare()
	clear(loop.copies)
}

// isKeyFrameUseful reports whether a key frame would start the credit, or give the last members their video once there is credit.
// In a burst of joins the floor is better spent on admissions, until the first cohort is complete.
func (loop *allocationLoop) isKeyFrameUseful() bool {
	planner := loop.planner
	hasRestarted := planner.wasInterrupted() || loop.now.Sub(planner.lastIdle) < maxCreditWait
	if hasRestarted && !loop.budget.IsOnFloor() && loop.result.PausedEarningRate == 0 {
		return loop.sumUndecodableDelivery(1) > undecodableShare*planner.deliveredRate
	}
	isAdmitting := loop.tracker.HasBacklog() && !planner.wasInterrupted() && !loop.tracker.IsRecovering()
	// A key frame costs every copy that already plays, whose delivery may not have been reported yet.
	return !isAdmitting && loop.sumUndecodableDelivery(allocator.EarningWeight) > max(planner.deliveredRate, loop.sumPlayingDelivery())/2
}

// sumPlayingDelivery returns the bytes per second that the copies with allocator.Copy.IsPlaying deliver.
func (loop *allocationLoop) sumPlayingDelivery() (rate float64) {
	for index := range loop.copies {
		if own := &loop.copies[index]; own.IsPlaying {
			rate += float64(own.Weight) * own.Rate
		}
	}
	return rate
}

// sumUndecodableDelivery returns the bytes per second that the paid copies with at least minWeight players would deliver from the next key frame on.
func (loop *allocationLoop) sumUndecodableDelivery(minWeight int) (rate float64) {
	for index := range loop.copies {
		own := &loop.copies[index]
		if own.State == allocator.Sent && own.Index > stripe.SecondBase && own.Weight >= minWeight &&
			loop.lacksKeyFrame(own.Receiver.(*tracker.Member).Owner.(*client), own.Index) {
			rate += float64(own.Weight) * own.Rate
		}
	}
	return rate
}

// measureDecodableShare keeps the cell's own pauses out of the efficiency, which would otherwise evict the copies that restore the credit.
func (loop *allocationLoop) measureDecodableShare() float64 {
	plannedRate, decodableRate := 1.0, 1.0
	for index := range loop.copies {
		own := &loop.copies[index]
		if plannedRate += float64(own.Weight) * own.Rate; own.IsPlaying || own.Index <= stripe.SecondBase {
			decodableRate += float64(own.Weight) * own.Rate
		}
	}
	return decodableRate / plannedRate
}

// isPlaying reports whether attendee has just been sent video on the stripe at index, and can decode it.
func (loop *allocationLoop) isPlaying(attendee *client, index int) bool {
	return index > stripe.SecondBase && loop.now.Sub(attendee.lastPlannedChunk) < maxBacklogAge && !loop.lacksKeyFrame(attendee, index)
}

// isShort reports whether media is published, and copies that would earn credit are paused.
func (loop *allocationLoop) isShort() bool {
	return loop.result.PausedEarningRate > 0 && !loop.conditions.IsIdle
}

// describeUsage sets the fields of usage that follow from the allocation.
func (loop *allocationLoop) describeUsage(usage *egress.CellUsage) {
	planner, result := loop.planner, &loop.result
	usage.AudioRate, usage.IsAdmittingAudioOnly = result.AudioRate, result.Capacity.IsAdmittingAudioOnly && !result.Capacity.IsDeferringCredit
	usage.IsDeferringCredit = result.Capacity.IsDeferringCredit && usage.HasGroup
	if result.Capacity.IsAudienceSmall && result.Capacity.Order != allocator.CreditFirst {
		usage.ReservedAudioRate = result.AudioRate
	}
	usage.IsInterrupted = planner.funding.isHoldingPlan() && planner.wasInterrupted() && !loop.tracker.IsRecovering()
	if usage.IsInterrupted && planner.funding.isAwaitingCredit() {
		// A larger reserve would withhold bytes with which the allocator has planned to earn the credit.
		steadyRate := min(planner.streams.getEssentialRate(true), allocator.MaxSteadyShare*loop.conditions.FloorRate)
		usage.EssentialRate = max(usage.EssentialRate, steadyRate)
	}
	if result.Capacity.Order != allocator.AudioFirst && planner.funding.isHoldingPlan() && planner.lastIdle < loop.now {
		deficitRate := max(result.AudioRate+result.EarningRate-loop.conditions.Allowance, 0)
		usage.PlanReserveBytes = loop.budget.GetAudioReserveBytes() + allocator.BurstDuration.Seconds()*result.EarningRate + allocator.ReportDelay.Seconds()*deficitRate
	}
}
