package campaign_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/campaign"
	"example.com/meshrelay/internal/testbed/testutil"
)

// These seeds failed with the delay that they draw before it is limited to that of a near region.
func TestTrialsPassWithADistantFallbackRegion(t *testing.T) {
	for seed, delay := range map[uint64]time.Duration{6000022: 169 * time.Millisecond, 6100002: 169 * time.Millisecond, 6100027: 120 * time.Millisecond} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			trial, err := campaign.DrawTrial(seed)
			testutil.CheckNoError(t, err)
			trial.Meeting.BackboneDelay = delay
			trial.Plan, err = trial.Meeting.BuildPlan()
			testutil.CheckNoError(t, err)
			if verdict := trial.Run(t.Context(), getDefaultOptions()); len(verdict.Problems) > 0 {
				t.Errorf("seed %d has the problems\n%vexpected none", seed, verdict)
			}
		})
	}
}
