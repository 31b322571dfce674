package workload_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
	"example.com/meshrelay/internal/testbed/testutil"
	"example.com/meshrelay/internal/testbed/workload"
)

// The workload ends soon after its first stall, which the checker reports at 12 s.
func TestSmallMeetingOnWeakNetworksKeepsItsAudio(t *testing.T) {
	t.Parallel()
	source, err := scenario.Parse("workload.yaml", []byte(workload.Draw(31039).FormatScenario()))
	testutil.CheckNoError(t, err)
	source.Duration = 15 * time.Second
	outcome, err := simulator.Run(t.Context(), simulator.Options{Settings: settings.GetDefaults(), Plan: plan.New(source)})
	testutil.CheckNoError(t, err)
	stallCount := outcome.Result.Violations["audio_stall"]
	if outcome.Result.CountViolations() != stallCount {
		t.Errorf("the violations are %v, expected none", outcome.Result.Violations)
	}
	if bug := knownbug.ExpectFailure(t, "n-weak1", `^audio_stall is (\d+),`).WithMaximum(7); stallCount > 0 {
		bug.Errorf("audio_stall is %d, expected 0", stallCount)
	}
}
