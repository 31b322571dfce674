package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/meshrelay/internal/app/gateway/rtpoutput"
)

func TestPollingDoesNotSlowAPacedTCPConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const packetCount = 200
		byteDuration := 8 * time.Second / time.Duration(pacingRates[0])
		packetDuration := rtpoutput.MaxPayloadBytes * byteDuration
		var path viewerPath
		startTime, drainTime := time.Now(), time.Now()
		for range packetCount {
			path.waitWhileBlocked(func() bool { return time.Until(drainTime) > maxUnsentVideoBytes*byteDuration })
			drainTime = time.Now().Add(max(time.Until(drainTime), 0) + packetDuration)
		}
		if actual, expected := drainTime.Sub(startTime), packetCount*packetDuration; actual != expected {
			t.Errorf("the key frame took %v, expected %v", actual, expected)
		}
	})
}
