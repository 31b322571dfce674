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

// measureAudio runs the first 15 s of the workload of seed, whose only violation may be audio_stall.
func measureAudio(t *testing.T, seed uint64) (stallCount int64, onTimeShare float64) {
	t.Helper()
	source, err := scenario.Parse("workload.yaml", []byte(workload.Draw(seed).FormatScenario()))
	testutil.CheckNoError(t, err)
	source.Duration = 15 * time.Second
	outcome, err := simulator.Run(t.Context(), simulator.Options{Settings: settings.GetDefaults(), Plan: plan.New(source)})
	testutil.CheckNoError(t, err)
	if stallCount = outcome.Result.Violations["audio_stall"]; outcome.Result.CountViolations() != stallCount {
		t.Errorf("the violations are %v, expected none", outcome.Result.Violations)
	}
	return stallCount, float64(outcome.Result.Total.AudioOnTime)
}

func TestSmallMeetingOnWeakNetworksKeepsItsAudio(t *testing.T) {
	t.Parallel()
	if stallCount, _ := measureAudio(t, 31039); stallCount > 0 {
		t.Errorf("audio_stall is %d, expected 0", stallCount)
	}
}

// Most of 920 pages have uplinks of 520 kbit/s. A third join, and three of four servers fail, during the first burst.
func TestBurstOnWeakUplinksKeepsItsAudioThroughTheLossOfServers(t *testing.T) {
	t.Parallel()
	bug := knownbug.ExpectFailure(t, "n-weak1", `^audio stalled with (\S+) of it on time,`).WithMinimum(0.22)
	if stallCount, onTimeShare := measureAudio(t, 9640042); stallCount > 0 {
		bug.Errorf("audio stalled with %.2f of it on time, expected no stall", onTimeShare)
	}
}
