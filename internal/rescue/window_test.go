package rescue_test

import (
	"flag"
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

var outageSeedCount = flag.Uint64("outage-seeds", 50, "further seeds of TestEveryWindowHoldsTheCapThroughOutages")

// spendGreedily returns a region's egress in each slot if every cell sends all that its budget allows.
// delivered has each cell's delivery in each slot. Attendees report once a second. prepareSlot may be nil.
func spendGreedily(delivered [][loanCellCount]float64, demands [loanCellCount]rescue.Demand, prepareSlot func(region *lendingRegion, slot int) (isSending bool)) (egress []float64) {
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
		isSending := prepareSlot == nil || prepareSlot(region, slot)
		region.runSlot(func() time.Duration { return rescue.SlotDuration })
		for index, budget := range region.budgets {
			// A cell with a small demand only lends.
			for isSending && !region.isFrozen[index] && demands[index].FullLoad > small.FullLoad && budget.SpendBytes(region.now.Add(rescue.SlotDuration-1), packetBytes) {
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
		checkWindows(t, seed, spendGreedily(delivered, demands, nil), totals)
	}
}

// checkWindows compares a region's egress in each slot with the cap for deliveredBytes.
func checkWindows(t *testing.T, seed uint64, egress, deliveredBytes []float64) {
	t.Helper()
	for end := range egress {
		limit := 5.0 * regionFloor
		for shift := -2 * slotsPerSecond; shift <= 2*slotsPerSecond; shift++ {
			limit = max(limit, 0.25*sumWindow(deliveredBytes, end+shift))
		}
		if sum := sumWindow(egress, end); sum > limit {
			t.Errorf("seed %d: the window before slot %d has %.0f bytes, expected at most %.0f", seed, end, sum, limit)
			return
		}
	}
}

// A cell that is cut off still spends its budget. Its attendees move to the next cell unless they still reach it, and
// their video may stop.
func TestEveryWindowHoldsTheCapThroughOutages(t *testing.T) {
	// These seeds exceed the cap without the rules for outages.
	seeds := []uint64{236, 1276, 1320, 3976, 4084, 5054, 7110, 17973}
	for seed := range *outageSeedCount {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		random := rand.New(rand.NewPCG(seed, 1))
		var peakBytes [loanCellCount]float64
		for index := range 1 + random.IntN(loanCellCount) {
			peakBytes[index] = float64((5 + random.IntN(10<<random.IntN(7))) * fullRate / slotsPerSecond)
		}
		var demands [loanCellCount]rescue.Demand
		for index := range demands {
			demands[index] = [...]rescue.Demand{small, lacksMain, newDemand(0, 0, 10*slices.Max(peakBytes[:]))}[random.IntN(3)]
			demands[index].StandbyAudioLoad = float64(random.IntN(2)) * usableFloor / 6
		}
		var delivered [][loanCellCount]float64
		var totals []float64
		var cutOffCells, frozenCells [][loanCellCount]bool
		addPhase := func(maxSlotCount int, share float64, isCutOff, isFrozen [loanCellCount]bool) {
			phase, total := peakBytes, 0.0
			for index := range phase {
				phase[index] *= share
				total += phase[index]
			}
			for range 1 + random.IntN(maxSlotCount) {
				delivered, totals, cutOffCells, frozenCells = append(delivered, phase), append(totals, total), append(cutOffCells, isCutOff), append(frozenCells, isFrozen)
			}
		}
		for len(delivered) < 60*slotsPerSecond {
			var none, isFailed, isFrozen [loanCellCount]bool
			addPhase(8*slotsPerSecond, 1, none, none)
			failed := random.IntN(loanCellCount)
			isFailed[failed], isFrozen[failed] = true, random.IntN(2) == 0
			if backup := (failed + 1) % loanCellCount; isFrozen[failed] || random.IntN(2) == 0 {
				peakBytes[failed], peakBytes[backup] = 0, peakBytes[backup]+peakBytes[failed]
			}
			for range 2 {
				addPhase(3*slotsPerSecond, [...]float64{0, 0.03, 0.3, 1}[random.IntN(4)], isFailed, isFrozen)
			}
		}
		// With the longer interval, all cells empty their full buckets at once, as for a key frame.
		for _, sendInterval := range []int{1, 12} {
			checkWindows(t, seed, spendGreedily(delivered, demands, func(region *lendingRegion, slot int) (isSending bool) {
				region.isCutOff, region.isFrozen = cutOffCells[slot], frozenCells[slot]
				return slot%sendInterval == 0
			}), totals)
		}
	}
}

func TestWindowLimitLeavesTheSteadyRateAndSomeFloor(t *testing.T) {
	for _, attendeeCount := range []int{0, 10, 40, 50, 70, 100, 150, 300, 5000} {
		deliveredRate := float64(attendeeCount * fullRate)
		cellBytes := deliveredRate / loanCellCount / float64(slotsPerSecond)
		delivered := slices.Repeat([][loanCellCount]float64{{cellBytes, cellBytes, cellBytes}}, 20*slotsPerSecond)
		egress := spendGreedily(append(delivered, make([][loanCellCount]float64, 15*slotsPerSecond)...), [...]rescue.Demand{lacksMain, lacksMain, lacksMain}, nil)
		if rate, expected := sumWindow(egress, len(delivered))/5, max(usableFloor, 0.21*deliveredRate); rate < 0.99*expected {
			t.Errorf("%d attendees get %.0f bytes/s, expected %.0f", attendeeCount, rate, expected)
		}
		if rate := slices.Min(egress[len(delivered):]) * float64(slotsPerSecond); rate < 0.45*regionFloor {
			t.Errorf("%d attendees get %.0f bytes/s in one slot after delivery has stopped, expected at least 45%% of the floor", attendeeCount, rate)
		}
	}
}
