package simulator_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/simulator"
)

// addPageStalls pauses each attendee at random between start and end, for up to 1 s at a time and a seventh of the time in all.
// The checker owes nothing to a paused attendee.
func addPageStalls(options *simulator.Options, start, end time.Duration) {
	const stallsPerTick, maxStallTicks = 0.03, 10
	random, remainingTicks := rand.New(rand.NewPCG(options.Plan.Scenario.Seed, 1)), make([]int, len(options.Plan.Attendees))
	for at := start; at <= end+maxStallTicks*tickDuration; at += tickDuration {
		options.Faults = append(options.Faults, simulator.Fault{At: at, Apply: func(simulation *simulator.Simulation) {
			for index := range remainingTicks {
				if remainingTicks[index] > 0 {
					remainingTicks[index]--
				} else if at < end && random.Float64() < stallsPerTick {
					remainingTicks[index] = 1 + random.IntN(maxStallTicks)
				}
				simulation.GetNode(options.Plan.GetAttendeeHost(index)).SetPaused(remainingTicks[index] > 0)
			}
		}})
	}
}

// A stalled relay interrupts its subtree. The floor pays for only a part of those rescues, so neighbors must supply the rest.
func TestRunningPagesHaveAudioWhileOthersStallAtGoLive(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, `warmup: 14s
duration: 4s
go_live_at: 0s
browser_share: 100%
regions: [{name: east, attendees: 1000, speakers: 2, servers: 3, diameter: 40ms}]
backbone: {default: {delay: 40ms}}
access_classes:
  - {name: fibre, share: 60%, uplink: 50Mbps, downlink: 100Mbps, delay: 4ms, queue: 60ms, nat: cone}
  - {name: dsl, share: 35%, uplink: 2Mbps, downlink: 20Mbps, delay: 15ms, queue: 400ms, nat: cone}
  - {name: proxy, share: 5%, uplink: 10Mbps, downlink: 40Mbps, delay: 18ms, queue: 100ms, nat: udp_blocked}`)
	options := newOptions(source)
	addPageStalls(&options, source.Warmup-2*time.Second, source.Warmup+source.Duration)
	result := runSimulation(t, options).Result
	checkAtLeast(t, "audio_on_time from 1 s after Go live", getMeanOfEast(result, 1, 4, getAudioShare), 0.9)
}

// Only the floor pays for handshakes and admissions until the first cohort's credit counts.
func TestBurstIntoAnEmptyRegionHasAudioWithinFourSeconds(t *testing.T) {
	t.Parallel()
	bug := knownbug.ExpectFailure(t, "M5", `^audio_on_time 4 s after the last join is (\S+),`).WithMinimum(0.2)
	source := loadScenario(t, "testdata/page_burst.yaml", 1, simulator.Overrides{Duration: 6 * time.Second})
	source.GoLiveAt = nil
	timeline := runSimulation(t, newOptions(source)).Result.TotalTimeline
	checkAtLeast(bug, "audio_on_time 4 s after the last join", timeline[len(timeline)-1].AudioOnTime, 0.9)
}

// Only a connection from the address of a silent attendee passes the queue of handshakes.
func TestPagesWhoseAddressChangesInABurstPassTheQueueOfHandshakes(t *testing.T) {
	t.Parallel()
	bug := knownbug.ExpectFailure(t, "n-overload2", `^audio_on_time of proxy is (\S+),`).WithMinimum(0.3)
	const presentCount, maxLostSeconds, measuredSeconds = 24, 3, 9.0
	changeAddresses := func(options *simulator.Options) {
		options.Faults = []simulator.Fault{{At: options.Plan.Scenario.Warmup + 3*time.Second, Apply: func(simulation *simulator.Simulation) {
			for index := range presentCount {
				simulation.GetNode(options.Plan.GetAttendeeHost(index)).GetHost().ChangeAddress()
			}
		}}}
	}
	result := simulateJoinBurst(t, joinBurst{
		network: networkWithoutUDP, serverCount: 1, presentCount: presentCount, joinCount: 3000, duration: measuredSeconds * time.Second, addFaults: changeAddresses,
	})
	checkAtLeast(bug, "audio_on_time of proxy", result.Classes["proxy"].AudioOnTime, 1-maxLostSeconds/measuredSeconds)
}

// Only a session debits a handshake and its retransmissions, and these attendees never receive the answer.
func TestHandshakesThatAttendeesCannotReceiveKeepTheCap(t *testing.T) {
	t.Parallel()
	result := runSimulation(t, newOptions(parseScenario(t, `warmup: 8s
duration: 8s
browser_share: 100%
churn: {per_minute: 0%}
regions: [{name: east, attendees: 30, speakers: 2, servers: 3, diameter: 25ms}]
backbone: {default: {delay: 40ms}}
access_classes:
  - {name: proxy, share: 20%, uplink: 10Mbps, downlink: 40Mbps, delay: 10ms, nat: udp_blocked}
  - {name: congested, share: 80%, uplink: 10Mbps, downlink: 1kbps, delay: 10ms, queue: 100ms, nat: udp_blocked}
events: [{at: 0s, action: join, region: east, count: 900, over: 3s}]`))).Result
	if tickCount := result.Violations["egress_cap"]; tickCount > 0 {
		t.Errorf("egress exceeded the cap for %v, expected never", time.Duration(tickCount)*tickDuration)
	}
}
