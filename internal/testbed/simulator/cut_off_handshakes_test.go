package simulator_test

import (
	"testing"

	"example.com/meshrelay/internal/testbed/simulator"
)

// Each queued page also dials the two other servers. TCP repeats their answers, and no session ever debits those.
func TestServersThatAreCutOffInABurstAnswerNoQueueOfHandshakes(t *testing.T) {
	t.Parallel()
	checkWindowsHold(t, loadScenario(t, "testdata/cut_off_in_burst.yaml", 1, simulator.Overrides{}))
}
