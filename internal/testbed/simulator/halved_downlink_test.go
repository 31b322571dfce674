package simulator_test

import (
	"testing"

	"example.com/meshrelay/internal/testbed/knownbug"
)

func TestDownlinkOnTCPThatNarrowsBehindAShallowQueueKeepsAudio(t *testing.T) {
	t.Parallel()
	result := simulateLinks(t, "{at: 1s, action: degrade, select: {region: europe}, for: 8s, downlink: 400kbps}",
		"attendees: 24, speakers: 2", "attendees: 4, speakers: 1", "duration: 20s", "duration: 10s",
		"loss: 0.2%, queue: 60ms, nat: cone", "loss: 0%, queue: 20ms, nat: udp_blocked")
	checkAtLeast(t, "audio_on_time on UDP", result.Classes["fibre"].AudioOnTime, 0.99)
	checkAtLeast(knownbug.ExpectFailure(t, "n-delivery9", `on TCP is (\S+),`).WithMinimum(0.8), "audio_on_time on TCP", result.Classes["subject"].AudioOnTime, 0.99)
}
