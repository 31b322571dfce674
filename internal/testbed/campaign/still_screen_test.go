package campaign_test

import "testing"

// In these trials a pause of a speaker's program puts two frames of its still screen over 3 s apart.
func TestStillScreenBeforeAPauseIsNoExportViolation(t *testing.T) {
	checkSeedsPass(t, 1600846, 1601235)
}
