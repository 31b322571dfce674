package allocator_test

import (
	"math"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/server/allocator"
)

const floorRate, headroomBytes = 2e6, 1.4e6

// newConditions returns those of a cell on its floor, whose members could earn ten times as much.
func newConditions() allocator.Conditions {
	return allocator.Conditions{
		Allowance: floorRate, PeakAllowance: floorRate, PlanAllowance: floorRate, FloorRate: floorRate, MeetingRate: math.Inf(1), NewLeafRate: math.Inf(1),
		AudioRate: 0.2e6, FullRate: 0.25e6, PossibleDelivery: 100e6, BreakEvenRate: 10e6,
		GetAffordableRate: func(steadyRate, reserveBytes float64, duration time.Duration) float64 {
			return floorRate - steadyRate + (headroomBytes-reserveBytes)/duration.Seconds()
		},
	}
}

func TestOrderFollowsTheNeedForCredit(t *testing.T) {
	for name, test := range map[string]struct {
		edit     func(conditions *allocator.Conditions)
		expected allocator.Order
	}{
		"the floor pays for the plan": {func(*allocator.Conditions) {}, allocator.AudioFirst},
		"credit is awaited":           {func(conditions *allocator.Conditions) { conditions.IsHoldingPlan = true }, allocator.PlanFirst},
		"credit arrives":              {func(conditions *allocator.Conditions) { conditions.Allowance *= 5 }, allocator.PlanFirst},
		"audio exceeds the floor":     {func(conditions *allocator.Conditions) { conditions.WaitingAudioRate = 3e6 }, allocator.CreditFirst},
		"video could not pay for that audio": {func(conditions *allocator.Conditions) {
			conditions.WaitingAudioRate, conditions.PossibleDelivery = 3e6, conditions.BreakEvenRate
		}, allocator.AudioFirst},
	} {
		conditions := newConditions()
		test.edit(&conditions)
		if order := allocator.EstimateCapacity(&conditions).Order; order != test.expected {
			t.Errorf("%s: the order is %d, expected %d", name, order, test.expected)
		}
	}
}

func TestHeadroomIsSpentSoonerOnlyWhileCreditIsDue(t *testing.T) {
	conditions := newConditions()
	lasting := allocator.EstimateCapacity(&conditions).Send.VideoRate
	conditions.IsHoldingPlan = true
	capacity := allocator.EstimateCapacity(&conditions)
	if expected := floorRate + headroomBytes/allocator.ReportDelay.Seconds(); math.Abs(capacity.Send.VideoRate-expected) > 1 || lasting >= expected || capacity.Resume.VideoRate >= expected {
		t.Errorf("video may take %.0f, %.0f to resume and %.0f without due credit, expected %.0f and twice less", capacity.Send.VideoRate, capacity.Resume.VideoRate, lasting, expected)
	}
}

func TestControlTrafficLeavesMostOfTheFloorToAudio(t *testing.T) {
	conditions := newConditions()
	conditions.ControlRate, conditions.RescueRate = floorRate, floorRate
	if plan := allocator.EstimateCapacity(&conditions).Plan; plan.AudioRate != 0.75*floorRate || plan.LeafVideoRate > 0 {
		t.Errorf("the plan has %.0f for audio and %.0f for video that earns nothing, expected %.0f and none", plan.AudioRate, plan.LeafVideoRate, 0.75*floorRate)
	}
}

func TestOnlyABacklogThatTheFloorPaysForGetsAudioAlone(t *testing.T) {
	for _, test := range []struct {
		age       time.Duration
		joinBytes float64
		expected  bool
	}{{0, 1e6, false}, {5 * time.Second, 1e6, true}, {5 * time.Second, 50e6, false}} {
		conditions := newConditions()
		conditions.BacklogAge, conditions.AudioJoinBytes = test.age, test.joinBytes
		if isAudioOnly := allocator.EstimateCapacity(&conditions).IsAdmittingAudioOnly; isAudioOnly != test.expected {
			t.Errorf("IsAdmittingAudioOnly is %t after %v with %.0f bytes of joins, expected %t", isAudioOnly, test.age, test.joinBytes, test.expected)
		}
	}
}

func TestCellWithoutCreditHasRoomForTheCopiesThatEarnIt(t *testing.T) {
	conditions := newConditions()
	conditions.ControlRate, conditions.AudioRate = floorRate/2, floorRate/2
	copies := []allocator.Copy{newCopy(0, stripe.AudioLevel, 1, conditions.AudioRate)}
	allocation := allocator.Allocate(startTime, copies, allocator.EstimateCapacity(&conditions))
	if room := allocation.GetRoom(allocator.GetRank(stripe.FullLevel, 500, true), true); room < conditions.FullRate {
		t.Errorf("the room for an earning copy is %.0f bytes/s, expected at least %.0f", room, conditions.FullRate)
	}
}

func TestCreditIsDeferredOnlyForASmallAudienceThatCanStartItLater(t *testing.T) {
	for name, test := range map[string]struct {
		edit                      func(conditions *allocator.Conditions)
		isDeferring, needsEarners bool
	}{
		"a burst of 500":             {func(*allocator.Conditions) {}, true, true},
		"a burst of 5,000":           {func(conditions *allocator.Conditions) { conditions.AudienceCount = 5000 }, false, false},
		"several groups":             {func(conditions *allocator.Conditions) { conditions.HasSeveralGroups = true }, false, false},
		"members dial again":         {func(conditions *allocator.Conditions) { conditions.RedialCount = 390 }, false, false},
		"a failover with credit":     {func(conditions *allocator.Conditions) { conditions.HadCredit = true }, false, false},
		"credit arrives":             {func(conditions *allocator.Conditions) { conditions.Allowance *= 5 }, false, false},
		"nothing is published":       {func(conditions *allocator.Conditions) { conditions.IsIdle = true }, false, false},
		"audio is half of the floor": {func(conditions *allocator.Conditions) { conditions.AudioRate = floorRate / 2 }, true, true},
		"audio is most of the floor": {func(conditions *allocator.Conditions) { conditions.AudioRate = 0.7 * floorRate }, false, false},
		"the last few wait": {func(conditions *allocator.Conditions) {
			conditions.BacklogCount, conditions.WasDeferringCredit = 5, true
		}, true, true},
		"only a few wait": {func(conditions *allocator.Conditions) { conditions.BacklogCount = 5 }, false, false},
		"only small offices could earn beside that audio": {func(conditions *allocator.Conditions) {
			conditions.AudioRate, conditions.EstimateEarnerDelivery = floorRate/2, func() float64 { return 2.5e6 }
		}, false, false},
	} {
		conditions := newConditions()
		conditions.IsHoldingPlan, conditions.BacklogCount, conditions.AudienceCount, conditions.EstimateEarnerDelivery = true, 400, 500, func() float64 { return 75e6 }
		test.edit(&conditions)
		capacity := allocator.EstimateCapacity(&conditions)
		if capacity.IsDeferringCredit != test.isDeferring || capacity.NeedsFirstEarners != test.needsEarners || (capacity.Order == allocator.AudioFirst) != test.isDeferring {
			t.Errorf("%s: IsDeferringCredit is %t, NeedsFirstEarners %t and the order %d, expected %t, %t and AudioFirst only with a deferral",
				name, capacity.IsDeferringCredit, capacity.NeedsFirstEarners, capacity.Order, test.isDeferring, test.needsEarners)
		}
	}
}
