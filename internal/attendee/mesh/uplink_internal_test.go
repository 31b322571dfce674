package mesh

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
)

func TestLowTrainOverADataChannelDoesNotPaceALAN(t *testing.T) {
	const measuredRate = 700_000
	now := clock.Instant(time.Minute)
	for name, testCase := range map[string]struct {
		roundTrip                    time.Duration
		isWindowLimited, isCongested bool
		isPacedAtMeasuredRate        bool
	}{
		"data channel on a LAN": {time.Millisecond, true, false, false},
		"after congestion":      {time.Millisecond, true, true, true},
		"UDP":                   {time.Millisecond, false, false, true},
		"VPN":                   {60 * time.Millisecond, true, false, true},
	} {
		uplink := uplinkState{site: sitePath{roundTrip: testCase.roundTrip}}
		uplink.site.prober.IsWindowLimited = testCase.isWindowLimited
		if uplink.site.controller.SetCapacity(now, measuredRate); testCase.isCongested {
			uplink.site.controller.NoteCongestion(now, 50*time.Millisecond, measuredRate)
		}
		if rate := uplink.getLinkRate(true); (rate <= measuredRate) != testCase.isPacedAtMeasuredRate {
			t.Errorf("%s: the rate is %d bytes/s after a train at %d, expected %+v", name, rate, measuredRate, testCase)
		}
	}
}
