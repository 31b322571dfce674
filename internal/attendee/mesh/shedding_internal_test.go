package mesh

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
)

func TestOnlyHeavyTrafficLowersTheDeclaredRateOfAnOfficeRelay(t *testing.T) {
	const lanRate = 1_000_000_000 / 8
	for receiveRate, isExpectedLower := range map[int]bool{250_000: false, 6_000_000: true} {
		shared := &sharedState{config: Config{LANRate: lanRate}, now: clock.Instant(time.Hour)}
		consumers := consumerSet{sharedState: shared, uplink: &uplinkState{sharedState: shared}, downlink: &downlinkState{sharedState: shared}}
		controller := consumers.uplink.getController(true)
		controller.SetCapacity(shared.now, lanRate)
		for range 2 {
			consumers.connected = append(consumers.connected, &Consumer{isLocal: true, queueDelay: time.Second, receiveRate: receiveRate, lastDemand: shared.now})
		}
		consumers.checkPaths(true, time.Second)
		if rate := controller.GetMeasuredRate(); (rate < lanRate) != isExpectedLower {
			t.Errorf("rate is %d of %d with two queued consumers at %d, expected a decrease to be %t", rate, lanRate, receiveRate, isExpectedLower)
		}
	}
}
