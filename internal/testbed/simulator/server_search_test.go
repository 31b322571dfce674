package simulator_test

import (
	"fmt"
	"testing"
)

// A tenth of the attendees have no UDP, and so no neighbor.
const serverLossSettings = `warmup: 12s
duration: 10s
backbone: {default: {delay: 30ms}}
access_classes:
  - {name: home, share: 90%, uplink: 20Mbps, downlink: 100Mbps, delay: 8ms, jitter: 1ms, loss: 0.1%, queue: 100ms, nat: cone}
  - {name: proxy, share: 10%, uplink: 10Mbps, downlink: 40Mbps, delay: 18ms, jitter: 3ms, loss: 0.1%, queue: 100ms, nat: udp_blocked}
churn: {per_minute: 0}
`

func TestLossOfSeveralServersCostsUnderThreeSecondsOfAudio(t *testing.T) {
	for _, counts := range [][2]int{{2, 3}, {3, 6}, {4, 8}, {8, 16}} {
		lostCount, serverCount := counts[0], counts[1]
		t.Run(fmt.Sprint(lostCount, " of ", serverCount), func(t *testing.T) {
			runForClientsAndSeeds(t, 2, func(t *testing.T, settings string) {
				result, _ := simulateAndCountLogs(t, parseScenario(t, settings+serverLossSettings+fmt.Sprintf(`regions:
  - {name: east, attendees: 40, servers: %d, diameter: 25ms}
  - {name: west, attendees: 0, speakers: 1, servers: 2, diameter: 25ms}
events:`, serverCount)+formatServerEvents(0, lostCount, "at: 1s, action: kill_server")))
				if gap := result.Total.LongestAudioGap; gap >= 3000 {
					t.Errorf("longest audio gap is %d ms, expected under 3000", gap)
				}
			})
		})
	}
}
