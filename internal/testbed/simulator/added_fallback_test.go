package simulator_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/testbed/simulator"
)

// The attendees get a deployment without the fallback region, as if they had joined before a reload set it. Their owners
// then answer each request for the deployment while a server of east runs.
func TestAttendeesLearnOfAFallbackRegionThatWasSetAfterTheirJoin(t *testing.T) {
	const staleTime, lossTime, pollInterval = 15 * time.Second, 25 * time.Second, 250 * time.Millisecond
	runForClientsAndSeeds(t, 2, func(t *testing.T, settings string) {
		options := newOptions(parseScenario(t, settings+settledFallbackSettings+"duration: 10s\nevents:"+formatServerEvents(0, 3, "at: 1s, action: kill_server")))
		for at := staleTime; at < lossTime; at += pollInterval {
			options.Faults = append(options.Faults, simulator.Fault{At: at, Apply: func(simulation *simulator.Simulation) {
				current := simulation.GetDeployment()
				stale := *current
				stale.Regions = slices.Clone(current.Regions)
				stale.Regions[0].FallbackRegion = ""
				for index := range options.Plan.Attendees {
					simulation.GetNode(options.Plan.GetAttendeeHost(index)).PostTask(func(now clock.Instant, machine any) {
						if target := machine.(*attendee.Attendee); at == staleTime {
							target.SetDeployment(now, &stale)
						} else if target.TakeDeploymentRequest(now) {
							target.SetDeployment(now, current)
						}
					})
				}
			}})
		}
		result, _ := simulateAndCountLogsFrom(t, options, 0)
		checkAtLeast(t, "audio_on_time from 5 s after the loss", getMeanOfEast(result, 6, 10, getAudioShare), 0.999)
	})
}
