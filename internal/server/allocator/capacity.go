package allocator

import (
	"math"
	"time"

	"example.com/meshrelay/internal/server/egress"
)

const (
	// ReportDelay spans the playout delay and a report interval: the time from the capture of a frame to all of its credit.
	ReportDelay = 1400 * time.Millisecond
	// BurstDuration of a copy's rate holds its key frame, or a second speaker's audio.
	BurstDuration = 250 * time.Millisecond
	// A cell has credit once its allowance is creditRatio times its floor. It keeps adding players of video first up to ampleCreditRatio.
	creditRatio, ampleCreditRatio = 1.3, 3.0
	// Video can earn if all of it would deliver earningMargin times Conditions.BreakEvenRate, which allows for missed frames.
	earningMargin = 1.5
	// startShare of the floor is planned for EarningClass. It is paid before LeafAudioClass if the floor cannot pay for all audio anyway.
	startShare = 0.4
	// Control messages lower the rate for audio by at most maxControlShare. More is a burst of joins, which waits for audio.
	maxControlShare = 0.25
	// MaxSteadyShare of the floor, at most, is kept for audio until the end of each window. More audio relies on the credit of video.
	MaxSteadyShare = 0.35
	// repairShare of the seeds' rate is left for the repairs in their subtrees.
	repairShare = 0.12
	// Video is admitted up to admissionShare of its rate, and evicted above planShare. Audio needs no room for key frames, and is
	// admitted up to audioAdmissionShare. It is evicted above audioPlanShare, since a window pays for one more slot than it earns and leaves a reserve.
	admissionShare, planShare, audioAdmissionShare, audioPlanShare = 0.82, 0.92, 0.925, 0.945
	// Joins are paid within joinDuration, from at most maxJoinShare of the allowance.
	joinDuration, maxJoinShare = 2 * time.Second, 0.5
	// If a backlog of joins has earned no credit after cohortTimeout, and the floor pays for its audio within audioJoinDuration,
	// newcomers get only audio.
	cohortTimeout, audioJoinDuration = 4 * time.Second, 3 * time.Second
	// The first credit takes about 5 s. Up to maxDeferringAudience attendees, the floor pays for the audio links of all sooner, so credit
	// is deferred from a backlog of minDeferringBacklog until its end. A smaller one leaves room for both.
	maxDeferringAudience, minDeferringBacklog = 800, 32
	// Meanwhile audio may take maxDeferringShare of the floor, or maxShareBesideEarners if one copy of the video can start the credit.
	maxDeferringShare, maxShareBesideEarners = 0.3, 0.6
)

// Conditions is what a cell has measured in one tick. Rates are in bytes per second.
type Conditions struct {
	// Allowance is the egress that the present delivery sustains, PeakAllowance that of the recent peak of delivery, and
	// PlanAllowance that of the planned levels. FloorRate is the egress without any delivery.
	Allowance, PeakAllowance, PlanAllowance, FloorRate float64
	// GetAffordableRate is that method of egress.Budget.
	GetAffordableRate func(steadyRate, reserveBytes float64, duration time.Duration) float64
	// MeetingRate is the cell's part of the cap of the whole meeting, which does not limit the first ExemptRate of forwarded copies.
	MeetingRate, ExemptRate float64
	// NewLeafRate bounds the load up to which copies that earn nothing are added. It and MeetingRate may be infinite.
	NewLeafRate float64
	// ControlRate is the packets without media, and RescueRate the audio outside the plan.
	ControlRate, RescueRate float64
	// AudioRate and EarningRate are those of the last Allocation. SeedRate is the planned copies that are forwarded, and
	// FullRate one copy of all stripes.
	AudioRate, EarningRate, SeedRate, FullRate float64
	// WaitingAudioRate is the audio of the waiting members that only the server can supply.
	WaitingAudioRate float64
	// PossibleDelivery is all the video that the members' links can carry. From BreakEvenRate on, it earns more than the floor.
	PossibleDelivery, BreakEvenRate float64
	// JoinBytes is the cost of the joins that wait for the budget, and AudioJoinBytes their cost without video.
	JoinBytes, AudioJoinBytes float64
	// BacklogCount is the connections and members that wait if they are many, and the attendees that are expected back after an outage.
	// AudienceCount is the attendees of the region, with all those.
	BacklogCount, AudienceCount int
	// RedialCount of the connections that wait may be those of members, which have audio.
	RedialCount int
	// HasSeveralGroups is true if several cells divide the floor for their seeds.
	HasSeveralGroups bool
	// EstimateEarnerDelivery returns the most that one copy of the video can deliver to that audience.
	EstimateEarnerDelivery func() float64
	// WasDeferringCredit is the last Capacity.IsDeferringCredit. HadCredit is true if credit has just paid for the plan, whose links remain.
	WasDeferringCredit, HadCredit bool
	// BacklogAge is the time for which many joins have waited while media was published.
	BacklogAge time.Duration
	// IsAwaitingCredit is true while the cell has only the floor for a plan that earns far more. IsHoldingPlan is also true
	// until all members have had the time to report.
	IsAwaitingCredit, IsHoldingPlan bool
	// IsIdle is true while nothing is published, and IsRefusingAudio just after the budget has failed to pay for audio.
	IsIdle, IsRefusingAudio bool
	// IsDeferringChunks is true for ReportDelay after a planned chunk has had to wait for the budget.
	IsDeferringChunks bool
	// IsResuming is true for ReportDelay after a freeze of the cell.
	IsResuming bool
	// IsYieldingFloor is true while the floor pays for the video of other cells first.
	IsYieldingFloor bool
}

