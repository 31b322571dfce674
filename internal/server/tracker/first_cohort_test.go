package tracker_test

import (
	"math"
	"testing"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/tracker"
)

// startBurst adds an office that only the server reaches, and leadTickCount later a queue of handshakes and a first cohort, behind which
// waitingCount members wait. It returns the number of the office's members that then have all video.
func startBurst(t *testing.T, leadTickCount, waitingCount int) (officeFullCount int) {
	t.Helper()
	const floorRate, officeCount, cohortCount = 1.9e6, 8, 60
	meeting := newCell(t, 1, floorRate)
	meeting.hasPages = true
	limits := tracker.Limits{AdmissionRate: floorRate, FloorRate: floorRate, FeedRate: math.Inf(1), IsOnFloor: true, IsAwaitingCredit: true}
	meeting.setLimits(limits)
	meeting.runTicks(1)
	for range officeCount {
		meeting.addPeer(wire.Blocked, "office", 50e6)
	}
	meeting.runTicks(leadTickCount)
	if count := meeting.tracker.GetLevelCount(stripe.FullLevel); count != officeCount {
		t.Fatalf("%d members have all video before the burst, expected %d", count, officeCount)
	}
	limits.QueuedCount = 5000
	meeting.setLimits(limits)
	meeting.runTicks(1)
	for range cohortCount {
		meeting.addPeer(wire.Cone, "", 50e6)
	}
	meeting.runTicks(10)
	meeting.tracker.SetJoinBytes(0)
	for range waitingCount {
		meeting.addPeer(wire.Cone, "", 50e6)
	}
	meeting.runTicks(10)
	for _, member := range meeting.peers[:officeCount] {
		if member.level == stripe.FullLevel {
			officeFullCount++
		}
	}
	return officeFullCount
}

func TestSmallOfficeAtTheStartOfABurstLeavesTheFloorToTheFirstCohort(t *testing.T) {
	if count := startBurst(t, 2, 0); count != 0 {
		t.Errorf("%d members of the office have all video, expected 0", count)
	}
}

func TestSmallOfficeThatPlayedBeforeABurstYieldsItsVideoToWaitingMembers(t *testing.T) {
	if count := startBurst(t, 100, 100); count != 0 {
		t.Errorf("%d members of the office have all video, expected 0", count)
	}
}

func TestSmallOfficeKeepsItsVideoThroughABurstOfAnonymousConnections(t *testing.T) {
	if count := startBurst(t, 100, 0); count != 8 {
		t.Errorf("%d members of the office have all video, expected 8", count)
	}
}
