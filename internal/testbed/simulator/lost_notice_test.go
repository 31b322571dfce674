package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/simulator"
)

// Half of the attendees have just moved to west, which is cut off from the mute. The others lose their server's first notice of it.
func TestNeighborsPassOnNoMutedAudioAfterALostNotice(t *testing.T) {
	const stride, lossDuration = 2, 30 * time.Millisecond
	for _, muteDelay := range []time.Duration{2500 * time.Millisecond, 3 * time.Second} {
		t.Run(fmt.Sprint(muteDelay), func(t *testing.T) {
			runForClientsAndSeeds(t, 2, func(t *testing.T, settings string) {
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
				checkNoViolations(t, runSimulation(t, options).Result)
			})
		})
	}
}
