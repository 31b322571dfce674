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

// countAudioStalls runs the first 15 s of the workload of seed, which may have no other violation.
func countAudioStalls(t *testing.T, seed uint64) int {
	t.Helper()
	source, err := scenario.Parse("workload.yaml", []byte(workload.Draw(seed).FormatScenario()))
	testutil.CheckNoError(t, err)
	source.Duration = 15 * time.Second
	outcome, err := simulator.Run(t.Context(), simulator.Options{Settings: settings.GetDefaults(), Plan: plan.New(source)})
	testutil.CheckNoError(t, err)
	stallCount := outcome.Result.Violations["audio_stall"]
	if outcome.Result.CountViolations() != stallCount {
		t.Errorf("the violations are %v, expected none", outcome.Result.Violations)
	}
	return int(stallCount)
}

func TestSmallMeetingOnWeakNetworksKeepsItsAudio(t *testing.T) {
	t.Parallel()
	if stallCount := countAudioStalls(t, 31039); stallCount > 0 {
		t.Errorf("audio_stall is %d, expected 0", stallCount)
	}
}

// Most of 920 pages have uplinks of 520 kbit/s. A third join, and three of four servers fail, during the first burst.
func TestBurstOnWeakUplinksKeepsItsAudioThroughTheLossOfServers(t *testing.T) {
	t.Parallel()
	if bug, stallCount := knownbug.ExpectFailure(t, "n-weak1", `^audio_stall is (\d+),`).WithMaximum(7), countAudioStalls(t, 9640042); stallCount > 0 {
		bug.Errorf("audio_stall is %d, expected 0", stallCount)
	}
}
