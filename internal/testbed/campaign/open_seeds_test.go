package campaign_test

import (
	"testing"

	"example.com/meshrelay/internal/testbed/knownbug"
)

// In this trial a server answers a request for audio while its outgoing packets are dropped.
func TestRepeatedRequestAfterBlockedOutputIsNoPriorityViolation(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "n-late2")
	checkSeedsPass(t, 1502610)
}

func TestMobileAttendeeKeepsThePictureAfterTheLastFault(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "n-late3")
	checkSeedsPass(t, 1502668)
}
