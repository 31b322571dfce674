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

// The speaker is in west, which is cut off from the mute and keeps airing it to the attendees of east that use its servers.
// Their neighbors have a server that has the command.
func TestNeighborsInACutOffFallbackRegionPassOnNoMutedAudio(t *testing.T) {
	for _, stride := range []int{2, 3} {
		t.Run(fmt.Sprint("stride ", stride), func(t *testing.T) {
			runForClientsAndSeeds(t, 3, func(t *testing.T, settings string) {
				options := newCutOffFallbackOptions(t, settings, 30, 1)
				run := options.Plan
				options.HasCommands, options.AccessOutages = true, listAccessOutages(run, 7*time.Second, len(run.Attendees), stride)
				options.SourceOutages = append(options.SourceOutages,
					checker.SourceOutage{Period: checker.Period{Start: run.Scenario.Warmup, End: plan.Never}, Speaker: run.Speakers[0].ID, Region: 0})
				options.Faults = append(options.Faults, simulator.Fault{At: run.Scenario.Warmup + 200*time.Millisecond, Apply: func(simulation *simulator.Simulation) {
					simulation.GetProducer().GiveCommand(run.GetServerHost(0, 0), simulator.Request{Kind: control.MuteSpeaker, Target: run.GetSpeakerHost(1)})
				}})
				addOutage(&options, 6*time.Second, func(simulation *simulator.Simulation, isActive bool) {
					for index := 0; index < len(run.Attendees); index += stride {
						setHomeServersBlocked(simulation, run, index, isActive)
					}
				})
				checkNoViolations(t, runSimulation(t, options).Result)
			})
		})
	}
}

// The checker counts the speaker's media in west, which lacks the removal, since the speaker has never lost its own region.
func TestRemovedSpeakerDoesNotMoveToACutOffFallbackRegion(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts ", restarts), func(t *testing.T) {
			t.Parallel()
			source := parseScenario(t, "seed: 1\n"+settledFallbackSettings+"duration: 12s\n")
			source.Regions[0].AttendeeCount, source.Regions[0].SpeakerCount, source.Regions[1].AttendeeCount = 2, 1, 2
			options := newOptions(source)
			addBackboneCut(&options)
			run, removalTime := options.Plan, source.Warmup+2*time.Second
			options.HasCommands = true
			options.SourceOutages = append(options.SourceOutages, checker.SourceOutage{Period: checker.Period{Start: removalTime, End: plan.Never}, Speaker: run.Speakers[0].ID})
			options.Faults = append(options.Faults, simulator.Fault{At: removalTime, Apply: func(simulation *simulator.Simulation) {
				speaker := simulation.GetNode(run.GetSpeakerHost(0))
				if restarts {
					speaker.Kill()
				}
				simulation.GetProducer().GiveCommand(run.GetServerHost(0, 0), simulator.Request{Kind: control.RevokeSubject, Target: run.GetSpeakerHost(0)})
				if restarts {
					simulation.AddFault(simulator.Fault{At: removalTime + time.Second, Apply: func(*simulator.Simulation) { speaker.Start() }})
				}
			}})
			checkNoViolations(t, runSimulation(t, options).Result)
		})
	}
}

// simulateMuteAtSilentServers cuts all attendees off from east for 15 s, in which east gets a mute that west lacks. Every second attendee
// reaches west only if reachesFallbackRegion is true.
func simulateMuteAtSilentServers(t *testing.T, settings string, reachesFallbackRegion bool) *checker.Result {
	t.Helper()
	options := newCutOffFallbackOptions(t, settings, 12, 1)
	run := options.Plan
	options.HasCommands, options.AccessOutages = true, listAccessOutages(run, 16*time.Second, len(run.Attendees), 1)
	options.SourceOutages = append(options.SourceOutages,
		checker.SourceOutage{Period: checker.Period{Start: run.Scenario.Warmup, End: plan.Never}, Speaker: run.Speakers[0].ID, Region: 0})
	addOutage(&options, 15*time.Second, func(simulation *simulator.Simulation, isActive bool) {
		for index := range run.Attendees {
			setHomeServersBlocked(simulation, run, index, isActive)
			for server := range run.Scenario.Regions[1].ServerCount {
				if isActive && !reachesFallbackRegion && index%2 == 1 {
					simulation.GetNode(run.GetAttendeeHost(index)).GetHost().BlockPeer(run.GetServerHost(1, server))
				}
			}
		}
	})
	options.Faults = append(options.Faults, simulator.Fault{At: run.Scenario.Warmup + 2*time.Second, Apply: func(simulation *simulator.Simulation) {
		simulation.GetProducer().GiveCommand(run.GetServerHost(0, 0), simulator.Request{Kind: control.MuteSpeaker, Target: run.GetSpeakerHost(1)})
	}})
	return runSimulation(t, options).Result
}

func TestAttendeesWithSilentServersHaveAnotherWithinTenSeconds(t *testing.T) {
	runForClientsAndSeeds(t, 1, func(t *testing.T, settings string) {
		checkNoViolations(t, simulateMuteAtSilentServers(t, settings, true))
	})
}

func TestAttendeesWithoutAnyServerPlayNoMutedAudioAfterTenSeconds(t *testing.T) {
	runForClientsAndSeeds(t, 1, func(t *testing.T, settings string) {
		checkNoViolations(t, simulateMuteAtSilentServers(t, settings, false))
	})
}
