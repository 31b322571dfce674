package cell

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/store"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/allocator"
	"example.com/meshrelay/internal/server/egress"
)

// An earning copy leaves the copies that precede it precedingDuration of their rate, which lasts beyond the next income.
const precedingDuration = 150 * time.Millisecond

// chunkScheduler applies the last allocation to each chunk of video. A chunk that it defers waits in its client's backlog.
type chunkScheduler struct {
	*cellState
	allocation *allocationLoop
}

// isWithheld reports whether entry is not sent to attendee: the copy above it is paused, its site's link is full, or the
// cell lacks credit and the chunk would earn none.
func (scheduler chunkScheduler) isWithheld(attendee *client, entry *store.Entry) bool {
	index := cmp.Or(entry.Stripes&attendee.granted, entry.Stripes).GetFirst()
	seed, planner := attendee.findSeed(index), scheduler.allocation.planner
	if seed.member != nil && seed.member.IsPaused(index) || scheduler.tracker.IsSiteVideoWithheld(scheduler.now, attendee.member, index) {
		return true
	}
	if seed.member == nil && planner.funding.isAwaitingCredit() && (attendee.height == 0 || planner.isYieldingFloor()) {
		return true
	}
	return (planner.funding.isHoldingPlan() || scheduler.allocation.isShort()) && !scheduler.canDecode(seed, index, entry)
}

// isQueuedForSeed reports whether the chunk at key, on stripes, waits for the budget at the seed above attendee while the plan is held.
// Each member of the subtree would otherwise be sent its own copy first.
func (scheduler chunkScheduler) isQueuedForSeed(attendee *client, key media.ChunkKey, stripes stripe.Mask) bool {
	return scheduler.allocation.planner.funding.isHoldingPlan() && slices.Contains(attendee.findSeed(stripes.GetFirst()).backlog, key)
}

// isStalledAtServer reports whether attendee lacks the video stripe at index because of the copy above it, so that no other
// supplier in that subtree has more.
func (scheduler chunkScheduler) isStalledAtServer(attendee *client, index int) bool {
	seed := attendee.findSeed(index)
	return seed.member != nil && (seed.member.IsPaused(index) || scheduler.lacksKeyFrame(seed, index))
}

// canSendChunk reports whether the budget pays for byteCount of the planned stripe at index.
func (scheduler chunkScheduler) canSendChunk(attendee *client, index, byteCount int) bool {
	weight, capacity := attendee.member.EstimateWeight(index), &scheduler.allocation.result.Capacity
	isForwardedPicture := weight > 1 && index == stripe.Fallback && !capacity.IsAdmittingAudioOnly
	priority, reserveBytes := egress.SeedPriority, 0.0
	switch {
	case weight == 1 && index != stripe.Fallback, weight < allocator.EarningWeight && scheduler.store.Layout.GetClass(index) == stripe.FullLevel:
		priority = egress.LeafPriority
	case weight == 1 && scheduler.tracker.GetWaitingCount() == 0 && math.IsInf(scheduler.budget.GetMeetingLimit(), 1):
		priority = egress.AdmissionPriority // Pacing would refuse the last picture while the cap has room, and nobody waits for that.
	case weight < allocator.EarningWeight && !isForwardedPicture:
		priority = egress.JoinPriority
	case capacity.Order == allocator.AudioFirst && !isForwardedPicture:
		priority = egress.SubtreeRepairPriority
	case capacity.Order != allocator.CreditFirst || capacity.HasCredit && !scheduler.allocation.conditions.HasSeveralGroups:
		reserveBytes = scheduler.budget.GetAudioReserveBytes()
	}
	if weight >= allocator.EarningWeight && index != stripe.Fallback {
		reserveBytes += precedingDuration.Seconds() * min(attendee.member.GetPrecedingRate(index), scheduler.budget.GetFloorRate()/2)
	}
	return scheduler.budget.CanSpend(scheduler.now, priority, byteCount+int(reserveBytes))
}

// minReservingBacklog is the backlog from which earlier members precede newcomers in the budget. A smaller one does not exhaust it.
const minReservingBacklog = 64

// getAudioReserveBytes returns what a manifest for attendee leaves in the budget. The allocator pauses audio only after a refusal,
// and in a burst of joins that refusal must hit a newcomer.
func (scheduler chunkScheduler) getAudioReserveBytes(attendee *client, cause wire.Cause) int {
	if cause != wire.ServerFedCause || scheduler.tracker.GetBacklogCount() < minReservingBacklog || scheduler.tracker.PrecedesBacklog(attendee.member) {
		return 0
	}
	return int(allocator.BurstDuration.Seconds() * attendee.member.GetPrecedingRate(stripe.Base))
}

// findSeed returns the client through which the plan supplies this one with the stripe at index, or this one if there is none.
func (attendee *client) findSeed(index int) *client {
	if attendee.member != nil {
		if seed := attendee.member.FindSeed(index); seed != nil {
			return seed.Owner.(*client)
		}
	}
	return attendee
}
