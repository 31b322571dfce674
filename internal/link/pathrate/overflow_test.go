package pathrate_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/meshrelay/internal/link/pathrate"
)

func TestOverflowDetectorTellsAFullQueueFromRandomLoss(t *testing.T) {
	const sampleDuration, steadyCount, keyFrameCount, keyFrameSamples = 120 * time.Millisecond, 25, 28, 17
	for _, testCase := range []struct {
		// The path passes maxCount packets of a sample, and loses lossShare of them in runs of meanRunLength.
		maxCount                 int
		lossShare, meanRunLength float64
		expected                 bool
	}{{100, 0.05, 1, false}, {100, 0.2, 1, false}, {100, 0.15, 3, false}, {30, 0, 1, false}, {20, 0, 1, true}, {20, 0.1, 1, true}} {
		var detector pathrate.OverflowDetector
		random, elapsed, isLosing := rand.New(rand.NewPCG(1, 0)), time.Duration(0), false
		for index := 1; elapsed < time.Hour && !detector.IsOverflowing(); index, elapsed = index+1, elapsed+sampleDuration {
			sentCount := steadyCount
			if index%keyFrameSamples == 0 {
				sentCount += keyFrameCount
			}
			lostCount := max(sentCount-testCase.maxCount, 0)
			for range min(sentCount, testCase.maxCount) {
				isLosing = isLosing && random.Float64() > 1/testCase.meanRunLength || random.Float64() < testCase.lossShare/testCase.meanRunLength
				if isLosing {
					lostCount++
				}
			}
			detector.AddSample(sampleDuration, sentCount, lostCount)
		}
		if testCase.expected && elapsed > 10*time.Second || !testCase.expected && elapsed < time.Hour {
			t.Errorf("%+v: the first overflow is after %v, expected one within 10s or none in 1h", testCase, elapsed)
		}
	}
}
