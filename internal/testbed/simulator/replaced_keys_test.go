package simulator_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/testbed/simulator"
)

// The attendee has moved to the third server when the other two return with keys that it lacks. They answer probes, and no handshake.
// The testbed answers each request for the deployment once the third has stopped.
func TestAttendeeGivesUpADeadPrimaryBesideServersWithNewKeys(t *testing.T) {
	const staleTime, lossTime, pollInterval = 13 * time.Second, 16 * time.Second, 250 * time.Millisecond
	runForClientsAndSeeds(t, 2, func(t *testing.T, settings string) {
		options := newOptions(parseScenario(t, settings+regionTestSettings+`regions:
  - {name: east, attendees: 1, speakers: 1, servers: 3, diameter: 30ms}
duration: 24s
events:`+formatServerEvents(0, 2, "at: 1s, for: 7s, action: pause_server")+formatServerEvents(2, 3, "at: 8s, action: pause_server")))
		postToAttendee := func(at time.Duration, task func(now clock.Instant, simulation *simulator.Simulation, target *attendee.Attendee)) {
			options.Faults = append(options.Faults, simulator.Fault{At: at, Apply: func(simulation *simulator.Simulation) {
				simulation.GetNode(options.Plan.GetAttendeeHost(0)).PostTask(func(now clock.Instant, machine any) { task(now, simulation, machine.(*attendee.Attendee)) })
			}})
		}
		postToAttendee(staleTime, func(now clock.Instant, simulation *simulator.Simulation, target *attendee.Attendee) {
			stale := *simulation.GetDeployment()
			stale.Regions = slices.Clone(stale.Regions)
			servers := slices.Clone(stale.Regions[0].Servers)
			servers[0].StaticKey[0]++
			servers[1].StaticKey[0]++
			stale.Regions[0].Servers = servers
			target.SetDeployment(now, &stale)
		})
		for at := lossTime; at < options.Plan.End; at += pollInterval {
			postToAttendee(at, func(now clock.Instant, simulation *simulator.Simulation, target *attendee.Attendee) {
				if target.TakeDeploymentRequest(now) {
					target.SetDeployment(now, simulation.GetDeployment())
				}
			})
		}
		checkAtLeast(t, "audio_on_time from 12 s after the loss", getMeanOfEast(runSimulation(t, options).Result, 20, 24, getAudioShare), 0.99)
	})
}
