package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/simulator"
)

// newCutOffFallbackOptions returns a meeting with a speaker in east, whose servers lose their links to west at the end of the warmup.
// Attendees still reach both regions. fallbackSpeakerCount speakers are in west.
func newCutOffFallbackOptions(t *testing.T, settings string, attendeeCount, fallbackSpeakerCount int) simulator.Options {
	t.Helper()
	source := parseScenario(t, settings+settledFallbackSettings+"duration: 17s\n")
	source.Regions[0].AttendeeCount, source.Regions[0].SpeakerCount, source.Regions[1].SpeakerCount = attendeeCount, 1, fallbackSpeakerCount
	options := newOptions(source)
	options.AccessOutages = listAccessOutages(options.Plan, time.Second, attendeeCount, 1)
	addBackboneCut(&options)
	return options
}

// listAccessOutages returns an outage of duration from the end of the warmup for the attendees below endIndex whose index is a multiple of stride.
func listAccessOutages(run *plan.Plan, duration time.Duration, endIndex, stride int) (outages []checker.AccessOutage) {
	for index := 0; index < endIndex; index += stride {
		period := checker.Period{Start: run.Scenario.Warmup, End: run.Scenario.Warmup + duration}
		outages = append(outages, checker.AccessOutage{Period: period, Role: checker.RoleAttendee, Index: index})
	}
	return outages
}

// addBackboneCut drops the packets between the servers of east and west from the end of the warmup on, and makes all speakers talk.
func addBackboneCut(options *simulator.Options) {
	run := options.Plan
	for _, speaker := range run.Speakers {
		options.SourceOutages = append(options.SourceOutages,
			checker.SourceOutage{Period: checker.Period{Start: run.Scenario.Warmup, End: plan.Never}, Speaker: speaker.ID, Region: 1 - speaker.Region})
	}
	options.Faults = append(options.Faults, simulator.Fault{At: run.Scenario.Warmup, Apply: func(simulation *simulator.Simulation) {
		for index := range run.Speakers {
			simulation.GetNode(run.GetSpeakerHost(index)).IsAlwaysTalking = true
		}
		for host, server := range run.Servers {
			for peer, other := range run.Servers {
				if server.Region != other.Region {
					simulation.GetNode(host).GetHost().BlockPeer(peer)
				}
			}
		}
	}})
}

func TestAttendeesLeaveAFallbackRegionThatIsCutOffFromTheirOwn(t *testing.T) {
	for _, size := range []struct{ attendeeCount, fallbackSpeakerCount int }{{1, 0}, {12, 0}, {12, 1}} {
		t.Run(fmt.Sprintf("%+v", size), func(t *testing.T) {
			runForClientsAndSeeds(t, 2, func(t *testing.T, settings string) {
				options := newCutOffFallbackOptions(t, settings, size.attendeeCount, size.fallbackSpeakerCount)
				addOutage(&options, 6*time.Second, func(simulation *simulator.Simulation, isActive bool) {
					for index := range options.Plan.Attendees {
						setHomeServersBlocked(simulation, options.Plan, index, isActive)
					}
				})
				result := runSimulation(t, options).Result
				checkAtLeast(t, "audio_on_time from 5 s after the outage", getMeanOfEast(result, 12, 17, getAudioShare), 0.999)
				checkNoViolations(t, result)
			})
		})
	}
}

func TestAttendeesStayInACutOffFallbackRegionThatHasAllSpeakers(t *testing.T) {
	runForClientsAndSeeds(t, 2, func(t *testing.T, settings string) {
		source := parseScenario(t, settings+settledFallbackSettings+"duration: 22s\n")
		options := newOptions(source)
		options.AccessOutages = listAccessOutages(options.Plan, 9*time.Second, len(options.Plan.Attendees), 1)
		addBackboneCut(&options)
		// From 8 s on the media is due, since the attendees have reached the speaker's region.
		options.SourceOutages[0].End = source.Warmup + 8*time.Second
		addOutage(&options, 8*time.Second, func(simulation *simulator.Simulation, isActive bool) {
			for index := range options.Plan.Attendees {
				setHomeServersBlocked(simulation, options.Plan, index, isActive)
			}
		})
		result := runSimulation(t, options).Result
		checkAtLeast(t, "audio_on_time after the outage", getMeanOfEast(result, 10, 22, getAudioShare), 0.999)
		checkNoViolations(t, result)
	})
}
