package campaign_test

import (
	"testing"

	"example.com/meshrelay/internal/testbed/campaign"
)

// runTrialWithFaultIndexes fails t if the trial of seed has a problem with only the faults at faultIndexes.
func runTrialWithFaultIndexes(t *testing.T, seed uint64, faultIndexes ...int) {
	t.Helper()
	trial, err := campaign.DrawTrial(seed)
	if err != nil {
		t.Fatal(err)
	}
	if trial, err = trial.SelectFaults(faultIndexes); err != nil {
		t.Fatal(err)
	}
	runTrial(t, trial, getDefaultOptions())
}

// The trial has no fault, and 40 attendees of one region in eight groups.
func TestSmallGroupsReceiveMainVideo(t *testing.T) {
	t.Parallel()
	runTrialWithFaultIndexes(t, 1600832)
}

func TestServerFedPictureOutranksMainVideoOfASmallSubtree(t *testing.T) {
	t.Parallel()
	runTrialWithFaultIndexes(t, 1600232, 2, 3, 5, 6, 8, 13, 15, 16, 17, 19)
}
