package tracker_test

import (
	"math"
	"testing"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/tracker"
)

// The first 30 pages become the seeds. Below those alone, 45 members get all video.
func TestStrongUplinksBecomeSeedsOfAFirstCohortThatHasWeakerSeeds(t *testing.T) {
	const floorRate, minFullCount = 1.9e6, 55
	meeting := newCell(t, 1, floorRate)
	meeting.hasPages = true
	meeting.setLimits(tracker.Limits{
		AdmissionRate: floorRate, FloorRate: floorRate, FeedRate: math.Inf(1), IsOnFloor: true, IsAwaitingCredit: true, QueuedCount: 5000,
	})
	meeting.runTicks(1)
	for _, arrivals := range []struct{ count, uplinkBits int }{{30, 8e6}, {20, 100e6}, {30, 1e6}} {
		for range arrivals.count {
			meeting.addPeer(wire.Cone, "", arrivals.uplinkBits)
		}
		meeting.runTicks(10)
	}
	if count := meeting.tracker.GetLevelCount(stripe.FullLevel); count < minFullCount {
		t.Errorf("%d members have all video, expected at least %d", count, minFullCount)
	}
}
