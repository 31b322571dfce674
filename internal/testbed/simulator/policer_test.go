package simulator_test

import (
	"testing"

	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/scenario"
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
	result := simulateWithoutViolation(t, newPolicedHomes(t, `browser_share: 100%
duration: 36s
events: [{at: 1s, action: degrade, select: {class: subject}, udp_rate: 700kbps, for: 15s}]`))
	checkAtLeast(t, "main_on_time behind the policer", result.Classes["subject"].MainOnTime, 0.85)
	// Three copies for 60 attendees are 5 points of egress.
	policedShare, finalShare := getMean(result, 6, 16, getEgressShare), getMean(result, 32, 36, getEgressShare)
	checkAtLeast(t, "the fall of egress_share after the policer", policedShare-finalShare, 0.035)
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
access_classes:
  - {name: office, share: 100%, uplink: 32Mbps, downlink: 90Mbps, delay: 2ms, jitter: 2ms, loss: 0.2%, loss_burst: 2, queue: 50ms, nat: symmetric,
     site: {size: 100, uplink: 300Mbps, downlink: 300Mbps}}
events: [{at: 1s, action: degrade, select: {share: 50%}, udp_rate: 5Mbps}]`))
	checkAtLeast(t, "audio_on_time", result.Total.AudioOnTime, 0.995)
	checkAtLeast(t, "main_on_time from 10 s on", getMean(result, 10, 16, getMainShare), 0.8)
}
