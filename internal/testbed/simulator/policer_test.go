package simulator_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
)

// newPolicedHomes returns 60 homes, of which the class subject has 3.
func newPolicedHomes(t *testing.T, settings string) *scenario.Scenario {
	t.Helper()
	return parseScenario(t, settings+`
warmup: 8s
regions: [{name: east, attendees: 60, speakers: 2, servers: 3, diameter: 30ms}]
backbone: {default: {delay: 40ms}}
churn: {per_minute: 0}
access_classes:
  - {name: home, share: 95%, uplink: 20Mbps, downlink: 100Mbps, delay: 6ms, jitter: 1ms, loss: 0.1%, queue: 80ms, nat: cone}
  - {name: subject, share: 5%, uplink: 500kbps, downlink: 50Mbps, delay: 6ms, jitter: 1ms, loss: 0.1%, queue: 80ms, nat: cone}`)
}

func TestPolicedPagesUseTCPUntilPaddingPasses(t *testing.T) {
	t.Parallel()
	source := newPolicedHomes(t, `browser_share: 100%
duration: 36s
events: [{at: 1s, action: degrade, select: {class: subject}, udp_rate: 700kbps, for: 15s}]`)
	options := newOptions(source)
	// peerBytes holds, at these seconds of the measured time, what each page has received from its neighbors.
	peerBytes := map[int][]int64{11: nil, 16: nil, 32: nil, 35: nil}
	for _, second := range slices.Sorted(maps.Keys(peerBytes)) {
		counts := make([]int64, len(options.Plan.Attendees))
		peerBytes[second] = counts
		options.Faults = append(options.Faults, simulator.Fault{At: source.Warmup + time.Duration(second)*time.Second, Apply: func(simulation *simulator.Simulation) {
			for index := range counts {
				simulation.GetNode(options.Plan.GetAttendeeHost(index)).PostTask(func(now clock.Instant, machine any) {
					counts[index] = machine.(*attendee.Attendee).GetStatus(now).BytesFromPeers
				})
			}
		}})
	}
	result := runSimulation(t, options).Result
	checkNoViolations(t, result)
	checkAtLeast(t, "main_on_time behind the policer", result.Classes["subject"].MainOnTime, 0.85)
	// Three copies for 60 attendees are 5 points of egress.
	policedShare, finalShare := getMean(result, 6, 16, getEgressShare), getMean(result, 32, 36, getEgressShare)
	checkAtLeast(t, "the fall of egress_share after the policer", policedShare-finalShare, 0.035)
	for index, page := range options.Plan.Attendees {
		during, after := peerBytes[16][index]-peerBytes[11][index], peerBytes[35][index]-peerBytes[32][index]
		if source.AccessClasses[page.Class].Name == "subject" && (during > 0 || after == 0) {
			t.Errorf("page %d received %d bytes from neighbors behind the policer and %d after it, expected none and some", index, during, after)
		}
	}
}

func TestAgentsLeaveUDPThatPassesOnlyAFewPackets(t *testing.T) {
	t.Parallel()
	result := simulateWithoutViolation(t, newPolicedHomes(t, `duration: 12s
events: [{at: 1s, action: degrade, select: {class: subject}, udp_rate: 2kbps}]`))
	checkAtLeast(t, "audio_on_time behind the policer", result.Classes["subject"].AudioOnTime, 1-checker.Figure(3.5/12))
}

func TestOfficeRegainsMainVideoWhenHalfOfItsMembersArePoliced(t *testing.T) {
	t.Parallel()
	result := simulateWithoutViolation(t, parseScenario(t, `warmup: 8s
duration: 16s
browser_share: 100%
regions: [{name: east, attendees: 100, speakers: 2, servers: 3, diameter: 30ms}]
backbone: {default: {delay: 40ms}}
churn: {per_minute: 0}
media:
  main: {bitrate: 2.2Mbps, fps: 30, keyframe_interval: 2s, keyframe_ratio: 8}
  thumbnail: {bitrate: 150kbps, fps: 15, keyframe_interval: 2s, keyframe_ratio: 6, count: 2}
  audio: {bitrate: 48kbps, frame: 20ms}
access_classes:
  - {name: office, share: 100%, uplink: 32Mbps, downlink: 90Mbps, delay: 2ms, jitter: 2ms, loss: 0.2%, loss_burst: 2, queue: 50ms, nat: symmetric,
     site: {size: 100, uplink: 300Mbps, downlink: 300Mbps}}
events: [{at: 1s, action: degrade, select: {share: 50%}, udp_rate: 8Mbps}]`))
	checkAtLeast(t, "audio_on_time", result.Total.AudioOnTime, 0.995)
	checkAtLeast(t, "main_on_time from 10 s on", getMean(result, 10, 16, getMainShare), 0.8)
}
