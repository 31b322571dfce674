package simulator_test

import (
	"testing"

	"example.com/meshrelay/internal/testbed/knownbug"
)

// The proxy answers each handshake before a server can refuse it, and a page without an answer dials further servers.
func TestHandshakesOfABurstOfPagesBehindAReverseProxyKeepTheCap(t *testing.T) {
	t.Parallel()
	bug := knownbug.ExpectFailure(t, "n-processor3", `^(\d+) windows exceed the cap`).WithMaximum(25)
	options := newOptions(loadLargePageBurst(t))
	options.HasReverseProxy = true
	result := runSimulation(t, options).Result
	for _, example := range result.Examples["egress_cap"] {
		if example.Node != "meeting" {
			bug.Errorf("%d windows exceed the cap, expected none: %+v", result.Violations["egress_cap"], example)
		}
	}
}

// The region's credit is not yet ample, so the failed server takes the advanced floor of the two others along.
func TestSmallFirewalledOfficesKeepTheirAudioThroughAnEarlyFailover(t *testing.T) {
	t.Parallel()
	bug := knownbug.ExpectFailure(t, "M1", `^audio_on_time from 1 s after the failure is (\S+),`).WithMinimum(0.75)
	result := runSimulation(t, newOptions(parseScenario(t, `warmup: 11s
duration: 7s
browser_share: 100%
backbone: {default: {delay: 71ms, jitter: 1ms, loss: 0.1%}}
regions:
  - {name: east, attendees: 500, speakers: 1, servers: 3, diameter: 25ms}
  - {name: west, attendees: 0, speakers: 4, servers: 2, diameter: 25ms}
access_classes:
  - {name: office, share: 65%, uplink: 40Mbps, downlink: 80Mbps, delay: 2ms, queue: 50ms, nat: udp_blocked, site: {size: 10, uplink: 10Mbps, downlink: 30Mbps}}
  - {name: home, share: 25%, uplink: 30Mbps, downlink: 100Mbps, delay: 6ms, queue: 100ms, nat: cone}
  - {name: proxy, share: 10%, uplink: 10Mbps, downlink: 40Mbps, delay: 18ms, queue: 100ms, nat: udp_blocked}
events: [{at: 1s, action: kill_server, server: {region: east, index: 0}}]`))).Result
	checkAtLeast(bug, "audio_on_time from 1 s after the failure", getMeanOfEast(result, 2, 7, getAudioShare), 0.97)
}
