package mesh

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
)

func TestRequestPacketsFollowTheInterval(t *testing.T) {
	const tickCount, tickDuration = 100, 10 * time.Millisecond
	var limiter requestLimiter
	now := clock.Instant(time.Hour)
	for _, step := range []struct {
		name                string
		interval            time.Duration
		expectedPacketCount int
	}{
		{"no limit", 0, tickCount}, {"burst", time.Minute, requestBurstCount}, {"debt at a shorter interval", 400 * time.Millisecond, 2},
		{"limit lifted", 0, tickCount}, {"second burst", time.Minute, requestBurstCount},
	} {
		packetCount := 0
		for range tickCount {
			if now = now.Add(tickDuration); limiter.isOpen(now, step.interval) {
				limiter.addRequest(now, step.interval)
				if packetCount++; !limiter.isOpen(now, step.interval) {
					t.Fatalf("%s: the limiter refuses a second request of the same event, expected it to share the packet", step.name)
				}
			}
		}
		if packetCount != step.expectedPacketCount {
			t.Errorf("%s: %d packets passed in a second, expected %d", step.name, packetCount, step.expectedPacketCount)
		}
	}
}
