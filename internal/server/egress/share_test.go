package egress_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/server/egress"
)

func TestShareScalesWithWeightAndRefillsToItsDepth(t *testing.T) {
	for weight, multiplier := range map[int]int{0: 1, 1: 1, 4: 4, 1000: 8} {
		var share egress.Share
		now := clock.Instant(time.Hour)
		for _, step := range []struct {
			elapsed       time.Duration
			expectedBytes int
		}{{0, 500_000}, {2 * time.Second, 50_000}, {time.Hour, 500_000}} {
			now = now.Add(step.elapsed)
			if allowedBytes := multiplier * step.expectedBytes; share.SpendBytes(now, 500_000, allowedBytes+1, weight) || !share.SpendBytes(now, 500_000, allowedBytes, weight) {
				t.Errorf("weight %d: the limit after %v differs from the expected %d bytes", weight, step.elapsed, allowedBytes)
			}
		}
	}
}

func TestShareMarksAttendeeUntilItStopsAsking(t *testing.T) {
	var share egress.Share
	now := clock.Instant(time.Hour)
	for index, step := range []struct {
		elapsed          time.Duration
		byteCount        int
		expectedFraction float64
	}{{0, 250_000, 0.5}, {0, 10_000_000, 1}, {10 * time.Second, 0, 0.5}, {time.Hour, 0, 0}} {
		now = now.Add(step.elapsed)
		if fraction := share.AddRequest(now, 500_000, step.byteCount); fraction != step.expectedFraction {
			t.Errorf("step %d: AddRequest(%d) is %v, expected %v", index, step.byteCount, fraction, step.expectedFraction)
		}
	}
}
