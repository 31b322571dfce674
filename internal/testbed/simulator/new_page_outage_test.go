package simulator_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/knownbug"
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
