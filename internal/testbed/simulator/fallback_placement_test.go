package simulator_test

import (
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/testbed/simulator"
)

// An attendee that is assigned a cell of the guests does not know it, and so asks for the deployment without end.
func TestRegionWithGuestCellsAssignsOnlyItsOwnToItsAttendees(t *testing.T) {
	t.Parallel()
	options := newOptions(parseScenario(t, regionTestSettings+strings.Replace(fallbackRegions, "attendees: 60", "attendees: 20", 1)+"duration: 12s\n"))
	options.Settings.Cells.MinGroupSize, options.Settings.Cells.MaxGroupSize = 1, 3
	options.WorkerCount = 1
	requestCount := 0
	for at := options.Plan.Scenario.Warmup + 6*time.Second; at < options.Plan.End; at += time.Second {
		options.Faults = append(options.Faults, simulator.Fault{At: at, Apply: func(simulation *simulator.Simulation) {
			for index := range options.Plan.Attendees {
				simulation.GetNode(options.Plan.GetAttendeeHost(index)).PostTask(func(now clock.Instant, machine any) {
					if machine.(*attendee.Attendee).TakeDeploymentRequest(now) {
						requestCount++
					}
				})
			}
		}})
	}
	checkNoViolations(t, runSimulation(t, options).Result)
	if requestCount > 0 {
		t.Errorf("attendees asked for the deployment %d times, expected never", requestCount)
	}
}

// The audio of the speaker in east crosses the link twice while the attendees are in west, and is late.
func TestAttendeesLeaveADistantFallbackRegionSoonAfterTheReturn(t *testing.T) {
	runForClientsAndSeeds(t, 1, func(t *testing.T, settings string) {
		source := parseScenario(t, settings+strings.Replace(settledFallbackSettings, "delay: 30ms", "delay: 200ms", 1)+
			"duration: 20s\nevents:"+formatServerEvents(0, 3, "at: 1s, for: 5s, action: pause_server"))
		source.Regions[0].SpeakerCount, source.Regions[1].SpeakerCount = 1, 0
		result := runSimulation(t, newOptions(source)).Result
		checkAtLeast(t, "audio_on_time from 6 s after the return", getMeanOfEast(result, 12, 20, getAudioShare), 0.999)
		checkNoViolations(t, result)
	})
}
