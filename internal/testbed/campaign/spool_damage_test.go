package campaign_test

import "testing"

// In this trial a closed spool file is deleted while only one server of the speaker's region is up.
func TestBacklogIsSavedAfterDeletionOfDeferredSpoolFile(t *testing.T) {
	checkSeedsPass(t, 1601222)
}
