package native

import (
	"testing"
	"time"
)

func TestSaturationOutlastsTheDelegationOfWrites(t *testing.T) {
	var meter loadMeter
	var now, busyTime time.Duration
	for index, window := range []struct {
		busyShare   float64
		isSaturated bool
	}{{0.1, false}, {0.4, false}, {0.7, true}, {0.35, true}, {0.2, false}, {0.4, false}} {
		now, busyTime = now+loadWindow, busyTime+time.Duration(window.busyShare*float64(loadWindow))
		if meter.addSample(now, busyTime); meter.isSaturated != window.isSaturated {
			t.Errorf("window %d with a busy share of %v: isSaturated is %v, expected %v", index, window.busyShare, meter.isSaturated, window.isSaturated)
		}
	}
}
