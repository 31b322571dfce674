package tracker_test

import (
	"testing"

	"example.com/meshrelay/internal/protocol/media/stripe"
)

func TestCostFollowsALastingRiseAndNotRequestedKeyFrames(t *testing.T) {
	const steadyRate = 40_000
	for name, testCase := range map[string]struct {
		factor             float64
		raisedSeconds      int
		minShare, maxShare float64
	}{
		"key frames":   {1.45, 3, 1, 1.1},
		"lasting rise": {1.3, 14, 1.25, 1.3},
		"large rise":   {4, 4, 1.5, 4},
	} {
		t.Run(name, func(t *testing.T) {
			meeting, meter, highestCost := newCell(t, 1, 10e6), stripe.Meter{}, 0
			last := stripe.GetMask(meeting.tracker.GetLayout().GetCount() - 1)
			for second := -10; second < max(testCase.raisedSeconds, 8); second++ {
				rate := steadyRate
				if second >= 0 && second < testCase.raisedSeconds {
					rate = int(testCase.factor * steadyRate)
				}
				meter.AddBytes(last, rate)
				meter.CloseSecond()
				meeting.tracker.UpdateCosts(&meter)
				highestCost = max(highestCost, meeting.tracker.GetCost(last))
			}
			if share := float64(highestCost) / steadyRate; share < testCase.minShare || share > testCase.maxShare {
				t.Errorf("the highest cost is %.2f times the steady rate, expected %v to %v", share, testCase.minShare, testCase.maxShare)
			}
		})
	}
}
