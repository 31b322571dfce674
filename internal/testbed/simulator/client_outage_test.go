package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/simulator"
)

// The faults begin over 20 s after the servers' start, until when the fallback region treats east as returning.
const settledFallbackSettings = `warmup: 24s
backbone: {default: {delay: 30ms, jitter: 1ms, loss: 0.1%}}
access_classes: [{name: home, share: 100%, uplink: 20Mbps, downlink: 100Mbps, delay: 8ms, jitter: 1ms, loss: 0.1%, queue: 100ms, nat: cone}]
churn: {per_minute: 0}
regions:
  - {name: east, attendees: 12, servers: 3, diameter: 30ms, fallback_region: west}
  - {name: west, attendees: 0, speakers: 1, servers: 2, diameter: 30ms}
`

// runForClientsAndSeeds runs check in parallel for agents and for pages, each on seedCount seeds. settings has those two keys.
func runForClientsAndSeeds(t *testing.T, seedCount int, check func(t *testing.T, settings string)) {
	t.Helper()
	for name, pagePercent := range map[string]int{"agents": 0, "pages": 100} {
		for seed := 1; seed <= seedCount; seed++ {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				check(t, fmt.Sprintf("seed: %d\nbrowser_share: %d%%\n", seed, pagePercent))
			})
		}
	}
}

// addOutage calls setOutage with true 1 s after the warmup, and with false after duration.
func addOutage(options *simulator.Options, duration time.Duration, setOutage func(simulation *simulator.Simulation, isActive bool)) {
	start := options.Plan.Scenario.Warmup + time.Second
	options.Faults = append(options.Faults,
		simulator.Fault{At: start, Apply: func(simulation *simulator.Simulation) { setOutage(simulation, true) }},
		simulator.Fault{At: start + duration, Apply: func(simulation *simulator.Simulation) { setOutage(simulation, false) }})
}

// setHomeServersBlocked selects whether the packets between the attendee at index and the servers of east are dropped.
func setHomeServersBlocked(simulation *simulator.Simulation, run *plan.Plan, index int, isBlocked bool) {
	setBlocked := (*link.Host).UnblockPeer
	if isBlocked {
		setBlocked = (*link.Host).BlockPeer
	}
	for server := range run.Scenario.Regions[0].ServerCount {
		attendeeHost, serverHost := run.GetAttendeeHost(index), run.GetServerHost(0, server)
		setBlocked(simulation.GetNode(attendeeHost).GetHost(), serverHost)
		setBlocked(simulation.GetNode(serverHost).GetHost(), attendeeHost)
	}
}

// getMeanOfEast is getMean for the region east alone.
func getMeanOfEast(result *checker.Result, start, end int, getFigure func(*checker.TimelinePoint) checker.Figure) checker.Figure {
	return getMean(result, start, end, func(point *checker.TimelinePoint) checker.Figure {
		if point.Region != "east" {
			return 0
		}
		return getFigure(point)
	})
}

// simulateWithUseOfFallback fails t on any violation, except that attendees may exchange packets with the fallback region for
// maxDuration in all. The checker knows only the outages of servers, and counts each of its ticks with such a packet.
func simulateWithUseOfFallback(t *testing.T, options simulator.Options, maxDuration time.Duration) *checker.Result {
	t.Helper()
	const tickDuration = 100 * time.Millisecond
	result := runSimulation(t, options).Result
	tickCount := result.Violations[checker.CrossRegionPeer.String()]
	if duration := time.Duration(tickCount) * tickDuration; duration > maxDuration || result.CountViolations() != tickCount {
		t.Errorf("attendees used the fallback region for %v and the violations are %v, expected at most %v and no other", duration, result.Violations, maxDuration)
	}
	return result
}

func TestAttendeesWithAFallbackRegionPlayAfterAnOutageOfTheirLine(t *testing.T) {
	runForClientsAndSeeds(t, 3, func(t *testing.T, settings string) {
		options := newOptions(parseScenario(t, settings+settledFallbackSettings+"duration: 14s\n"))
		addOutage(&options, 4*time.Second, func(simulation *simulator.Simulation, isActive bool) {
			for index := range options.Plan.Attendees {
				simulation.GetNode(options.Plan.GetAttendeeHost(index)).GetHost().SetCutFromServers(isActive)
			}
		})
		result := simulateWithUseOfFallback(t, options, 7*time.Second)
		checkAtLeast(t, "audio_on_time from 4 s after the outage", getMeanOfEast(result, 9, 14, getAudioShare), 0.999)
	})
}

func TestAttendeeWithAFallbackRegionPlaysAfterALongOutageOfItsNetwork(t *testing.T) {
	for name, events := range map[string]string{
		"fallback region runs":    "",
		"fallback region is down": "events:\n  - {at: 0s, action: kill_server, server: {region: west, index: 0}}\n  - {at: 0s, action: kill_server, server: {region: west, index: 1}}\n",
	} {
		t.Run(name, func(t *testing.T) {
			runForClientsAndSeeds(t, 2, func(t *testing.T, settings string) {
				source := parseScenario(t, settings+settledFallbackSettings+"duration: 20s\n"+events)
				source.Regions[0].AttendeeCount, source.Regions[0].SpeakerCount, source.Regions[1].SpeakerCount = 1, 1, 0
				options := newOptions(source)
				addOutage(&options, 10*time.Second, func(simulation *simulator.Simulation, isActive bool) {
					simulation.GetNode(options.Plan.GetAttendeeHost(0)).GetHost().SetBlocked(isActive, isActive)
				})
				result := runSimulation(t, options).Result // The checker takes the outage for a stall of the region.
				checkAtLeast(t, "audio_on_time from 5 s after the outage", getMeanOfEast(result, 16, 20, getAudioShare), 0.999)
			})
		})
	}
}

// The fallback region still hears the coordinator of east.
func TestAttendeesUseTheFallbackRegionWhileTheyCannotReachTheirServers(t *testing.T) {
	runForClientsAndSeeds(t, 3, func(t *testing.T, settings string) {
		options := newOptions(parseScenario(t, settings+settledFallbackSettings+"duration: 40s\n"))
		addOutage(&options, 15*time.Second, func(simulation *simulator.Simulation, isActive bool) {
			for attendee := range options.Plan.Attendees {
				setHomeServersBlocked(simulation, options.Plan, attendee, isActive)
			}
		})
		result := simulateWithUseOfFallback(t, options, 33*time.Second) // Pages renew their links for up to 11 s after the return.
		checkAtLeast(t, "audio_on_time from 5 s after the start of the outage", getMeanOfEast(result, 6, 40, getAudioShare), 0.99)
	})
}
