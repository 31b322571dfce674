package rescue_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/rescue"
)

func TestShareScalesWithWeightAndRefillsToItsDepth(t *testing.T) {
	for weight, multiplier := range map[int]int{0: 1, 1: 1, 4: 4, 1000: 8} {
		var share rescue.Share
		now := clock.Instant(time.Hour)
		for _, step := range []struct {
			elapsed       time.Duration
			expectedBytes int
		}{{0, 500_000}, {2 * time.Second, 50_000}, {time.Hour, 500_000}} {
			now = now.Add(step.elapsed)
			if allowedBytes := multiplier * step.expectedBytes; share.Spend(now, allowedBytes+1, weight) || !share.Spend(now, allowedBytes, weight) {
				t.Errorf("weight %d: the limit after %v differs from the expected %d bytes", weight, step.elapsed, allowedBytes)
			}
			if fraction := share.GetSpentFraction(now); fraction != 1 {
				t.Errorf("weight %d: spent fraction is %v, expected 1", weight, fraction)
			}
		}
	}
}
