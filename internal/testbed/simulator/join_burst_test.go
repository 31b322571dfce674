package simulator_test

import (
	"fmt"
	"testing"

	"example.com/meshrelay/internal/testbed/plan"
)

// The region is on its floor, so every byte for a newcomer competes with the audio of the first attendees.
func TestBurstOfPagesCostsThoseWhoPlayNoAudio(t *testing.T) {
	t.Parallel()
	const path = "uplink: 20Mbps, downlink: 100Mbps, delay: 5ms, loss: 0.2%, queue: 60ms"
	for name, network := range map[string]string{
		"from homes":       "nat: cone",
		"without UDP":      "nat: udp_blocked",
		"from one address": "nat: udp_blocked, can_upload: false, site: {size: 2000, uplink: 1Gbps, downlink: 1Gbps}",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := parseScenario(t, fmt.Sprintf(`warmup: 10s
duration: 5s
browser_share: 100%%
churn: {per_minute: 0%%}
regions: [{name: east, attendees: 24, speakers: 2, servers: 3, diameter: 25ms}]
backbone: {default: {delay: 40ms}}
access_classes:
  - {name: newcomer, share: 98%%, %[1]s, %[2]s}
  - {name: home, share: 1%%, %[1]s, nat: cone}
  - {name: proxy, share: 1%%, %[1]s, nat: udp_blocked}
events: [{at: 0s, action: join, region: east, count: 900, over: 1200ms}]`, path, network))
			options := newOptions(source)
			for index := range options.Plan.Attendees {
				if attendee := &options.Plan.Attendees[index]; index < source.Regions[0].AttendeeCount {
					attendee.Class, attendee.Site = 1+index%2, plan.NoSite
				} else {
					attendee.Class = 0
				}
			}
			result := runSimulation(t, options).Result
			for _, class := range []string{"home", "proxy"} {
				checkAtLeast(t, "audio_on_time of "+class, result.Classes[class].AudioOnTime, 1)
			}
			for _, example := range result.Examples["egress_cap"] {
				if example.Node != "meeting" { // The run ends before most newcomers play.
					t.Errorf("a window exceeds the cap: %+v", example)
				}
			}
		})
	}
}
