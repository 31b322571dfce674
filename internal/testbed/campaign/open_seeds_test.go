package campaign_test

import "testing"

// In this trial a server answers a request for audio while its outgoing packets are dropped.
func TestRepeatedRequestAfterBlockedOutputIsNoPriorityViolation(t *testing.T) {
	checkSeedsPass(t, 1502610)
}

func TestMobileAttendeeKeepsThePictureAfterTheLastFault(t *testing.T) {
	checkSeedsPass(t, 1502668)
}
