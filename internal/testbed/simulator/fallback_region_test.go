package simulator_test

import (
	"fmt"
	"strings"
	"testing"

	"example.com/meshrelay/internal/protocol/deployment"
)

// formatServerEvents returns one event for each server of region east from firstIndex up to endIndex.
func formatServerEvents(firstIndex, endIndex int, fields string) string {
	var events strings.Builder
	for index := firstIndex; index < endIndex; index++ {
		fmt.Fprintf(&events, "\n  - {server: {region: east, index: %d}, %s}", index, fields)
	}
	return events.String()
}

const regionTestSettings = `warmup: 8s
backbone: {default: {delay: 30ms, jitter: 1ms, loss: 0.1%}}
access_classes: [{name: home, share: 100%, uplink: 20Mbps, downlink: 100Mbps, delay: 8ms, jitter: 1ms, loss: 0.1%, queue: 100ms, nat: cone}]
churn: {per_minute: 0}
`

const fallbackRegions = `regions:
  - {name: east, attendees: 60, speakers: 2, servers: 3, diameter: 30ms, fallback_region: west}
  - {name: west, attendees: 10, servers: 2, diameter: 30ms, fallback_region: east}
  - {name: far, attendees: 3, servers: 2, diameter: 30ms}
`

// The checker counts each packet between the two audiences, each second copy on the backbone, and each saved chunk that no export has.
func TestLostRegionPlaysAndSavesInItsFallbackRegionAndReturns(t *testing.T) {
	for _, action := range []string{"kill_server", "pause_server"} {
		for _, pagePercent := range []int{0, 100} {
			t.Run(fmt.Sprint(action, "/", pagePercent), func(t *testing.T) {
				t.Parallel()
				result, counts := simulateAndCountLogs(t, parseScenario(t, regionTestSettings+fallbackRegions+
					fmt.Sprintf("browser_share: %d%%\nduration: 45s\nevents:", pagePercent)+formatServerEvents(0, 3, "at: 1s, for: 12s, action: "+action)))
				checkAtLeast(t, "audio_on_time from 5 s after the loss", getMean(result, 6, 13, getAudioShare), 0.999)
				checkAtLeast(t, "audio_on_time from the return", getMean(result, 13, 45, getAudioShare), 0.9999)
				checkAtLeast(t, "main_on_time from 8 s after the loss", getMean(result, 9, 45, getMainShare), 0.99)
				checkAtLeast(t, "saved_share", result.Regions["east"].SavedShare, 0.999)
				t.Log(counts)
			})
		}
	}
}

func TestLastServerOfARegionKeepsItsAttendeesFromTheFallbackRegion(t *testing.T) {
	t.Parallel()
	result, _ := simulateAndCountLogs(t, parseScenario(t, regionTestSettings+fallbackRegions+
		"browser_share: 50%\nduration: 10s\nevents:"+formatServerEvents(0, 2, "at: 1s, action: kill_server")))
	checkAtLeast(t, "audio_on_time from 7 s after the failures", getMean(result, 8, 10, getAudioShare), 0.999)
}

// The speakers and attendees end on the servers with the highest indices.
func TestRegionWithTheMostServers(t *testing.T) {
	t.Parallel()
	const serverCount = deployment.MaxServersPerRegion
	result, _ := simulateAndCountLogs(t, parseScenario(t, regionTestSettings+fmt.Sprintf(`regions:
  - {name: east, attendees: 20, speakers: 2, servers: %d, diameter: 30ms}
  - {name: west, attendees: 5, speakers: 1, servers: 2, diameter: 30ms}
duration: 10s
events:`, serverCount)+formatServerEvents(0, serverCount-2, "at: 2s, action: kill_server")))
	checkAtLeast(t, "audio_on_time with all servers", getMean(result, 0, 1, getAudioShare), 0.999)
	checkAtLeast(t, "audio_on_time with the last two", getMean(result, 8, 10, getAudioShare), 0.999)
	checkAtLeast(t, "saved_share", result.Regions["east"].SavedShare, 0.999)
}

func TestRegionInThreeDataCentresOutlastsTheLossOfOne(t *testing.T) {
	t.Parallel()
	const failure = "at: 2s, for: 4s, action: kill_server"
	result, counts := simulateAndCountLogs(t, parseScenario(t, regionTestSettings+`regions:
  - {name: east, attendees: 60, speakers: 2, servers: 6, diameter: 30ms, data_centre_delay: 4ms}
  - {name: west, attendees: 5, speakers: 1, servers: 3, diameter: 30ms, data_centre_delay: 2ms}
browser_share: 50%
duration: 20s
events:`+formatServerEvents(0, 1, failure)+formatServerEvents(3, 4, failure)))
	checkAtLeast(t, "audio_on_time", getMean(result, 0, 20, getAudioShare), 0.999)
	checkAtLeast(t, "main_on_time", getMean(result, 0, 20, getMainShare), 0.99)
	checkAtLeast(t, "saved_share", result.Total.SavedShare, 0.999)
	if count := counts["timeline adopted"]; count > 0 {
		t.Errorf("%d attendees adopted a new timeline, expected none", count)
	}
}
