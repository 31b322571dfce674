package simulator_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/simulator"
)

// This is pause-during-move for a fifth of its pages. Small groups and shallow trees give them as many seeds. The pause ends at 17.5 s.
func TestRegionOnVirtualMachinesRecoversWithinTwoSecondsOfAPauseDuringAMove(t *testing.T) {
	t.Parallel()
	overrides := simulator.Overrides{Region: "india", Warmup: 22 * time.Second, Duration: 26 * time.Second}
	options := newOptions(loadScenario(t, "../../../scenarios/pause-during-move.yaml", 0.2, overrides))
	options.Settings.Cells.MaxGroupSize, options.Settings.Mesh.LagTarget, options.HasReverseProxy = 200, 30*time.Millisecond, true
	options.AddVirtualMachineCosts()
	result := runSimulation(t, options).Result
	result.Timeline = result.TotalTimeline // Nothing is owed in the other region.
	checkAtLeast(t, "audio_on_time from 2.5 s after the pause", getMean(result, 20, 26, getAudioShare), 0.9)
	checkAtLeast(t, "main_on_time from 2.5 s after the pause", getMean(result, 20, 26, getMainShare), 0.9)
}
