package simulator_test

import (
	"testing"
)

const smallRegionOfPages = `warmup: 6s
duration: 12s
browser_share: 100%
churn: {per_minute: 0%}
regions: [{name: east, attendees: 12, speakers: 1, servers: 1, diameter: 25ms}]
backbone: {default: {delay: 40ms}}
`

const homeClass = "access_classes: [{name: home, share: 100%, uplink: 50Mbps, downlink: 100Mbps, delay: 5ms, nat: udp_blocked"

// Servers feed every page here, so a page's stall can cost only its own audio, and a server's stall only that of running pages.
func TestStallsCostAudioThatIsCollateralOnlyIfTheAttendeeRan(t *testing.T) {
	t.Parallel()
	const model = "interval: 2s, min: 700ms, max: 900ms, start: 6s}]"
	for _, test := range []struct {
		name, text   string
		isCollateral bool
	}{
		{"page", homeClass + "}]\nprocess_stalls: [{scope: page, share: 100%, " + model, false},
		{"machine", homeClass + "}]\nprocess_stalls: [{scope: machine, share: 100%, " + model, false},
		{"link", homeClass + ", stall: {interval: 3s, duration: 800ms}}]", false},
		{"server", homeClass + "}]\nprocess_stalls: [{scope: server, share: 100%, " + model, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			total := runSimulation(t, newOptions(parseScenario(t, smallRegionOfPages+test.text))).Result.Total
			loss := 1 - total.AudioOnTime
			checkAtLeast(t, "the share of missed audio", loss, 0.05)
			if isCollateral := total.CollateralAudioLoss > loss/2; isCollateral != test.isCollateral {
				t.Errorf("collateral_audio_loss is %v of a loss of %v, expected over half of it: %t", total.CollateralAudioLoss, loss, test.isCollateral)
			}
		})
	}
}