// Order tells how EarningClass ranks against audio and joins.
type Order uint8

// The orders.
const (
	// AudioFirst pays all audio, its rescues and the joins first. The cell has no credit, and expects none.
	AudioFirst Order = iota
	// PlanFirst pays EarningClass after the planned audio, and before rescues and joins, which depend on its credit.
	PlanFirst
	// CreditFirst pays a part of EarningClass before LeafAudioClass, because the floor cannot pay for all audio.
	CreditFirst
)

// Capacity is a cell's egress at several horizons.
type Capacity struct {
	// Send can be paid until the credit of what is sent now arrives.
	Send Budget
	// Resume is Send less a reserve for bursts. It bounds the copies that are new or paused, since each pause costs a key frame interval.
	Resume Budget
	// Plan can be paid once all planned copies are played.
	Plan Budget
	// Admission bounds new copies. It is below Plan, which is the hysteresis of the members' levels.
	Admission Budget
	Order     Order
	// CanPause is true while pausing a copy lets credit arrive sooner, or pays for audio. Otherwise Send bounds the plan too.
	CanPause bool
	// CanEarn is true if the video that the members could play earns more than the floor, and NeedsCredit if it does not amply yet.
	// HasCredit is true if the present delivery does.
	CanEarn, NeedsCredit, HasCredit bool
	// IsResuming is that of Conditions.
	IsResuming bool
	// IsFull is true while the bursts of the present copies exhaust the budget, whatever their mean rate leaves.
	IsFull bool
	// IsAdmittingAudioOnly is true while newcomers get no video.
	IsAdmittingAudioOnly bool
	// IsAudienceSmall is true if the floor pays for the connections and audio links of the whole region sooner than credit would.
	IsAudienceSmall bool
	// IsDeferringCredit is true while a small audience gets its audio before any video is sent to earn credit.
	// NeedsFirstEarners is true if those of Conditions.EstimateEarnerDelivery are then to get it first.
	IsDeferringCredit, NeedsFirstEarners bool
}

// EstimateCapacity returns the capacity under conditions.
func EstimateCapacity(conditions *Conditions) Capacity {
	hasCredit := conditions.Allowance > creditRatio*conditions.FloorRate
	// The whole meeting has no floor, so under its limit every copy with enough players raises the budget.
	isLimited := conditions.MeetingRate < conditions.Allowance && !conditions.IsHoldingPlan && !conditions.IsIdle
	capacity := Capacity{
		CanEarn:         hasCredit || isLimited || conditions.PossibleDelivery > earningMargin*conditions.BreakEvenRate,
		HasCredit:       hasCredit,
		IsAudienceSmall: conditions.AudienceCount <= maxDeferringAudience && !conditions.HasSeveralGroups,
		IsResuming:      conditions.IsResuming,
		IsFull:          conditions.IsDeferringChunks,
		CanPause:        conditions.IsHoldingPlan || conditions.IsIdle || conditions.IsRefusingAudio,
	}
	capacity.NeedsCredit = capacity.CanEarn && conditions.Allowance < ampleCreditRatio*conditions.FloorRate
	neededAudioRate := conditions.AudioRate + conditions.WaitingAudioRate
	audioNeedsCredit := isLimited || planShare*neededAudioRate > conditions.divideAllowance(conditions.FloorRate, 1).AudioRate
	if !hasCredit && !audioNeedsCredit && capacity.IsAudienceSmall {
		capacity.IsDeferringCredit, capacity.NeedsFirstEarners = conditions.selectDeferral(neededAudioRate)
	}
	switch {
	case !capacity.CanEarn, capacity.IsDeferringCredit:
	case audioNeedsCredit:
		capacity.Order = CreditFirst
	case hasCredit || conditions.IsHoldingPlan:
		capacity.Order = PlanFirst
	}
	capacity.IsAdmittingAudioOnly = capacity.IsDeferringCredit || !hasCredit && !conditions.IsHoldingPlan && capacity.Order != CreditFirst && conditions.BacklogAge > cohortTimeout &&
		(!capacity.CanEarn || conditions.AudioJoinBytes < audioJoinDuration.Seconds()*(conditions.FloorRate-conditions.AudioRate))
	capacity.Send = conditions.estimateSendBudget(&capacity, 0)
	burstRate := min(conditions.AudioRate, conditions.FloorRate) + min(conditions.EarningRate, conditions.FloorRate)
	capacity.Resume = conditions.estimateSendBudget(&capacity, BurstDuration.Seconds()*burstRate)
	capacity.Plan, capacity.Admission = conditions.divideAllowance(conditions.PlanAllowance, planShare), conditions.estimateAdmissionBudget()
	capacity.Plan.LeafAudioRate = min(capacity.Plan.LeafAudioRate, audioPlanShare*capacity.Plan.AudioRate)
	if !capacity.CanEarn && conditions.AudioRate > egress.GetCapRate(0, 0, 0)/2 {
		// Audio is most of the floor, so the margin of the little video beside it would not pay for a second speaker.
		capacity.Plan.reduceVideo((1 - admissionShare) * conditions.AudioRate)
		capacity.Admission.reduceVideo((1 - admissionShare) * conditions.AudioRate)
	}
	// A cell that has lost its credit needs room for the copies that earn it, unless they would barely pass the floor.
	if capacity.Order != AudioFirst || conditions.PossibleDelivery > earningMargin*ampleCreditRatio*conditions.BreakEvenRate {
		capacity.Plan.StartRate, capacity.Admission.StartRate = startShare*conditions.FloorRate, admissionShare*startShare*conditions.FloorRate
	}
	return capacity
}

