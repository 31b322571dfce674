package tracker_test

import (
	"math"
	"testing"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/allocator"
	"example.com/meshrelay/internal/server/tracker"
)

// newAllocatedCell returns a cell with 100 members that can relay and 10 that only the server reaches, all with all video.
func newAllocatedCell(t *testing.T) *cell {
	t.Helper()
	meeting := newCell(t, 1, 10e6)
	meeting.runAllocatedTicks(1, 10e6, 10e6)
	for index := range 110 {
		meeting.addPeer([]wire.Reachability{wire.Cone, wire.Blocked}[index/100], "", 50e6)
	}
	meeting.runAllocatedTicks(100, 10e6, 10e6)
	if count := meeting.tracker.GetLevelCount(stripe.FullLevel); count != len(meeting.peers) {
		t.Fatalf("%d members have all video, expected %d", count, len(meeting.peers))
	}
	return meeting
}

// runAllocatedTicks runs count ticks of a cell that can pay sendRate now, and planRate with the credit of its plan.
func (cell *cell) runAllocatedTicks(count int, sendRate, planRate float64) {
	newBudget := func(rate float64) allocator.Budget {
		return allocator.Budget{AudioRate: rate, VideoRate: rate, LeafAudioRate: math.Inf(1), LeafVideoRate: rate, FloorRate: rate, VideoShare: 1}
	}
	send, plan := newBudget(sendRate), newBudget(planRate)
	cell.allowance, cell.getCapacity = planRate, func() allocator.Capacity {
		return allocator.Capacity{Send: send, Resume: send, Plan: plan, Admission: newBudget(0.9 * planRate), CanPause: true, CanEarn: true}
	}
	cell.runTicks(count)
}

func TestPausedCopiesKeepTheirTreesAndLevels(t *testing.T) {
	meeting := newAllocatedCell(t)
	mainIndex := meeting.tracker.GetLayout().GetCount() - 1
	audioRate := (meeting.tracker.GetServerAudioCount() + meeting.tracker.GetTopology().Stripes[stripe.SecondBase].ServerCount) * meeting.tracker.GetCost(stripe.GetMask(stripe.Base))
	meeting.runAllocatedTicks(50, meeting.tracker.GetSeedLoad()+float64(audioRate), 10e6)
	meeting.checkPaths(0)
	for _, own := range meeting.peers {
		if own.level != stripe.FullLevel {
			t.Fatalf("reachability %d has level %d, expected %d", own.profile.Reachability, own.level, stripe.FullLevel)
		}
		if own.profile.Reachability == wire.Blocked && (!own.member.IsPaused(mainIndex) || own.member.GetSentLevel() != stripe.AudioLevel) {
			t.Fatalf("a member without peers is sent level %d, expected only audio", own.member.GetSentLevel())
		}
		if weight := own.member.GetWeight(mainIndex); weight >= tracker.EarningWeight && own.member.IsPaused(mainIndex) {
			t.Fatalf("the copy for %d members is paused, expected it to be sent", weight)
		}
	}
}

func TestEvictionsLowerTheLevelsOfSingleMembersFirst(t *testing.T) {
	const rate = 1.2e6
	meeting := newAllocatedCell(t)
	meeting.runAllocatedTicks(100, rate, rate)
	meeting.checkPaths(0)
	if load := meeting.tracker.GetServerLoad(); load > rate {
		t.Errorf("the server's load is %.0f, expected at most %.0f", load, rate)
	}
	for _, own := range meeting.peers {
		if own.level < stripe.PictureLevel || own.profile.Reachability == wire.Cone && own.level < stripe.FullLevel {
			t.Fatalf("reachability %d has level %d, expected all video with peers and the picture without", own.profile.Reachability, own.level)
		}
	}
}
