package simulator_test

import (
	"testing"

	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/knownbug"
)

// simulateSetups runs text in parallel with servers that pace handshakes, and on the next seed behind a reverse proxy.
func simulateSetups(t *testing.T, text string, assignments []string, check func(t *testing.T, result *checker.Result)) {
	t.Helper()
	for index, name := range []string{"own certificate", "reverse proxy"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := parseScenario(t, "browser_share: 100%\nbackbone: {default: {delay: 71ms, jitter: 1ms, loss: 0.1%}}\n"+text)
			source.Seed = uint64(1 + index)
			options := newOptions(source)
			options.HasReverseProxy = index == 1
			if err := options.Settings.ApplyAssignments(assignments); err != nil {
				t.Fatal(err)
			}
			result := runSimulation(t, options).Result
			if result.CountViolations() > 0 {
				t.Errorf("violations are %v, expected none", result.Examples)
			}
			check(t, result)
		})
	}
}

// The audio for the offices and the proxies alone costs more than the floor of the two other servers leaves, so it needs credit.
func TestFirewalledOfficesKeepTheirAudioThroughAFailover(t *testing.T) {
	t.Parallel()
	simulateSetups(t, `warmup: 16s
duration: 8s
regions:
  - {name: east, attendees: 600, speakers: 1, servers: 3, diameter: 25ms}
  - {name: west, attendees: 0, speakers: 4, servers: 2, diameter: 25ms}
access_classes:
  - {name: office, share: 65%, uplink: 40Mbps, downlink: 80Mbps, delay: 2ms, jitter: 2ms, loss: 0.2%, queue: 50ms, nat: udp_blocked, site: {size: 20, uplink: 10Mbps, downlink: 30Mbps}}
  - {name: public, share: 7%, uplink: 50Mbps, downlink: 200Mbps, delay: 3ms, jitter: 1ms, loss: 0.1%, queue: 40ms}
  - {name: home, share: 18%, uplink: 30Mbps, downlink: 100Mbps, delay: 6ms, jitter: 2ms, loss: 0.2%, queue: 100ms, nat: cone}
  - {name: mobile, share: 5%, uplink: 5Mbps, downlink: 25Mbps, delay: 20ms, jitter: 8ms, loss: 1%, queue: 300ms, nat: symmetric}
  - {name: proxy, share: 5%, uplink: 10Mbps, downlink: 40Mbps, delay: 18ms, jitter: 3ms, loss: 0.2%, queue: 100ms, nat: udp_blocked}
events: [{at: 1s, action: kill_server, server: {region: east, index: 0}}]`, nil, func(t *testing.T, result *checker.Result) {
		checkAtLeast(t, "audio_on_time from 1 s after the failure", getMeanOfEast(result, 2, 8, getAudioShare), 0.95)
		checkAtLeast(t, "main_on_time from 2 s after the failure", getMeanOfEast(result, 3, 8, getMainShare), 0.8)
	})
}

// Each office earns little more than twice its cost, so the backup cannot wait for credit to pay for the audio.
func TestSmallFirewalledOfficesKeepTheirAudioAndRegainVideoAfterAFailover(t *testing.T) {
	t.Parallel()
	simulateSetups(t, `warmup: 26s
duration: 8s
regions:
  - {name: east, attendees: 500, speakers: 1, servers: 3, diameter: 25ms}
  - {name: west, attendees: 0, speakers: 4, servers: 2, diameter: 25ms}
access_classes:
  - {name: office, share: 65%, uplink: 40Mbps, downlink: 80Mbps, delay: 2ms, jitter: 2ms, loss: 0.2%, queue: 50ms, nat: udp_blocked, site: {size: 10, uplink: 10Mbps, downlink: 30Mbps}}
  - {name: public, share: 7%, uplink: 50Mbps, downlink: 200Mbps, delay: 3ms, jitter: 1ms, loss: 0.1%, queue: 40ms}
  - {name: home, share: 18%, uplink: 30Mbps, downlink: 100Mbps, delay: 6ms, jitter: 2ms, loss: 0.2%, queue: 100ms, nat: cone}
  - {name: mobile, share: 5%, uplink: 5Mbps, downlink: 25Mbps, delay: 20ms, jitter: 8ms, loss: 1%, queue: 300ms, nat: symmetric}
  - {name: proxy, share: 5%, uplink: 10Mbps, downlink: 40Mbps, delay: 18ms, jitter: 3ms, loss: 0.2%, queue: 100ms, nat: udp_blocked}
events: [{at: 1s, action: kill_server, server: {region: east, index: 0}}]`, nil, func(t *testing.T, result *checker.Result) {
		checkAtLeast(t, "audio_on_time from 1 s after the failure", getMeanOfEast(result, 2, 8, getAudioShare), 0.97)
		checkAtLeast(t, "main_on_time from 2 s after the failure", getMeanOfEast(result, 3, 8, getMainShare), 0.7)
	})
}

// Small groups and shallow trees make the seeds cost several times the floor.
func TestRegionWithManySeedsRecoversFromAPauseOfAllServers(t *testing.T) {
	t.Parallel()
	simulateSetups(t, `warmup: 28s
duration: 9s
regions:
  - {name: east, attendees: 700, planned_attendees: 3000, speakers: 1, servers: 3, diameter: 25ms}
  - {name: west, attendees: 0, speakers: 4, servers: 2, diameter: 25ms}
events:`+formatServerEvents(0, 3, "at: 1s, for: 1500ms, action: pause_server"), []string{"cells.max_group_size=200", "mesh.lag_target=30ms"}, func(t *testing.T, result *checker.Result) {
		checkAtLeast(t, "audio_on_time from 3 s after the pause", getMeanOfEast(result, 6, 9, getAudioShare), 0.99)
		checkAtLeast(t, "main_on_time from 3 s after the pause", getMeanOfEast(result, 6, 9, getMainShare), 0.9)
	})
}

// The runs end during the burst, so the cap of the whole meeting does not apply to them.
func TestOpeningBehindAReverseProxyGivesAsMuchAudioAsWithPacedHandshakes(t *testing.T) {
	t.Parallel()
	bug := knownbug.ExpectFailure(t, "n-processor3", `^audio_on_time behind a reverse proxy is (\S+),`).WithMinimum(0.06)
	simulateOpening := func(hasReverseProxy bool) checker.Figure {
		options := newOptions(parseScenario(t, `warmup: 1s
duration: 6s
browser_share: 100%
backbone: {default: {delay: 71ms, jitter: 1ms, loss: 0.1%}}
regions:
  - {name: east, attendees: 1, speakers: 1, servers: 3, diameter: 25ms}
  - {name: west, attendees: 0, speakers: 4, servers: 2, diameter: 25ms}
events: [{at: 0s, action: join, region: east, count: 1800, over: 6s}]`))
		options.HasReverseProxy = hasReverseProxy
		return runSimulation(t, options).Result.Total.AudioOnTime
	}
	pacedShare := simulateOpening(false)
	checkAtLeast(bug, "audio_on_time behind a reverse proxy", simulateOpening(true), pacedShare-0.05)
}
