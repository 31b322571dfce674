package simulator_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
)

func TestNewPageUsesTheFallbackRegionWhileItCannotReachItsServers(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, "seed: 1\nbrowser_share: 100%\n"+settledFallbackSettings+"duration: 26s\nevents: [{at: 2s, action: join, region: east, count: 4, over: 100ms}]\n")
	source.Regions[0].AttendeeCount = 0
	options := newOptions(source)
	addOutage(&options, time.Minute, func(simulation *simulator.Simulation, isActive bool) {
		for attendee := range options.Plan.Attendees {
			setHomeServersBlocked(simulation, options.Plan, attendee, isActive)
		}
	})
	result := runSimulation(t, options).Result
	checkAtLeast(t, "audio_on_time from 22 s after the join", getMeanOfEast(result, 24, 26, getAudioShare), 0.99)
	bug := knownbug.ExpectFailure(t, "X4", "^audio_on_time from 10 s to 15 s after the join is 0,")
	checkAtLeast(bug, "audio_on_time from 10 s to 15 s after the join", getMeanOfEast(result, 12, 17, getAudioShare), 0.99)
}

// They start before the fallback region has noticed the pause, so only a later request tells them.
func TestNewAttendeesLeaveARegionThatHangsJustBeforeTheirJoin(t *testing.T) {
	runForClientsAndSeeds(t, 1, func(t *testing.T, settings string) {
		events := formatServerEvents(0, 3, "at: 2s, action: pause_server") + "\n  - {at: 2100ms, action: join, region: east, count: 6, over: 100ms}"
		source := parseScenario(t, settings+settledFallbackSettings+"duration: 12s\nevents:"+events)
		source.Regions[0].AttendeeCount, source.AccessClasses[0].NAT = 0, scenario.NATUDPBlocked
		result := runSimulation(t, newOptions(source)).Result
		checkAtLeast(t, "audio_on_time from 7 s after the join", getMeanOfEast(result, 9, 12, getAudioShare), 0.99)
	})
}

// The pause falls between the handshake and the first Status of some pages.
func TestNewPagesLeaveARegionThatHangsDuringTheirJoin(t *testing.T) {
	t.Parallel()
	events := formatServerEvents(0, 3, "at: 2300ms, action: pause_server") + "\n  - {at: 2s, action: join, region: east, count: 30, over: 300ms}"
	source := parseScenario(t, "seed: 1\nbrowser_share: 100%\n"+settledFallbackSettings+"duration: 9s\nevents:"+events)
	source.Regions[0].AttendeeCount, source.AccessClasses[0].NAT = 0, scenario.NATUDPBlocked
	result := runSimulation(t, newOptions(source)).Result
	checkAtLeast(t, "audio_on_time from 5 s after the join", getMeanOfEast(result, 7, 9, getAudioShare), 0.99)
}
