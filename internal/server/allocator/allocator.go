package allocator

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"example.com/meshrelay/internal/base/clock"
)

// A copy that exceeds the plan is evicted after pausedExcessDuration if it is paused, and otherwise after maxExcessDuration. A late
// key frame lowers the credit for less time than that, and the income of members that have moved here follows them sooner.
const pausedExcessDuration, maxExcessDuration = 500 * time.Millisecond, 2 * time.Second

// Copy is one stripe that the server sends to one member.
type Copy struct {
	// Receiver and Index identify the member and the stripe for the caller.
	Receiver any
	Index    int
	// Rate is the cost in bytes per second, and Weight the number of members that play the copy.
	Rate   float64
	Weight int
	// Group is equal for the copies of which their players need all to decode any. They have one GroupRank and one AdmissionTime,
	// and pause together.
	Group           int
	Rank, GroupRank Rank
	// AdmissionTime is when the receiver first had media. Within one GroupRank, the earlier receiver is paid first.
	AdmissionTime clock.Instant
	// IsPlaying is true for video that its receiver is decoding. It is not paused, since it could resume only at a key frame.
	IsPlaying bool
	// Decision is the previous one, until Allocate replaces it.
	Decision
}

// A paused earning group resumes with key frames, which all groups before it are sent too. While cells resume one after another, they
// add a BurstDuration in each half second, so after a freeze the groups need resumeFactor times their mean rate.
const resumeFactor = 1.5

// State is the stage of a Copy.
type State uint8

// The states.
const (
	// New has been attached since the last Allocate, and is sent meanwhile.
	New State = iota
	// Sent is paid.
	Sent
	// Paused cannot be paid now. Paused audio is still sent as far as the budget permits, since each chunk plays by itself.
	Paused
	// Evicted must leave the plan.
	Evicted
)

// Decision is what Allocate has decided for one Copy.
type Decision struct {
	State State
	// PrecedingRate is the bytes per second of the copies of its class that are sent before it.
	PrecedingRate float64
	// ExcessStart is the time since which the copy has exceeded the plan, or 0.
	ExcessStart clock.Instant
}

// Allocation is the result of Allocate, apart from the decisions. The zero value has no room.
type Allocation struct {
	Capacity Capacity
	// AudioRate is the planned audio in bytes per second. EarningRate and PausedEarningRate divide EarningClass.
	AudioRate, EarningRate, PausedEarningRate float64
	// rates holds the copies that stay in the plan.
	rates classRates
	// precedingRates holds, for each rank, the part of rates of its class up to and including that rank.
	precedingRates [rankCount]float64
	// leafAudio holds the copies of LeafAudioClass that stay in the plan, in the order of payment.
	leafAudio []paidCopy
}

// paidCopy has the AdmissionTime of a copy, and the rate of the copies of its class that precede it.
type paidCopy struct {
	admissionTime clock.Instant
	precedingRate float64
}

// Allocate sorts copies into the order of payment, and sets the Decision of each.
func Allocate(now clock.Instant, copies []Copy, capacity Capacity) Allocation {
	slices.SortFunc(copies, func(left, right Copy) int {
		return cmp.Or(cmp.Compare(left.GroupRank, right.GroupRank), cmp.Compare(left.AdmissionTime, right.AdmissionTime),
			cmp.Compare(left.Group, right.Group), cmp.Compare(left.Rank, right.Rank), cmp.Compare(left.Index, right.Index))
	})
	var rates classRates
	for index := range copies {
		rates[copies[index].GroupRank.GetClass()] += copies[index].Rate
	}
	allocation := Allocation{Capacity: capacity, AudioRate: rates.sumAudio()}
	allocation.evictCopies(now, copies, &rates)
	allocation.pauseCopies(copies, &rates)
	return allocation
}

// getPlanLimit returns the rate of class above which copies are evicted.
func (capacity *Capacity) getPlanLimit(class Class, rates *classRates) float64 {
	limit := capacity.Plan.getClassLimit(class, rates)
	if capacity.CanPause || class.isAudio() {
		return limit
	}
	return min(limit, capacity.Send.getClassLimit(class, rates))
}

