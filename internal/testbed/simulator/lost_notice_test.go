package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/simulator"
)

// simulateLostNotice moves half of the attendees to west, which is cut off from a mute at muteDelay after the warmup. The others
// lose their servers' packets for lossDuration from the mute on.
func simulateLostNotice(t *testing.T, settings string, muteDelay, lossDuration time.Duration) *checker.Result {
	t.Helper()
	const stride = 2
	options := newCutOffFallbackOptions(t, settings, 30, 1)
	run := options.Plan
	options.HasCommands, options.AccessOutages = true, listAccessOutages(run, 7*time.Second, len(run.Attendees), stride)
	options.SourceOutages = append(options.SourceOutages,
		checker.SourceOutage{Period: checker.Period{Start: run.Scenario.Warmup, End: plan.Never}, Speaker: run.Speakers[0].ID, Region: 0})
	setBlocked := func(simulation *simulator.Simulation, firstIndex int, isBlocked bool) {
		for index := firstIndex; index < len(run.Attendees); index += stride {
			setHomeServersBlocked(simulation, run, index, isBlocked)
		}
	}
	muteTime := run.Scenario.Warmup + muteDelay
	options.Faults = append(options.Faults, simulator.Fault{At: muteTime, Apply: func(simulation *simulator.Simulation) {
		setBlocked(simulation, 1, true)
		simulation.GetProducer().GiveCommand(run.GetServerHost(0, 0), simulator.Request{Kind: control.MuteSpeaker, Target: run.GetSpeakerHost(1)})
	}}, simulator.Fault{At: muteTime + lossDuration, Apply: func(simulation *simulator.Simulation) { setBlocked(simulation, 1, false) }})
	addOutage(&options, 6*time.Second, func(simulation *simulator.Simulation, isActive bool) { setBlocked(simulation, 0, isActive) })
	return runSimulation(t, options).Result
}

func TestNeighborsPassOnNoMutedAudioAfterALostNotice(t *testing.T) {
	for _, muteDelay := range []time.Duration{2500 * time.Millisecond, 3 * time.Second} {
		t.Run(fmt.Sprint(muteDelay), func(t *testing.T) {
			runForClientsAndSeeds(t, 2, func(t *testing.T, settings string) {
				checkNoViolations(t, simulateLostNotice(t, settings, muteDelay, 30*time.Millisecond))
			})
		})
	}
}

func TestNeighborsPassOnNoMutedAudioAfterTheLossOfAllNotices(t *testing.T) {
	t.Parallel()
	bug := knownbug.ExpectFailure(t, "n-outage2", `^attendees played [1-4]?\d muted frames,`)
	result := simulateLostNotice(t, "seed: 2\nbrowser_share: 0%\n", 3250*time.Millisecond, 250*time.Millisecond)
	frameCount := result.Violations[checker.OffAirPlayed.String()]
	if result.CountViolations() != frameCount {
		t.Errorf("the violations are %v, expected no others than %v", result.Violations, checker.OffAirPlayed)
	}
	if frameCount > 0 {
		bug.Errorf("attendees played %d muted frames, expected 0", frameCount)
	}
}
