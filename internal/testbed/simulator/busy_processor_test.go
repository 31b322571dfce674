package simulator_test

import (
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/simulator"
)

const pagesWithProxies = `warmup: 12s
duration: 8s
browser_share: 100%
churn: {per_minute: 0%}
regions: [{name: east, attendees: 250, speakers: 5, servers: 2, diameter: 25ms}]
backbone: {default: {delay: 40ms}}
access_classes:
  - {name: home, share: 85%, uplink: 50Mbps, downlink: 100Mbps, delay: 5ms, queue: 60ms, nat: cone}
  - {name: proxy, share: 15%, uplink: 50Mbps, downlink: 100Mbps, delay: 5ms, queue: 60ms, nat: udp_blocked}`

// The cap pays for all video of the pages behind proxies, but the cell's processor can send only part of it.
func TestSaturatedCellShedsSingleFeedsAndKeepsTheMesh(t *testing.T) {
	t.Parallel()
	options := newOptions(parseScenario(t, strings.Replace(pagesWithProxies, "attendees: 250", "attendees: 400", 1)))
	options.ServerPacketCost = simulator.PacketCost{SendTime: 150 * time.Microsecond, ReceiveTime: 10 * time.Microsecond}
	result := runSimulation(t, options).Result
	checkAtLeast(t, "audio_on_time of home", result.Classes["home"].AudioOnTime, 0.999)
	checkAtLeast(t, "main_on_time of home", result.Classes["home"].MainOnTime, 0.99)
	checkAtLeast(t, "audio_on_time of proxy", result.Classes["proxy"].AudioOnTime, 0.999)
}

func TestShortPreemptionsOfAllNodesCostLittle(t *testing.T) {
	t.Parallel()
	bug := knownbug.ExpectFailure(t, "n-processor1", `^main_on_time is (\S+),`).WithMinimum(0.93)
	options := newOptions(parseScenario(t, pagesWithProxies))
	options.Preemptions = map[link.Role]simulator.Preemption{
		link.Server:   {RunTime: 40 * time.Millisecond, WaitTime: 15 * time.Millisecond},
		link.Attendee: {RunTime: 40 * time.Millisecond, WaitTime: 5 * time.Millisecond},
	}
	result := runSimulation(t, options).Result
	checkAtLeast(t, "audio_on_time", result.Total.AudioOnTime, 0.999)
	checkAtLeast(bug, "main_on_time", result.Total.MainOnTime, 0.99)
}

// Requests for audio share the cell's input queue with the packet trains of newcomers.
func TestPacketTrainsOfABurstDoNotDelayAudioRescues(t *testing.T) {
	t.Parallel()
	options := newOptions(parseScenario(t, `warmup: 10s
duration: 3s
browser_share: 100%
churn: {per_minute: 0%}
regions: [{name: east, attendees: 200, speakers: 5, servers: 2, diameter: 25ms}]
backbone: {default: {delay: 40ms}}
access_classes: [{name: home, share: 100%, uplink: 50Mbps, downlink: 100Mbps, delay: 5ms, loss: 0.3%, queue: 60ms, nat: cone}]
events: [{at: 0s, action: join, region: east, count: 600, over: 500ms}]`))
	options.ServerPacketCost = simulator.PacketCost{SendTime: 6 * time.Microsecond, ReceiveTime: 15 * time.Microsecond}
	checkAtLeast(t, "audio_on_time", runSimulation(t, options).Result.Total.AudioOnTime, 0.999)
}
