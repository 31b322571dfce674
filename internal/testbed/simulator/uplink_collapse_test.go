package simulator_test

import (
	"testing"

	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/scenario"
)

// newRegionWithFewRelays returns 300 pages, of which a sixth has most of the upload.
func newRegionWithFewRelays(t *testing.T, durationAndEvents string) *scenario.Scenario {
	t.Helper()
	return parseScenario(t, `warmup: 14s
browser_share: 100%
encode_delay: 40ms
regions: [{name: east, attendees: 300, speakers: 5, servers: 3, diameter: 30ms}]
backbone: {default: {delay: 40ms}}
access_classes:
  - {name: fibre, share: 16%, uplink: 30Mbps, downlink: 100Mbps, delay: 4ms, jitter: 2ms, loss: 0.2%, queue: 60ms, nat: cone}
  - {name: cable, share: 44%, uplink: 5Mbps, downlink: 60Mbps, delay: 8ms, jitter: 2ms, loss: 0.3%, queue: 200ms, nat: cone}
  - {name: dsl, share: 40%, uplink: 1Mbps, downlink: 12Mbps, delay: 15ms, jitter: 3ms, loss: 0.5%, queue: 400ms, nat: cone}
churn: {per_minute: 0}
`+durationAndEvents)
}

func TestPagesKeepTheirAudioWhenTheBusiestUplinksCollapse(t *testing.T) {
	t.Parallel()
	result := simulateWithoutViolation(t, newRegionWithFewRelays(t, `duration: 7s
events: [{at: 1s, action: degrade, select: {share: 8%, order: top_uploaders}, for: 6s, uplink: 800kbps, queue: 800ms}]`))
	checkAtLeast(t, "audio_on_time in the first 3 s of the fault", getMean(result, 1, 4, getAudioShare), 0.99)
	checkAtLeast(t, "picture_on_time from 3 s into the fault", getMean(result, 4, 7, getPictureShare), 0.9)
}

func TestPauseOfARelayIsNoCollapseOfItsUplink(t *testing.T) {
	t.Parallel()
	source := newRegionWithFewRelays(t, `duration: 3s
events: [{at: 1s, action: pause, select: {share: 5%, order: top_uploaders}, for: 300ms}]`)
	source.Regions[0].AttendeeCount = 100
	if _, counts := simulateAndCountLogs(t, source); counts["uplink collapsed"] > 0 {
		t.Errorf("%d uplinks have collapsed, expected none", counts["uplink collapsed"])
	}
}

func getPictureShare(point *checker.TimelinePoint) checker.Figure { return point.PictureOnTime }