// selectDeferral returns Capacity.IsDeferringCredit and NeedsFirstEarners of a small audience without credit. What its audio leaves of the
// floor must be able to start the credit afterwards.
func (conditions *Conditions) selectDeferral(audioRate float64) (isDeferring, needsEarners bool) {
	if conditions.IsIdle || conditions.HadCredit || conditions.BacklogCount == 0 || conditions.BacklogCount-conditions.RedialCount < minDeferringBacklog && !conditions.WasDeferringCredit {
		return false, false
	}
	hasEarners, audioShare := conditions.EstimateEarnerDelivery() > earningMargin*creditRatio*conditions.BreakEvenRate, audioRate/egress.GetCapRate(0, 0, 0)
	isDeferring = audioShare < maxDeferringShare || hasEarners && audioShare < maxShareBesideEarners
	return isDeferring, isDeferring && hasEarners
}

// divideAllowance returns what the unplanned traffic leaves of allowance, of which video may take videoShare.
func (conditions *Conditions) divideAllowance(allowance, videoShare float64) Budget {
	audioControlRate := min(conditions.ControlRate, maxControlShare*allowance)
	unplannedRate := conditions.ControlRate + conditions.RescueRate + repairShare*conditions.SeedRate
	meetingRate := videoShare * conditions.MeetingRate
	budget := Budget{
		AudioRate: allowance - audioControlRate, VideoRate: allowance - min(unplannedRate, allowance/2), FloorRate: conditions.FloorRate,
		LeafAudioRate: math.Inf(1), LeafVideoRate: min(allowance, meetingRate) - unplannedRate, VideoShare: videoShare,
	}
	if !conditions.IsHoldingPlan {
		limit := max(meetingRate-audioControlRate, conditions.ExemptRate)
		budget.AudioRate, budget.VideoRate, budget.LeafAudioRate = min(budget.AudioRate, limit), min(budget.VideoRate, limit), meetingRate-conditions.ControlRate
	}
	return budget
}

// estimateSendBudget spends the headroom, less reserveBytes, until credit is due. Without that prospect it must last for a window.
func (conditions *Conditions) estimateSendBudget(capacity *Capacity, reserveBytes float64) Budget {
	duration := ReportDelay
	if capacity.Order == AudioFirst {
		duration = egress.WindowDuration
	}
	steadyRate := min(conditions.AudioRate+min(conditions.ControlRate, maxControlShare*conditions.FloorRate), MaxSteadyShare*conditions.FloorRate)
	rate := steadyRate + conditions.GetAffordableRate(steadyRate, reserveBytes, duration)
	sent := *conditions
	sent.SeedRate = 0 // Repairs have only what the planned copies leave.
	budget := sent.divideAllowance(rate, 1)
	budget.FloorRate += max(rate-conditions.Allowance, 0)
	switch {
	case conditions.IsYieldingFloor:
		budget.VideoRate, budget.LeafVideoRate, budget.FloorRate = 0, 0, rate
	case capacity.Order == CreditFirst:
		budget.StartRate = startShare * budget.FloorRate
	case capacity.Order == PlanFirst:
		budget.StartRate = conditions.FullRate / admissionShare
	}
	if conditions.IsAwaitingCredit {
		budget.LeafVideoRate = min(budget.LeafVideoRate, sent.divideAllowance(conditions.Allowance, 1).LeafVideoRate)
	}
	if capacity.IsAdmittingAudioOnly {
		budget.reduceVideo(min(conditions.JoinBytes, maxJoinShare*conditions.FloorRate))
	}
	return budget
}

// estimateAdmissionBudget counts only on delivery that has been reported. While the audience grows, the plan runs seconds ahead of that.
func (conditions *Conditions) estimateAdmissionBudget() Budget {
	allowance := min(conditions.PeakAllowance, conditions.PlanAllowance)
	budget := conditions.divideAllowance(allowance, admissionShare)
	budget.AudioRate, budget.LeafVideoRate = audioAdmissionShare*budget.AudioRate, min(budget.LeafVideoRate, conditions.NewLeafRate)
	budget.reduceVideo(min(conditions.JoinBytes/joinDuration.Seconds(), maxJoinShare*allowance))
	return budget
}
