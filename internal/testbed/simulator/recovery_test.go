package simulator_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
)

func simulateWithoutViolation(t *testing.T, source *scenario.Scenario) *checker.Result {
	t.Helper()
	result := runSimulation(t, newOptions(source)).Result
	if result.CountViolations() > 0 {
		t.Errorf("violations are %v, expected none", result.Violations)
	}
	return result
}

// On uplinks of 1 Mbit/s, a region of 1,000 is as hard to start from its floor as one of several thousand.
func TestRegionOnWeakUplinksStartsAndRecovers(t *testing.T) {
	for name, events := range map[string]string{
		"uplink outage": `
  - {at: 1s, action: degrade, select: {region: east}, for: 6s, uplink: 50kbps}`,
		"repeated stalls": `
  - {at: 1s, action: pause, select: {region: east}, for: 1700ms}
  - {at: 3s, action: pause, select: {region: east}, for: 300ms}
  - {at: 4s, action: pause, select: {region: east}, for: 1500ms}
  - {at: 6s, action: pause, select: {region: east}, for: 1700ms}`,
		"restart of all servers": `
  - {at: 1s, action: kill_server, server: {region: east, index: 0}, for: 6s}
  - {at: 1s, action: kill_server, server: {region: east, index: 1}, for: 6s}
  - {at: 1s, action: kill_server, server: {region: east, index: 2}, for: 6s}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := simulateWithoutViolation(t, parseScenario(t, `warmup: 14s
duration: 20s
regions: [{name: east, attendees: 1000, speakers: 2, servers: 3, diameter: 30ms}]
backbone: {default: {delay: 40ms}}
access_classes:
  - {name: fibre, share: 35%, uplink: 1Mbps, downlink: 100Mbps, delay: 4ms, jitter: 2ms, loss: 0.2%, loss_burst: 2, queue: 100ms, nat: cone}
  - {name: dsl, share: 65%, uplink: 1Mbps, downlink: 20Mbps, delay: 15ms, jitter: 2ms, loss: 0.5%, loss_burst: 2, queue: 400ms, nat: cone}
events:`+events))
			checkAtLeast(t, "audio_on_time before the fault", getMean(result, -3, 0, getAudioShare), 0.99)
			checkAtLeast(t, "audio_on_time from 17 s on", getMean(result, 17, 20, getAudioShare), 0.99)
		})
	}
}

// newCrowdedOffice returns one office whose busiest relays vanish. Answers to all the others can fill its line, and keep the next copy out.
func newCrowdedOffice(t *testing.T, attendeeCount int) *scenario.Scenario {
	t.Helper()
	source := parseScenario(t, `warmup: 8s
duration: 18s
regions: [{name: east, attendees: 1, speakers: 6, servers: 3, diameter: 30ms}]
backbone: {default: {delay: 40ms}}
access_classes:
  - {name: office, share: 100%, uplink: 50Mbps, downlink: 100Mbps, delay: 2ms, jitter: 2ms, loss: 0.2%, loss_burst: 2, queue: 50ms, nat: cone,
     site: {size: 1000, uplink: 20Mbps, downlink: 4Mbps}}
churn: {per_minute: 0}
events: [{at: 1s, action: leave, select: {share: 4%, order: top_uploaders}, silent: true}]`)
	source.Regions[0].AttendeeCount = attendeeCount
	return source
}

func TestLargeOfficeOnANarrowLineOutlastsItsRelays(t *testing.T) {
	t.Parallel()
	result := simulateWithoutViolation(t, newCrowdedOffice(t, 400))
	checkAtLeast(t, "audio_on_time from 16 s on", getMean(result, 16, 18, getAudioShare), 0.99)
}

func TestOfficeOfNineHundredOnANarrowLineOutlastsItsRelays(t *testing.T) {
	t.Parallel()
	simulateWithoutViolation(t, newCrowdedOffice(t, 900))
}

func checkNarrowOffice(t *testing.T, path string, minAudioShare checker.Figure) {
	t.Helper()
	result := simulateWithoutViolation(t, loadScenario(t, path, 1, simulator.Overrides{}))
	result.Timeline = result.TotalTimeline // The remote region has no attendees.
	checkAtLeast(t, "audio_on_time from 17 s on", getMean(result, 17, 26, getAudioShare), minAudioShare)
}

// One copy takes two thirds of the large office's line. Its members' directives must not fill the rest.
func TestOfficeWhoseLineBarelyFitsOneCopyOutlastsAFailover(t *testing.T) {
	t.Parallel()
	checkNarrowOffice(t, "testdata/narrow_office.yaml", 0.95)
}

func TestVideoThatReturnsToANarrowOfficeCostsNoAudio(t *testing.T) {
	t.Parallel()
	checkNarrowOffice(t, "testdata/narrow_office_departures.yaml", 0.99)
}

func TestOfficeFailsOverWhenItsServerAndItsRelaysFailTogether(t *testing.T) {
	t.Parallel()
	result := simulateWithoutViolation(t, parseScenario(t, `warmup: 8s
duration: 8s
regions: [{name: east, attendees: 40, speakers: 2, servers: 3, diameter: 30ms}]
backbone: {default: {delay: 40ms}}
access_classes:
  - {name: office, share: 100%, uplink: 50Mbps, downlink: 100Mbps, delay: 2ms, jitter: 2ms, loss: 0.2%, queue: 50ms, nat: cone,
     site: {size: 1000, uplink: 100Mbps, downlink: 100Mbps}}
churn: {per_minute: 0}
events:
  - {at: 1s, action: kill_server, server: {region: east, index: 0}}
  - {at: 1s, action: leave, select: {share: 15%, order: top_uploaders}, silent: true}`))
	if gap := time.Duration(result.Events[0].LongestAudioGap) * time.Millisecond; gap > time.Second {
		t.Errorf("the longest audio gap is %v, expected at most 1s", gap)
	}
}

// The floor pays for the audio of the symmetric NATs or for the seeds of the others' picture, which earns less than the floor.
func TestNobodyWaitsForAudioBehindVideoThatEarnsNoBudget(t *testing.T) {
	t.Parallel()
	result := simulateWithoutViolation(t, parseScenario(t, `warmup: 20s
duration: 10s
regions: [{name: east, attendees: 240, speakers: 2, servers: 3, diameter: 30ms}]
backbone: {default: {delay: 40ms}}
access_classes:
  - {name: mobile, share: 15%, uplink: 4Mbps, downlink: 20Mbps, delay: 7ms, jitter: 2ms, loss: 0.2%, queue: 100ms, nat: symmetric}
  - {name: dsl, share: 85%, uplink: 570kbps, downlink: 20Mbps, delay: 20ms, jitter: 2ms, loss: 0.2%, queue: 100ms, nat: cone}`))
	checkAtLeast(t, "audio_on_time", result.Total.AudioOnTime, 0.99)
}

func TestMainVideoReturnsAsSoonAfterEachPauseOfAnUnusedServer(t *testing.T) {
	t.Parallel()
	result := simulateWithoutViolation(t, parseScenario(t, `warmup: 10s
duration: 116s
regions: [{name: east, attendees: 4, speakers: 5, servers: 3, diameter: 30ms}]
backbone: {default: {delay: 40ms}}
access_classes: [{name: proxy, share: 100%, uplink: 10Mbps, downlink: 40Mbps, delay: 10ms, nat: udp_blocked}]
churn: {per_minute: 0}
events:
  - {at: 1s, action: pause_server, server: {region: east, index: 2}, for: 6s}
  - {at: 31s, action: pause_server, server: {region: east, index: 2}, for: 6s}
  - {at: 61s, action: pause_server, server: {region: east, index: 2}, for: 6s}
  - {at: 91s, action: pause_server, server: {region: east, index: 2}, for: 6s}`))
	checkAtLeast(t, "main_on_time from 15 s after the last pause", getMean(result, 112, 116, getMainShare), 0.99)
}

func TestFewAttendeesOnServersForManyHaveFullQuality(t *testing.T) {
	t.Parallel()
	result := simulateWithoutViolation(t, parseScenario(t, `warmup: 10s
duration: 3s
regions: [{name: east, attendees: 150, planned_attendees: 65000, speakers: 2, servers: 3, diameter: 30ms}]
backbone: {default: {delay: 40ms}}`))
	checkAtLeast(t, "audio_on_time", result.Total.AudioOnTime, 0.999)
	checkAtLeast(t, "main_on_time", result.Total.MainOnTime, 0.95)
}
