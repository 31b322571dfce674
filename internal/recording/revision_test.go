package recording_test

import (
	"math/rand/v2"
	"testing"

	"example.com/meshrelay/internal/recording"
)

func TestMergedRevisionsLowerEachFrameByAtLeastItsOwn(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var merged recording.Revisions
		var all []recording.Revision
		var first, end uint32
		for range random.IntN(40) {
			if random.IntN(5) == 0 {
				first = end + random.Uint32N(50)
			}
			end = max(first, end) + 1 + random.Uint32N(50)
			all = append(all, recording.Revision{First: first, End: end, Duration: 1 + random.Uint32N(5000)})
			merged.AddRevision(all[len(all)-1])
		}
		for timestamp := range end {
			var expected uint32
			for _, revision := range all {
				expected += (&recording.Revisions{revision}).SumDurations(timestamp)
			}
			if actual := merged.SumDurations(timestamp); actual < expected || len(all) <= len(merged) && actual != expected {
				t.Fatalf("seed %d: the timestamp %d is lowered by %d, expected at least %d of the revisions %v", seed, timestamp, actual, expected, all)
			}
		}
	}
}

func TestMergedRevisionsOfAnEvenDrainExceedItsRemainderByAtMostAThird(t *testing.T) {
	const stepCount, stepDuration, stepInterval = 240, 250, 5000
	var merged recording.Revisions
	for step := range uint32(stepCount) {
		merged.AddRevision(recording.Revision{End: (step + 1) * stepInterval, Duration: stepDuration})
	}
	for step := range uint32(stepCount) {
		if actual, limit := merged.SumDurations(step*stepInterval), (stepCount-step+stepCount/3)*stepDuration; actual > limit {
			t.Fatalf("the frame at step %d is lowered by %d, expected at most %d; the revisions are %v", step, actual, limit, merged)
		}
	}
}
