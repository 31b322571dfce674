package gateway

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestCongestionIsBriefUnlessItRecurs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		isCongested := false
		detector := congestionDetector{setCongested: func(value bool) { isCongested = value }}
		for index, step := range []struct{ cleanDuration, expected time.Duration }{
			{0, 6 * time.Second}, {3 * time.Second, 31 * time.Second}, {50 * time.Second, 31 * time.Second}, {70 * time.Second, 6 * time.Second},
		} {
			time.Sleep(step.cleanDuration)
			startTime := time.Now()
			for detector.updateState(true); isCongested; detector.updateState(false) {
				time.Sleep(time.Second)
			}
			if duration := time.Since(startTime); duration != step.expected {
				t.Errorf("congestion %d ended after %v, expected %v", index, duration, step.expected)
			}
		}
	})
}
