package campaign_test

import (
	"slices"
	"testing"

	"example.com/meshrelay/internal/testbed/campaign"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestOnlyNewSeedsDrawStallsPolicersAndLargeOffices(t *testing.T) {
	for firstSeed, isExpected := range map[uint64]bool{campaign.FirstStallSeed - 100: false, campaign.FirstStallSeed: true} {
		var kinds []campaign.Kind
		largestSiteSize := 0
		for seed := firstSeed; seed < firstSeed+10; seed++ {
			trial, err := campaign.DrawTrial(seed)
			testutil.CheckNoError(t, err)
			for _, fault := range trial.Faults {
				kinds = append(kinds, fault.Kind)
			}
			for _, site := range trial.Plan.Sites {
				largestSiteSize = max(largestSiteSize, len(site.Attendees))
			}
		}
		actual := []bool{slices.Contains(kinds, campaign.Stall), slices.Contains(kinds, campaign.Police), largestSiteSize >= 95}
		if slices.Contains(actual, !isExpected) {
			t.Errorf("10 seeds from %d have stalls, policers and a large office: %v, expected %t for each", firstSeed, actual, isExpected)
		}
	}
}
