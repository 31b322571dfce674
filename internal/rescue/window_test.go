package rescue_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/rescue"
)

const (
	slotsPerSecond = int(time.Second / rescue.SlotDuration)
	regionFloor    = 16_000_000 / 8
	fullRate       = 230_000
)

// spendGreedily returns a region's egress in each slot if every cell sends all that its budget allows.
// delivered has each cell's delivery in each slot. Attendees report once a second.
func spendGreedily(delivered [][loanCellCount]float64, demands [loanCellCount]rescue.Demand) (egress []float64) {
	const packetBytes = 1000
	region := newLendingRegion()
	region.demands, egress = demands, make([]float64, len(delivered))
	for slot := range delivered {
		region.deliveredRates = [loanCellCount]float64{}
		for age := 1; age < 2*slotsPerSecond && age <= slot; age++ {
			for index, deliveredBytes := range delivered[slot-age] {
				region.deliveredRates[index] += deliveredBytes * float64(min(age, 2*slotsPerSecond-age)) / float64(slotsPerSecond)
			}
		}
		region.runSlot(func() time.Duration { return rescue.SlotDuration })
		for index, budget := range region.budgets {
			// A cell with a small demand only lends.
			for demands[index].FullLoad > small.FullLoad && budget.SpendBytes(region.now.Add(rescue.SlotDuration-1), packetBytes) {
				egress[slot] += packetBytes
			}
		}
	}
	return egress
}

func sumWindow(values []float64, end int) (sum float64) {
	for _, value := range values[max(end-5*slotsPerSecond, 0):min(max(end, 0), len(values))] {
		sum += value
	}
	return sum
}

func TestEveryWindowHoldsTheCapWhenDeliveryStartsAndStops(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var demands [loanCellCount]rescue.Demand
		var peakBytes [loanCellCount]float64
		for index := range 1 + random.IntN(loanCellCount) {
			peakBytes[index] = float64((5 + random.IntN(10<<random.IntN(7))) * fullRate / slotsPerSecond)
			demands[index] = [...]rescue.Demand{small, lacksMain, newDemand(0, 0, 10*peakBytes[index])}[random.IntN(3)]
		}
		var delivered [][loanCellCount]float64
		var totals []float64
		for len(delivered) < 60*slotsPerSecond {
			// The whole region changes at once, as when a speaker stops, or only some cells do.
			phase, total, isShared, share := peakBytes, 0.0, random.IntN(2) == 0, 0.0
			for index := range phase {
				if index == 0 || !isShared {
					share = [...]float64{0, 0.03, 0.3, 1, 1}[random.IntN(5)]
				}
				phase[index] *= share
				total += phase[index]
			}
			slotCount := 1 + random.IntN(10<<random.IntN(4))
			delivered, totals = append(delivered, slices.Repeat([][loanCellCount]float64{phase}, slotCount)...), append(totals, slices.Repeat([]float64{total}, slotCount)...)
		}
		egress := spendGreedily(delivered, demands)
		for end := range egress {
			limit := 5.0 * regionFloor
			for shift := -2 * slotsPerSecond; shift <= 2*slotsPerSecond; shift++ {
				limit = max(limit, 0.25*sumWindow(totals, end+shift))
			}
			if sum := sumWindow(egress, end); sum > limit {
				t.Errorf("seed %d: the window before slot %d has %.0f bytes, expected at most %.0f", seed, end, sum, limit)
				break
			}
		}
	}
}

func TestWindowLimitLeavesTheSteadyRateAndSomeFloor(t *testing.T) {
	for _, attendeeCount := range []int{0, 10, 40, 50, 70, 100, 150, 300, 5000} {
		deliveredRate := float64(attendeeCount * fullRate)
		cellBytes := deliveredRate / loanCellCount / float64(slotsPerSecond)
		delivered := slices.Repeat([][loanCellCount]float64{{cellBytes, cellBytes, cellBytes}}, 20*slotsPerSecond)
		egress := spendGreedily(append(delivered, make([][loanCellCount]float64, 15*slotsPerSecond)...), [...]rescue.Demand{lacksMain, lacksMain, lacksMain})
		if rate, expected := sumWindow(egress, len(delivered))/5, max(usableFloor, 0.21*deliveredRate); rate < 0.99*expected {
			t.Errorf("%d attendees get %.0f bytes/s, expected %.0f", attendeeCount, rate, expected)
		}
		if rate := slices.Min(egress[len(delivered):]) * float64(slotsPerSecond); rate < 0.45*regionFloor {
			t.Errorf("%d attendees get %.0f bytes/s in one slot after delivery has stopped, expected at least 45%% of the floor", attendeeCount, rate)
		}
	}
}
