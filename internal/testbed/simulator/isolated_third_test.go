package simulator_test

import (
	"fmt"
	"testing"
	"time"
)

// The remaining uplinks are ample, so the cell must not step down.
func TestThirdThatHearsNoPeerLeavesTheOthersTheirMainVideo(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 3; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			options := newOptions(parseScenario(t, fmt.Sprintf(`seed: %d
warmup: 16s
duration: 10s
regions: [{name: east, attendees: 220, speakers: 6, servers: 3, diameter: 20ms}]
backbone: {default: {delay: 40ms}}
access_classes:
  - {name: fibre, share: 90%%, uplink: 50Mbps, downlink: 100Mbps, delay: 4ms, queue: 60ms, nat: cone}
  - {name: proxy, share: 10%%, uplink: 10Mbps, downlink: 40Mbps, delay: 10ms, queue: 100ms, nat: udp_blocked}
churn: {per_minute: 0}`, seed)))
			setPeersBlocked(&options, 12*time.Second, true, func(from, to int) bool { return from%3 == 0 || to%3 == 0 })
			result := runSimulation(t, options).Result
			checkAtLeast(t, "picture_on_time", result.Total.PictureOnTime, 0.98)
			checkAtLeast(t, "audio_on_time", result.Total.AudioOnTime, 0.99)
			checkAtLeast(t, "main_on_time", result.Total.MainOnTime, 0.5)
		})
	}
}
