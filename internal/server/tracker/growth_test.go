package tracker_test

import (
	"math"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/tracker"
)

func TestNewcomerThatIsAboutToMoveIsAdmittedOnlyAfterItsDelay(t *testing.T) {
	meeting := newCell(t, 1, 10e6)
	added := &peer{profile: tracker.Profile{Key: [32]byte{1, 2, 3, 4}, Reachability: wire.Cone, AdmissionDelay: time.Second}}
	added.id = wire.GetPeerID(added.profile.Key)
	meeting.peers, meeting.peerByID[added.id] = append(meeting.peers, added), added
	added.member = meeting.tracker.AddMember(meeting.now, added, added.profile, &wire.Join{}, &added.report)
	for _, expected := range []bool{true, false} {
		if meeting.runTicks(6); added.member.IsWaiting() != expected {
			t.Fatalf("IsWaiting is %t, expected %t", !expected, expected)
		}
	}
}

func TestLeavingMemberGetsNoNewLinkUntilItStays(t *testing.T) {
	meeting := newCell(t, 1, 10e6)
	meeting.tracker.SetJoinBytes(0)
	meeting.addPeer(wire.Cone, "", 50e6)
	leaving := meeting.peers[0]
	leaving.member.SetLeaving(true)
	meeting.tracker.SetJoinBytes(math.Inf(1))
	if meeting.runTicks(20); !leaving.member.IsWaiting() || meeting.tracker.CountUnlinkedMembers() != 0 {
		t.Fatalf("IsWaiting is %t and CountUnlinkedMembers is %d, expected true and 0", leaving.member.IsWaiting(), meeting.tracker.CountUnlinkedMembers())
	}
	leaving.member.SetLeaving(false)
	if count := meeting.tracker.CountUnlinkedMembers(); count != 1 {
		t.Fatalf("CountUnlinkedMembers is %d, expected 1", count)
	}
	if meeting.runTicks(1); leaving.member.IsWaiting() {
		t.Fatal("IsWaiting is true, expected false")
	}
}

func TestFirstCohortGetsAllVideoFromFewSeedsWhileConnectionsWait(t *testing.T) {
	const floorRate, cohortCount = 1.8e6, 200
	meeting := newCell(t, 1, floorRate)
	meeting.runTicks(1)
	meeting.setLimits(tracker.Limits{AdmissionRate: floorRate, FloorRate: floorRate, FeedRate: math.Inf(1), IsOnFloor: true, QueuedCount: 5000})
	meeting.runTicks(1)
	for range cohortCount {
		meeting.addPeer(wire.Cone, "", 50e6)
	}
	meeting.addPeer(wire.Blocked, "", 50e6)
	meeting.runTicks(5)
	copyCount := meeting.tracker.GetServerLoad() / float64(meeting.tracker.GetCost(meeting.tracker.GetLayout().GetLevelStripes(stripe.FullLevel)))
	if fullCount := meeting.tracker.GetLevelCount(stripe.FullLevel); fullCount != cohortCount || copyCount > 2 || meeting.tracker.GetWaitingCount() != 1 {
		t.Errorf("%d members have all video from %.1f copies and %d wait, expected %d from at most 2, and 1 without UDP",
			fullCount, copyCount, meeting.tracker.GetWaitingCount(), cohortCount)
	}
}

func TestJoinBurstOutlastsTheHandshakeQueueWithAnAmpleBudget(t *testing.T) {
	const admissionRate = 100e6
	meeting := newCell(t, 1, admissionRate)
	meeting.runTicks(1)
	for _, phase := range []struct {
		queuedCount int
		duration    time.Duration
		expected    bool
	}{{5000, 8 * time.Second, true}, {0, 2 * time.Second, true}, {0, 2 * time.Second, false}} {
		meeting.setLimits(tracker.Limits{AdmissionRate: admissionRate, FeedRate: math.Inf(1), QueuedCount: phase.queuedCount})
		for range phase.duration / tracker.TickInterval {
			meeting.addPeer(wire.Cone, "", 50e6)
			meeting.runTicks(1)
		}
		if actual := meeting.tracker.IsInJoinBurst(meeting.peers[len(meeting.peers)-1].member); actual != phase.expected {
			t.Errorf("IsInJoinBurst is %t after %v with %d queued handshakes, expected %t", actual, phase.duration, phase.queuedCount, phase.expected)
		}
	}
}
