package studio

import (
	"fmt"
	"testing"
	"time"
)

func TestSteadyDelayLeavesTheRecordingUnchanged(t *testing.T) {
	for kind := range trackCount {
		t.Run(fmt.Sprint(kind), func(t *testing.T) {
			test := newSimulatedStudio(t)
			for _, delay := range []time.Duration{0, 400 * time.Millisecond, 0, 900 * time.Millisecond, 0} {
				test.trackDelays[kind] = delay
				test.advanceTime(6 * time.Second)
				test.checkLiveAges(3 * time.Second)
			}
			if frames := test.frames[audioTrack]; frames[len(frames)-1].LiveDelay > maxDatingError {
				t.Errorf("the last LiveDelay is %v, expected at most %v", frames[len(frames)-1].LiveDelay, maxDatingError)
			}
			test.checkFrames()
			test.checkCaptureTimes()
		})
	}
}
