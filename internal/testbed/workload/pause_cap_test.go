package workload_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
	"example.com/meshrelay/internal/testbed/testutil"
	"example.com/meshrelay/internal/testbed/workload"
)

// The audio of 646 attendees fills the floor when two servers pause, and hundreds dial again or check by HTTP whether the servers run.
func TestRegionWithAFullFloorKeepsTheCapAfterAPause(t *testing.T) {
	t.Parallel()
	source, err := scenario.Parse("workload.yaml", []byte(workload.Draw(9620165).FormatScenario()))
	testutil.CheckNoError(t, err)
	source.Duration = 9 * time.Second
	outcome, err := simulator.Run(t.Context(), simulator.Options{Settings: settings.GetDefaults(), Plan: plan.New(source)})
	testutil.CheckNoError(t, err)
	if tickCount := outcome.Result.Violations["egress_cap"]; tickCount > 0 {
		t.Errorf("egress_cap is %d, expected 0", tickCount)
	}
}
