package congestion_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/attendee/congestion"
	"example.com/meshrelay/internal/base/clock"
)

func TestWindowLimitedMeasurementNeverLowersTheRate(t *testing.T) {
	const firstCapacity, secondCapacity = 6_000_000, 500_000
	for isWindowLimited, expectedRate := range map[bool]int{false: secondCapacity, true: firstCapacity} {
		prober, controller := congestion.Prober{IsWindowLimited: isWindowLimited}, congestion.Controller{}
		prober.ApplyCapacity(clock.Instant(time.Minute), &controller, firstCapacity)
		prober.ApplyCapacity(clock.Instant(time.Hour), &controller, secondCapacity)
		if rate := controller.GetMeasuredRate(); rate != expectedRate {
			t.Errorf("IsWindowLimited %t: the rate is %d bytes/s, expected %d", isWindowLimited, rate, expectedRate)
		}
	}
}
