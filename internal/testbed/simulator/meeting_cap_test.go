package simulator_test

import (
	"testing"

	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
)

func checkCapHolds(t *testing.T, source *scenario.Scenario) *checker.Result {
	t.Helper()
	result := runSimulation(t, newOptions(source)).Result
	if examples := result.Examples["egress_cap"]; len(examples) > 0 {
		t.Errorf("the cap is exceeded: %+v", examples[0])
	}
	return result
}

// Audio on TCP costs twice what it delivers, so 25% of the meeting pays for only a few of those attendees.
func TestMeetingOfAudioWithHalfOnTCPKeepsTheCap(t *testing.T) {
	t.Parallel()
	source, err := parseScenario(t, `warmup: 20s
duration: 20s
access_classes:
  - {name: fibre, share: 50%, uplink: 50Mbps, downlink: 100Mbps, delay: 4ms, jitter: 2ms, loss: 0.2%, loss_burst: 2, queue: 60ms, nat: cone}
  - {name: proxy, share: 50%, uplink: 10Mbps, downlink: 40Mbps, delay: 18ms, jitter: 3ms, loss: 0.2%, queue: 100ms, nat: udp_blocked}
media:
  main: {bitrate: 3kbps, fps: 1, keyframe_interval: 2s, keyframe_ratio: 1}
  thumbnail: {bitrate: 1kbps, fps: 1, keyframe_interval: 2s, keyframe_ratio: 1, count: 1}
  audio: {bitrate: 32kbps, frame: 20ms}`).ApplyScale(0.026)
	if err != nil {
		t.Fatal(err)
	}
	checkAtLeast(t, "audio_on_time with UDP", checkCapHolds(t, source).Classes["fibre"].AudioOnTime, 0.999)
}

func loadLargePageBurst(t *testing.T) *scenario.Scenario {
	t.Helper()
	source := loadScenario(t, "testdata/page_burst.yaml", 1, simulator.Overrides{})
	source.Events[0].Count = 8000
	return source
}

// checkWindowsHold is for a meeting whose total no relay can keep under the cap; docs/reference/promises.md has the conditions.
func checkWindowsHold(t *testing.T, source *scenario.Scenario) *checker.Result {
	t.Helper()
	result := runSimulation(t, newOptions(source)).Result
	for _, example := range result.Examples["egress_cap"] {
		if example.Node != "meeting" {
			t.Errorf("a window exceeds the cap: %+v", example)
		}
	}
	return result
}

// The run ends 1 s after its media starts.
func TestHandshakesOfABurstOfPagesKeepTheCap(t *testing.T) {
	t.Parallel()
	checkWindowsHold(t, loadLargePageBurst(t))
}

// The floor would pay for more, but a large audience may still join, and the cap then covers this time too.
func TestSmallRegionTakesOnlyTheCopiesThatItNeeds(t *testing.T) {
	t.Parallel()
	result := runSimulation(t, newOptions(parseScenario(t, `warmup: 15s
duration: 10s
regions: [{name: east, attendees: 4, speakers: 6, servers: 2, diameter: 30ms}]
backbone: {default: {delay: 40ms}}
access_classes:
  - {name: fibre, share: 25%, uplink: 50Mbps, downlink: 100Mbps, delay: 4ms, queue: 60ms, nat: cone}
  - {name: dsl, share: 75%, uplink: 2Mbps, downlink: 20Mbps, delay: 15ms, queue: 400ms, nat: cone}
churn: {per_minute: 0}`))).Result
	// One copy with its headers is 28%.
	if share := result.Total.EgressShare; share > 0.3 {
		t.Errorf("egress_share is %v, expected at most 0.3", share)
	}
	checkAtLeast(t, "main_on_time", result.Total.MainOnTime, 0.99)
}

// The only attendee of a region costs more than it is delivered. The same joins after 2 s end at 7%.
func TestLongSmallMeetingWithALateAudienceKeepsItsWindowsAndItsVideo(t *testing.T) {
	t.Parallel()
	result := checkWindowsHold(t, parseScenario(t, `warmup: 3s
duration: 720s
regions:
  - {name: north, attendees: 1, speakers: 1, servers: 2, diameter: 30ms}
  - {name: east, attendees: 1, servers: 1, diameter: 30ms}
  - {name: south, attendees: 1, servers: 1, diameter: 30ms}
  - {name: west, attendees: 1, servers: 1, diameter: 30ms}
backbone: {default: {delay: 40ms}}
churn: {per_minute: 0}
events: [{at: 712s, action: join, region: north, count: 1000, over: 1s}]`))
	checkAtLeast(t, "main_on_time of a region with one attendee", result.Regions["east"].MainOnTime, 0.98)
}

func TestMeetingThatEndsDuringItsJoinsKeepsItsWindows(t *testing.T) {
	t.Parallel()
	checkWindowsHold(t, parseScenario(t, `warmup: 4s
duration: 1s
regions: [{name: east, attendees: 1, speakers: 2, servers: 3, diameter: 30ms}]
backbone: {default: {delay: 40ms}}
events: [{at: 0s, action: join, region: east, count: 1200, over: 800ms}]`))
}
