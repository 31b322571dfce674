package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/checker"
)

const languagesScenario = `warmup: 10s
duration: 12s
browser_share: 50%%
churn: {per_minute: 0%%}
access_classes:
  - {name: home, share: 95%%, uplink: 20Mbps, downlink: 100Mbps, delay: 8ms, jitter: 1ms, loss: 0.2%%, queue: 100ms, nat: cone}
  - {name: proxy, share: 5%%, uplink: 10Mbps, downlink: 40Mbps, delay: 15ms, jitter: 1ms, loss: 0.1%%, queue: 100ms, nat: udp_blocked}
backbone: {default: {delay: 60ms}}
regions: [{name: east, attendees: 100, speakers: 1, servers: 3, diameter: 25ms}, {name: west, attendees: 0, speakers: 1, servers: 2, diameter: 25ms}]
languages: [%s]
events: [%s]`

func TestInterpretersReachTheirListenersThroughChangesAndFaults(t *testing.T) {
	const languages = "{name: ja, region: east, share: 40%}, {name: es, region: west, share: 3%}, {name: ko, region: east, share: 0%}"
	for name, testCase := range map[string]struct {
		event    string
		minShare checker.Figure
	}{
		"no fault":     {"{at: 5s, action: change_language, select: {share: 20%}, language: original}", 0.998},
		"server fails": {"{at: 5s, action: kill_server, server: {region: east, index: busiest}}", 0.97},
		"relays fail":  {"{at: 5s, action: leave, select: {share: 10%, order: top_uploaders}, silent: true}", 0.97},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			events := "{at: 1s, action: change_language, select: {share: 20%}, language: ko}, " + testCase.event
			result := runSimulation(t, newOptions(parseScenario(t, fmt.Sprintf(languagesScenario, languages, events)))).Result
			for _, tag := range []string{"ja", "es", "ko"} {
				checkAtLeast(t, "interpretation_on_time of "+tag, result.Languages[tag].InterpretationOnTime, testCase.minShare)
			}
			checkNoViolations(t, result)
		})
	}
}

// Sent to everybody, six languages would add 288 kbit/s for each attendee.
func TestLanguageTravelsOnlyTowardItsListeners(t *testing.T) {
	t.Parallel()
	measureRelayedRate := func(languages string) float64 {
		options := newOptions(parseScenario(t, fmt.Sprintf(languagesScenario, languages, "")))
		var uploads []*int64
		for index := range options.Plan.Attendees {
			uploads = append(uploads, observeUpload(&options, options.Plan.GetAttendeeHost(index), 12*time.Second, 22*time.Second))
		}
		checkNoViolations(t, runSimulation(t, options).Result)
		var totalBytes int64
		for _, byteCount := range uploads {
			totalBytes += *byteCount
		}
		return float64(totalBytes) * 8 / 10 / float64(len(uploads))
	}
	var unheard, rare string
	for _, tag := range []string{"ja", "es", "ko", "de", "fr", "pt"} {
		unheard, rare = unheard+"{name: "+tag+", region: west, share: 0%}, ", rare+"{name: "+tag+", region: west, share: 1%}, "
	}
	baseRate := measureRelayedRate("")
	for languages, maxAddedRate := range map[string]float64{unheard: 30_000, rare: 50_000} {
		addedRate := measureRelayedRate(languages) - baseRate
		if t.Logf("the languages add %.0f bit/s to %.0f", addedRate, baseRate); addedRate > maxAddedRate {
			t.Errorf("the languages %s add %.0f bit/s to an attendee's mean upload, expected at most %.0f", languages, addedRate, maxAddedRate)
		}
	}
}
