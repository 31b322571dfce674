package mesh

import (
	"testing"
	"time"
)

func TestPolicerIsLossOnMostPathsWithoutAQueue(t *testing.T) {
	const pathCount, packetsPerPath, packetBytes = 6, 10, 1000
	const passedRate = int(pathCount * packetsPerPath * packetBytes * time.Second / pathWindow)
	for name, testCase := range map[string]struct {
		lossyPathCount, mediaRate int
		queueDelay                time.Duration
		isPoliced                 bool
	}{
		"policer":             {pathCount, 2 * passedRate, 0, true},
		"narrow downlink":     {pathCount, 2 * passedRate, 80 * time.Millisecond, false},
		"congested suppliers": {pathCount / 2, 2 * passedRate, 0, false},
		"repaired loss":       {pathCount, passedRate, 0, false},
	} {
		var detector policerDetector
		for windowIndex := range policedWindowCount {
			for pathIndex := range pathCount {
				supplier, lostCount := &Supplier{}, min(max(testCase.lossyPathCount-pathIndex, 0), 1)
				for range packetsPerPath {
					detector.window.addPacket(supplier, packetBytes, lostCount, testCase.queueDelay)
				}
			}
			expected := testCase.isPoliced && windowIndex == policedWindowCount-1
			if isPoliced := detector.finishWindow(testCase.mediaRate, pathCount); isPoliced != expected {
				t.Errorf("%s: finishWindow returned %t for window %d, expected %t", name, isPoliced, windowIndex, expected)
			}
		}
	}
}

func TestAudioStarvesFromHeavyLossUntilManifestsReturn(t *testing.T) {
	var detector starvationDetector
	for index, window := range []struct {
		lostCount   int
		coveredTime time.Duration
		isStarved   bool
	}{{0, 0, false}, {50, pathWindow, false}, {50, 0, true}, {0, 0, true}, {0, pathWindow, false}} {
		detector.addPacket(window.lostCount)
		detector.coveredTime = window.coveredTime
		if detector.finishWindow(); detector.isStarved != window.isStarved {
			t.Errorf("isStarved is %t after window %d, %+v, expected %t", detector.isStarved, index, window, window.isStarved)
		}
	}
}
