package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/simulator"
)

const (
	networkWithoutUDP     = "nat: udp_blocked"
	networkWithOneAddress = "nat: udp_blocked, can_upload: false, site: {size: 2000, uplink: 1Gbps, downlink: 1Gbps}"
)

// joinBurst is 750 joins a second from network, into a region in which half of presentCount pages lack UDP.
type joinBurst struct {
	network                              string
	serverCount, presentCount, joinCount int
	duration                             time.Duration
	// events follow the join in the scenario's list.
	events string
	// addFaults may be nil.
	addFaults func(options *simulator.Options)
}

func simulateJoinBurst(t *testing.T, burst joinBurst) *checker.Result {
	t.Helper()
	const path = "uplink: 20Mbps, downlink: 100Mbps, delay: 5ms, loss: 0.2%, queue: 60ms"
	options := newOptions(parseScenario(t, fmt.Sprintf(`warmup: 10s
duration: %[3]v
browser_share: 100%%
churn: {per_minute: 0%%}
regions: [{name: east, attendees: %[4]d, speakers: 2, servers: %[5]d, diameter: 25ms}]
backbone: {default: {delay: 40ms}}
access_classes:
  - {name: newcomer, share: 98%%, %[1]s, %[2]s}
  - {name: home, share: 1%%, %[1]s, nat: cone}
  - {name: proxy, share: 1%%, %[1]s, nat: udp_blocked}
events: [{at: 0s, action: join, region: east, count: %[6]d, over: %[7]v}, %[8]s]`,
		path, burst.network, burst.duration, burst.presentCount, burst.serverCount, burst.joinCount, time.Duration(burst.joinCount)*time.Second/750, burst.events)))
	if burst.addFaults != nil {
		burst.addFaults(&options)
	}
	for index := range options.Plan.Attendees {
		if attendee := &options.Plan.Attendees[index]; index < burst.presentCount {
			attendee.Class, attendee.Site = 1+index%2, plan.NoSite
		} else {
			attendee.Class = 0
		}
	}
	return runSimulation(t, options).Result
}

func checkAudioOfPresentPages(t *testing.T, burst joinBurst) {
	t.Helper()
	result := simulateJoinBurst(t, burst)
	for _, class := range []string{"home", "proxy"} {
		checkAtLeast(t, "audio_on_time of "+class, result.Classes[class].AudioOnTime, 1)
	}
	for _, example := range result.Examples["egress_cap"] {
		if example.Node != "meeting" { // The run ends before most newcomers play.
			t.Errorf("a window exceeds the cap: %+v", example)
		}
	}
}

// The region is on its floor, so every byte for a newcomer competes with the audio of the first attendees.
func TestBurstOfPagesCostsThoseWhoPlayNoAudio(t *testing.T) {
	t.Parallel()
	for name, network := range map[string]string{"from homes": "nat: cone", "without UDP": networkWithoutUDP, "from one address": networkWithOneAddress} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkAudioOfPresentPages(t, joinBurst{network: network, serverCount: 3, presentCount: 24, joinCount: 900, duration: 5 * time.Second})
		})
	}
}

// The newcomers exhaust the floor, end the credit of the first attendees' video, and make the meeting too large to have a floor.
func TestThousandsWhoCannotShareCostThoseWhoPlayNoAudio(t *testing.T) {
	t.Parallel()
	for name, network := range map[string]string{"without UDP": networkWithoutUDP, "from one address": networkWithOneAddress} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkAudioOfPresentPages(t, joinBurst{network: network, serverCount: 1, presentCount: 120, joinCount: 1800, duration: 16 * time.Second})
		})
	}
}