// evictCopies evicts the copies that have exceeded the plan for too long, and sums the others. rates is the sum of all.
func (allocation *Allocation) evictCopies(now clock.Instant, copies []Copy, rates *classRates) {
	var plannedRates classRates
	for index := range copies {
		own, class := &copies[index], copies[index].GroupRank.GetClass()
		if plannedRates[class] += own.Rate; plannedRates[class] <= allocation.Capacity.getPlanLimit(class, rates) {
			own.ExcessStart = 0
		} else if own.ExcessStart == 0 {
			own.ExcessStart = now
		}
		if excess := now.Sub(own.ExcessStart); own.ExcessStart != 0 && (excess >= maxExcessDuration || own.State == Paused && excess >= pausedExcessDuration) {
			own.State = Evicted
			continue
		}
		if class == LeafAudioClass {
			allocation.leafAudio = append(allocation.leafAudio, paidCopy{own.AdmissionTime, allocation.rates[class]})
		}
		allocation.rates[own.Rank.GetClass()] += own.Rate
		allocation.precedingRates[own.Rank] += own.Rate
	}
	for rank := range rankCount {
		if rank%stepCount > 0 {
			allocation.precedingRates[rank] += allocation.precedingRates[rank-1]
		}
	}
}

// pauseCopies pauses the groups that the cell cannot pay now. rates is the sum of all copies.
func (allocation *Allocation) pauseCopies(copies []Copy, rates *classRates) {
	var sentRates classRates
	for len(copies) > 0 {
		count := 1
		for count < len(copies) && copies[count].Group == copies[0].Group {
			count++
		}
		class := copies[0].GroupRank.GetClass()
		sentRates[class] += allocation.Capacity.decideGroup(copies[:count], sentRates[class], rates)
		copies = copies[count:]
	}
	allocation.EarningRate, allocation.PausedEarningRate = sentRates[EarningClass], rates[EarningClass]-sentRates[EarningClass]
}

// decideGroup sets the state of the copies of one group, which follow precedingRate of their class. It returns the rate that they take.
func (capacity *Capacity) decideGroup(group []Copy, precedingRate float64, rates *classRates) (rate float64) {
	wasSent, wasPaused, isPlaying := false, false, false
	for index := range group {
		rate, wasSent, wasPaused = rate+group[index].Rate, wasSent || group[index].State == Sent, wasPaused || group[index].State == Paused
		isPlaying = isPlaying || group[index].IsPlaying
	}
	class, budget := group[0].GroupRank.GetClass(), &capacity.Resume
	if wasSent && !wasPaused || class.isAudio() {
		budget = &capacity.Send
	}
	// An earning group may be larger than the whole limit, and without it the cell would never have credit. So it only has to
	// begin in the first quarter. A later one would exhaust the headroom before the preceding groups have earned.
	limit := budget.getClassLimit(class, rates)
	neededRate := precedingRate + rate
	if class == EarningClass && wasPaused && capacity.IsResuming {
		neededRate *= resumeFactor
	}
	isPaused := capacity.CanPause && !isPlaying && neededRate > limit && (class != EarningClass || precedingRate >= limit/4)
	for index := range group {
		switch own := &group[index]; {
		case own.State == Evicted:
		case isPaused || own.State == Paused && own.ExcessStart != 0 && !capacity.CanPause:
			own.State = Paused
		default:
			own.State, own.PrecedingRate = Sent, precedingRate
		}
	}
	if isPaused {
		return 0
	}
	return rate
}

// GetRoom returns the bytes per second that can be added to the plan at rank, at the expense of the copies that follow it.
// isReplacement is true for members that played the stripe until their supplier failed, and so are counted in the plan's credit.
func (allocation *Allocation) GetRoom(rank Rank, isReplacement bool) float64 {
	capacity, class := &allocation.Capacity, rank.GetClass()
	limit := capacity.Admission.getClassLimit(class, &allocation.rates)
	planLimit, sendLimit := capacity.Plan.getClassLimit(class, &allocation.rates), capacity.Send.getClassLimit(class, &allocation.rates)
	switch {
	case !isReplacement && capacity.IsFull && class > PictureClass:
		return 0
	case !isReplacement && (class.isAudio() || capacity.CanPause):
	case !isReplacement:
		limit = min(limit, capacity.Resume.getClassLimit(class, &allocation.rates))
	case class <= LeafAudioClass:
		limit = max(planLimit, sendLimit)
	default:
		limit = max(limit, min(planLimit, sendLimit))
	}
	return limit - allocation.precedingRates[rank]
}

// SumLaterAudio returns the bytes per second of LeafAudioClass whose receivers first had media after admissionTime. A receiver
// that reconnects displaces those.
func (allocation *Allocation) SumLaterAudio(admissionTime clock.Instant) float64 {
	index := sort.Search(len(allocation.leafAudio), func(index int) bool { return allocation.leafAudio[index].admissionTime > admissionTime })
	if index == len(allocation.leafAudio) {
		return 0
	}
	return allocation.rates[LeafAudioClass] - allocation.leafAudio[index].precedingRate
}
