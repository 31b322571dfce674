package gateway

import (
	"slices"
	"testing"
	"time"
)

func TestPathDelayIgnoresASpikeAndFollowsARouteChange(t *testing.T) {
	var delays []int64
	monitor := pathDelayMonitor{setPathDelay: func(delay time.Duration, _ bool) { delays = append(delays, delay.Milliseconds()) }}
	for _, milliseconds := range []int{20, 900, 20, 300, 300, 300, 20} {
		monitor.addRoundTrip("pair", time.Duration(milliseconds)*time.Millisecond)
	}
	if expected := []int64{10, 10, 10, 10, 10, 150, 10}; !slices.Equal(delays, expected) {
		t.Errorf("path delays are %v ms, expected %v", delays, expected)
	}
}

func TestOnlyALastingExcessOfTheRoundTripIsAQueue(t *testing.T) {
	for name, testCase := range map[string]struct {
		roundTripsMs []int
		expected     bool
	}{
		"first sample":     {[]int{600}, false},
		"jitter and spike": {[]int{600, 630, 610, 1500, 660, 605}, false},
		"standing queue":   {[]int{700, 520, 610, 680}, true},
		"new queue":        {append(slices.Repeat([]int{20}, 12), 700, 700, 700), true},
		"longer route":     {append([]int{20}, slices.Repeat([]int{600}, 15)...), false},
	} {
		actual := !testCase.expected
		monitor := pathDelayMonitor{setPathDelay: func(_ time.Duration, hasQueue bool) { actual = hasQueue }}
		for _, milliseconds := range testCase.roundTripsMs {
			monitor.addRoundTrip("pair", time.Duration(milliseconds)*time.Millisecond)
		}
		if actual != testCase.expected {
			t.Errorf("%s: hasQueue is %t, expected %t", name, actual, testCase.expected)
		}
	}
}
