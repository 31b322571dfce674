package assignment_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/testutil"
)

// Two restarted regions that follow each other's last count would swap their counts with every announcement.
func TestRestartedRegionKeepsItsGroupsWhenItsPartnerAnnouncesFewer(t *testing.T) {
	partner := newTestRegion(t, 2, 2)
	oneGroup := slices.Clone(partner.last)
	partner.setAudience(5000)
	partner.runFor(time.Second)
	expectedCount := len(partner.followed.Groups)
	region := newTestRegion(t, 2, 2)
	region.startServer(0)
	region.startServer(1)
	region.runFor(time.Second)
	for _, message := range [][]byte{partner.last, oneGroup} {
		testutil.CheckNoError(t, region.servers[0].keeper.HandleFallbackAnnouncement(region.now, &partner.region, 0, message))
		region.runFor(300 * time.Millisecond)
		if count := len(region.followed.Groups); count != expectedCount || count < 2 {
			t.Fatalf("the region has %d groups, expected the partner's earlier %d, and at least 2", count, expectedCount)
		}
	}
}
