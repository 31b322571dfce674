package simulator_test

import (
	"testing"

	"example.com/meshrelay/internal/testbed/simulator"
)

func TestHandshakesOfABurstOfAgentsOnTCPKeepTheCap(t *testing.T) {
	t.Parallel()
	result := runSimulation(t, newOptions(loadScenario(t, "testdata/agent_burst.yaml", 1, simulator.Overrides{}))).Result
	for _, example := range result.Examples["egress_cap"] {
		if example.Node != "meeting" {
			t.Errorf("a window exceeds the cap: %+v", example)
		}
	}
}
