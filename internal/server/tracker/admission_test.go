package tracker_test

import (
	"slices"
	"testing"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

// getWaitReasons returns the reason of each member, in the order of their joins.
func (cell *cell) getWaitReasons() (reasons []wire.WaitReason) {
	for _, joined := range cell.peers {
		reasons = append(reasons, cell.tracker.GetWaitReason(joined.member))
	}
	return reasons
}

func TestAllowanceAdmitsAStableSetOfTheEarliestMembers(t *testing.T) {
	meeting := newCell(t, 1, 1e6)
	for range 200 {
		meeting.addPeer(wire.Blocked, "", 0)
		meeting.runTicks(1)
	}
	meeting.runTicks(100)
	reasons := meeting.getWaitReasons()
	admittedCount := slices.Index(reasons, wire.CapWait)
	audioCost := meeting.tracker.GetCost(meeting.tracker.GetLayout().GetLevelStripes(stripe.AudioLevel))
	if share := float64(admittedCount*audioCost) / meeting.allowance; share < 0.7 || share > 1 {
		t.Fatalf("the audio of %d admitted members costs %.2f of the allowance, expected 0.7 to 1", admittedCount, share)
	}
	if !slices.IsSorted(reasons) || slices.Contains(reasons, wire.QueueWait) {
		t.Errorf("wait reasons are %v, expected NotWaiting for the earliest members and CapWait for the others", reasons)
	}
	for tick := range 600 {
		meeting.runTicks(1)
		if !slices.Equal(meeting.getWaitReasons(), reasons) {
			t.Fatalf("wait reasons after tick %d are %v, expected the unchanged %v", tick, meeting.getWaitReasons(), reasons)
		}
	}
	meeting.allowance *= 10
	meeting.runTicks(20)
	if count := meeting.tracker.GetWaitingCount(); count > 0 {
		t.Errorf("%d members wait under ten times the allowance, expected 0", count)
	}
}

func TestMembersWaitWhileJoinsCannotBePaid(t *testing.T) {
	meeting := newCell(t, 1, 10e6)
	meeting.tracker.SetJoinBytes(0)
	for range 20 {
		meeting.addPeer(wire.Cone, "", 50e6)
	}
	meeting.runTicks(5)
	if reasons := meeting.getWaitReasons(); slices.Min(reasons) != wire.QueueWait || slices.Max(reasons) != wire.QueueWait {
		t.Errorf("wait reasons are %v, expected QueueWait for all", reasons)
	}
	meeting.tracker.SetJoinBytes(1e6)
	meeting.runTicks(1)
	meeting.checkPaths(0)
	if count := meeting.tracker.GetWaitingCount(); count > 0 {
		t.Errorf("%d members wait, expected 0", count)
	}
}

func TestOnlyArrivalsWaitForAFullProcessor(t *testing.T) {
	meeting := newCell(t, 1, 10e6)
	limits := meeting.limits
	limits.IsRefusingArrivals = true
	meeting.setLimits(limits)
	meeting.addPeerWithJoin(wire.Cone, "", 50e6, &wire.Join{IsArrival: true})
	meeting.addPeer(wire.Cone, "", 50e6)
	meeting.runTicks(50)
	if reasons, expected := meeting.getWaitReasons(), []wire.WaitReason{wire.CapWait, wire.NotWaiting}; !slices.Equal(reasons, expected) {
		t.Errorf("the wait reasons of an arrival and of a member from another cell are %v, expected %v", reasons, expected)
	}
	limits.IsRefusingArrivals = false
	meeting.setLimits(limits)
	meeting.runTicks(1)
	meeting.checkPaths(0)
}

func TestWaitingMembersAreAdmittedFromTheFastestUplink(t *testing.T) {
	meeting := newCell(t, 1, 10e6)
	meeting.tracker.SetJoinBytes(0)
	meeting.addPeer(wire.Blocked, "", 0)
	for _, uplinkBits := range []int{1e6, 1e6, 10e6, 4e6} {
		meeting.addPeer(wire.Cone, "", uplinkBits)
	}
	var order []int
	for range 20 {
		meeting.tracker.SetJoinBytes(1)
		meeting.runTicks(1)
		for index, joined := range meeting.peers {
			if !joined.member.IsWaiting() && !slices.Contains(order, index) {
				order = append(order, index)
			}
		}
	}
	if expected := []int{3, 4, 1, 2, 0}; !slices.Equal(order, expected) {
		t.Errorf("the order of admission is %v, expected %v", order, expected)
	}
}

func TestPromotionsArePacedByJoinBytes(t *testing.T) {
	const memberCount = 300
	meeting := newCell(t, 1, 100e6)
	for range memberCount {
		meeting.addPeer(wire.Open, "", 50e6)
	}
	setMaxLevel := func(level stripe.Level) {
		for _, joined := range meeting.peers {
			joined.report.MaxLevel = level
		}
	}
	setMaxLevel(stripe.PictureLevel)
	meeting.runTicks(5)
	meeting.tracker.SetJoinBytes(0)
	setMaxLevel(stripe.FullLevel)
	meeting.runTicks(5)
	previousCount := 0
	for tick := 0; meeting.tracker.GetLevelCount(stripe.FullLevel) < memberCount; tick++ {
		meeting.tracker.SetJoinBytes(30_000)
		meeting.runTicks(1)
		count := meeting.tracker.GetLevelCount(stripe.FullLevel)
		if count-previousCount > memberCount/4 || tick == 20 {
			t.Fatalf("%d members have all video after tick %d and %d had before it, expected steps of at most %d and all within 20 ticks",
				count, tick, previousCount, memberCount/4)
		}
		previousCount = count
	}
	meeting.checkPaths(0)
}

func TestIsolatedMemberMovesToTheServerAndSuppliesNobody(t *testing.T) {
	meeting := newCell(t, 1, 10e6)
	for range 60 {
		meeting.addPeer(wire.Open, "", 10e6)
	}
	meeting.runTicks(50)
	countChildren := func(supplier *peer) (count int) {
		for _, other := range meeting.peers {
			if slices.Contains(other.suppliers[:], supplier.id) {
				count++
			}
		}
		return count
	}
	isolated := meeting.peers[slices.IndexFunc(meeting.peers, func(candidate *peer) bool {
		return candidate.suppliers[stripe.Base].IsAttendee() && countChildren(candidate) > 0
	})]
	meeting.tracker.HandleFault(meeting.now, isolated.member, wire.Fault{
		Supplier: isolated.suppliers[stripe.Base], Stripes: stripe.GetMask(stripe.Base), Reason: wire.SilentFault, IsIsolated: true,
	})
	meeting.runTicks(50)
	if count := countChildren(isolated); count > 0 || slices.ContainsFunc(isolated.suppliers[:], wire.PeerID.IsAttendee) {
		t.Errorf("the member has %d children and the suppliers %v, expected none and only the server", count, isolated.suppliers)
	}
	meeting.checkPaths(0)
	meeting.runTicks(150)
	if !slices.ContainsFunc(isolated.suppliers[:], wire.PeerID.IsAttendee) {
		t.Errorf("the suppliers after 20 s are %v, expected a neighbor again", isolated.suppliers)
	}
}
