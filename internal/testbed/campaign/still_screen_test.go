package campaign_test

import "testing"

// In this trial a speaker's program pauses 1.9 s after a frame of its still screen, and sends the next one 3.3 s after it.
func TestStillScreenBeforeAPauseIsNoExportViolation(t *testing.T) {
	checkSeedsPass(t, 1600846)
}
