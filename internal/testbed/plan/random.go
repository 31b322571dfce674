package plan

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Each kind of draw has its own random stream, so that adding an event changes no other draw and
// the turns are the same at every scale.
const (
	turnStream = iota + 1
	speakerStream
	attendeeStream
	churnStream
	eventStream
	languageStream
)

func (plan *Plan) newRandom(stream, index int) *rand.Rand {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[0:], plan.Scenario.Seed)
	binary.BigEndian.PutUint64(seed[8:], uint64(stream))
	binary.BigEndian.PutUint64(seed[16:], uint64(index))
	return rand.New(rand.NewChaCha8(seed))
}

func drawSigned(random *rand.Rand) float64 { return 2*random.Float64() - 1 }

func (plan *Plan) drawPosition(random *rand.Rand, region int) Position {
	radius := float64(plan.Scenario.Regions[region].Diameter) / 2
	for {
		if x, y := drawSigned(random), drawSigned(random); math.Hypot(x, y) <= 1 {
			return Position{X: time.Duration(x * radius), Y: time.Duration(y * radius)}
		}
	}
}

func (plan *Plan) drawClockError(random *rand.Rand) ClockError {
	bounds := plan.Scenario.Clock
	return ClockError{Offset: time.Duration(drawSigned(random) * float64(bounds.Offset)), DriftPPM: drawSigned(random) * bounds.DriftPPM}
}

func sumWeights(weights []float64) (total float64) {
	for _, weight := range weights {
		total += weight
	}
	return total
}

// drawWeightedIndex draws an index with a probability proportional to its weight. isDrawn is false if
// all weights are 0.
func drawWeightedIndex(random *rand.Rand, weights []float64) (drawn int, isDrawn bool) {
	remaining := random.Float64() * sumWeights(weights)
	for index, weight := range weights {
		if weight > 0 && remaining >= 0 {
			drawn, isDrawn = index, true
			remaining -= weight
		}
	}
	return drawn, isDrawn
}

// apportionCount splits count in proportion to weights by the largest remainder method. If all weights
// are 0, it splits evenly.
func apportionCount(count int, weights []float64) []int {
	total := sumWeights(weights)
	if total == 0 {
		return apportionCount(count, slices.Repeat([]float64{1}, len(weights)))
	}
	counts, remainders, order := make([]int, len(weights)), make([]float64, len(weights)), make([]int, len(weights))
	unassignedCount := count
	for index, weight := range weights {
		whole, remainder := math.Modf(float64(count) * weight / total)
		counts[index], remainders[index], order[index] = int(whole), remainder, index
		unassignedCount -= counts[index]
	}
	slices.SortStableFunc(order, func(left, right int) int { return cmp.Compare(remainders[right], remainders[left]) })
	for _, index := range order[:unassignedCount] {
		counts[index]++
	}
	return counts
}

func shuffleSlice[T any](random *rand.Rand, values []T) {
	random.Shuffle(len(values), func(left, right int) { values[left], values[right] = values[right], values[left] })
}

// spreadEvenly returns the time of item index among count items that are spread over a period.
func spreadEvenly(start, period time.Duration, index, count int) time.Duration {
	return start + time.Duration(float64(period)*float64(index)/float64(count))
}
