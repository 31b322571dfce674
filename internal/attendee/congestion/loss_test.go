package congestion_test

import (
	"testing"

	"example.com/meshrelay/internal/attendee/congestion"
)

func TestOnlyRepeatedHeavyLossIsAPolicer(t *testing.T) {
	for name, testCase := range map[string]struct {
		packetCount int
		gaps        []int
		isPoliced   bool
	}{
		"clipped key frame":     {60, []int{3, 0, 2, 4, 1}, true},
		"burst of a radio link": {40, []int{5, 7, 0}, false},
		"random loss":           {100, []int{1, 2, 1, 1}, false},
		"idle path":             {6, []int{1, 1, 1}, false},
	} {
		var sample congestion.LossSample
		sample.AddPackets(testCase.packetCount)
		for _, lostCount := range testCase.gaps {
			sample.AddGap(lostCount)
		}
		if isPoliced := sample.IsPoliced(3); isPoliced != testCase.isPoliced {
			t.Errorf("%s: IsPoliced is %t for the gaps %v in %d packets, expected %t", name, isPoliced, testCase.gaps, testCase.packetCount, testCase.isPoliced)
		}
	}
}

func TestPolicerLimitsTheDownlinkWithoutSuspicion(t *testing.T) {
	const rate = 500_000
	var downlink congestion.Downlink
	if !downlink.NotePolicer(startTime, rate) || downlink.GetCapacity() != rate || downlink.IsSuspected(startTime) {
		t.Errorf("the capacity is %d and IsSuspected is %t, expected %d and false", downlink.GetCapacity(), downlink.IsSuspected(startTime), rate)
	}
}
