package native

import (
	"slices"
	"testing"
	"time"
)

func TestOverheadIsSampledByActivity(t *testing.T) {
	const tick, tickCount = 100 * time.Millisecond, 25
	for name, test := range map[string]struct {
		transferBytes []int
		firstState    deliveryState
		expectedTicks []int
	}{
		"idle":                    {},
		"one report":              {transferBytes: []int{100, 80}, expectedTicks: []int{11}},
		"many small transfers":    {transferBytes: slices.Repeat([]int{1}, 20), expectedTicks: []int{1}},
		"media":                   {transferBytes: []int{sampledBytes}, expectedTicks: []int{1}},
		"an unacknowledged write": {transferBytes: []int{100}, firstState: awaitingAcknowledgment, expectedTicks: []int{11, 22}},
		"a retransmission":        {transferBytes: []int{100}, firstState: deliveryDelayed, expectedTicks: []int{11, 12}},
	} {
		var sampler overheadSampler
		for _, byteCount := range test.transferBytes {
			sampler.noteTransfer(byteCount)
		}
		var sampledTicks []int
		for index := 1; index <= tickCount; index++ {
			if sampler.takeDueSample(func() time.Duration { return time.Duration(index) * tick }) {
				if sampledTicks = append(sampledTicks, index); len(sampledTicks) == 1 {
					sampler.noteState(test.firstState)
				}
			}
		}
		if !slices.Equal(sampledTicks, test.expectedTicks) {
			t.Errorf("%s: samples are at ticks %v, expected %v", name, sampledTicks, test.expectedTicks)
		}
	}
}

func TestQuietTimeEndsWhenASampleIsDue(t *testing.T) {
	var sampler overheadSampler
	for _, step := range []struct {
		transferBytes      int
		now, expectedQuiet time.Duration
	}{
		{0, time.Second, maxSampleDelay}, {100, 2 * time.Second, maxSampleDelay}, {100, 2*time.Second + maxSampleDelay/4, maxSampleDelay * 3 / 4},
		{0, 2*time.Second + maxSampleDelay, maxSampleDelay},
	} {
		getTime := func() time.Duration { return step.now }
		if step.transferBytes > 0 {
			sampler.noteTransfer(step.transferBytes)
		}
		sampler.takeDueSample(getTime)
		if quietTime := sampler.getQuietTime(getTime); quietTime != step.expectedQuiet {
			t.Errorf("the quiet time at %v is %v, expected %v", step.now, quietTime, step.expectedQuiet)
		}
	}
	sampler.noteState(deliveryDelayed)
	if quietTime := sampler.getQuietTime(getUptime); quietTime != 0 {
		t.Errorf("the quiet time is %v during a retransmission, expected 0", quietTime)
	}
}
