package studio

import (
	"fmt"
	"testing"
	"time"
)

// startInitialBacklog captures 6 s before the connection, the first 5 s of them off air, and then sends at speedPercent.
func startInitialBacklog(t *testing.T, speedPercent time.Duration) *simulatedStudio {
	test := newSimulatedStudio(t)
	test.link.speedPercent = 0
	test.advanceTime(5 * time.Second)
	test.toggleStage()
	test.advanceTime(time.Second)
	test.publisher.timeline.connectTime, test.link.speedPercent = test.now, speedPercent
	return test
}

func TestBacklogFromBeforeTheConnectionHasTrueSourceTimes(t *testing.T) {
	for _, speedPercent := range []time.Duration{150, 200, 400, 2000, 100_000} {
		t.Run(fmt.Sprint(int(speedPercent)), func(t *testing.T) {
			test := startInitialBacklog(t, speedPercent)
			test.advanceTime(20 * time.Second)
			test.checkFrames()
			test.checkSpans(0)
		})
	}
}
