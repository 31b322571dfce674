package rescue_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/rescue"
)

const (
	loanCellCount = 3
	// usableFloor is the part of a region's floor, in bytes per second, that its buckets may fill with.
	usableFloor = 0.9 * 16_000_000 / 8
)

var (
	idle    = rescue.Demand{}
	limited = rescue.Demand{PlannedLoad: usableFloor / 10, IsLimited: true}
	urgent  = rescue.Demand{PlannedLoad: usableFloor / 4, PictureLoad: usableFloor / 2, IsLimited: true}
)

// lendingRegion is cells that exchange summaries every 400 ms.
type lendingRegion struct {
	now      clock.Instant
	budgets  [loanCellCount]*rescue.Budget
	demands  [loanCellCount]rescue.Demand
	inFlight map[clock.Instant][]func()
}

func newLendingRegion() *lendingRegion {
	region := &lendingRegion{now: clock.Instant(time.Hour), inFlight: map[clock.Instant][]func(){}}
	for index := range region.budgets {
		region.restartCell(index)
	}
	return region
}

func (region *lendingRegion) restartCell(index int) {
	region.budgets[index] = rescue.NewBudget(region.now, 0.25, index, loanCellCount)
}

// runSlot returns the sum of the fill rates. drawDelay returns a summary's delay, or 0 to lose it.
func (region *lendingRegion) runSlot(drawDelay func() time.Duration) (totalRate float64) {
	region.now = region.now.Add(rescue.SlotDuration)
	for _, deliver := range region.inFlight[region.now] {
		deliver()
	}
	for index, budget := range region.budgets {
		if budget.SetDelivery(region.now, 0, 0); int(region.now/clock.Instant(rescue.SlotDuration))%4 == index {
			summary := budget.BuildSummary(region.now, region.demands[index])
			for receiver := range region.budgets {
				arrival := region.now.Add(drawDelay())
				region.inFlight[arrival] = append(region.inFlight[arrival], func() { region.budgets[receiver].HandleSummary(region.now, index, summary) })
			}
		}
		totalRate += budget.GetRate()
	}
	return totalRate
}

func TestIdleCellsLendTheirFloorAndReclaimIt(t *testing.T) {
	region := newLendingRegion()
	for _, phase := range []struct {
		demands        [loanCellCount]rescue.Demand
		expectedShares [loanCellCount]float64
	}{
		{[...]rescue.Demand{limited, idle, idle}, [...]float64{0.8, 0.1, 0.1}},
		{[...]rescue.Demand{limited, limited, idle}, [...]float64{0.45, 0.45, 0.1}},
		{[...]rescue.Demand{urgent, limited, idle}, [...]float64{0.765, 0.135, 0.1}},
		{[...]rescue.Demand{idle, idle, idle}, [...]float64{1.0 / 3, 1.0 / 3, 1.0 / 3}},
	} {
		region.demands = phase.demands
		for range 50 {
			region.runSlot(func() time.Duration { return rescue.SlotDuration })
		}
		for index, budget := range region.budgets {
			if share := budget.GetRate() / usableFloor; share < phase.expectedShares[index]-0.001 || share > phase.expectedShares[index]+0.001 {
				t.Errorf("with the demands %v, cell %d has %.3f of the floor, expected %.3f", phase.demands, index, share, phase.expectedShares[index])
			}
		}
	}
}

func TestLoansNeverExceedTheFloor(t *testing.T) {
	random, region := rand.New(rand.NewPCG(1, 2)), newLendingRegion()
	for slot := range 50_000 {
		switch index := random.IntN(loanCellCount); random.IntN(40) {
		case 0:
			region.restartCell(index)
		case 1, 2, 3:
			region.demands[index] = [...]rescue.Demand{idle, limited, urgent}[random.IntN(3)]
		}
		if totalRate := region.runSlot(func() time.Duration { return time.Duration(random.IntN(4)) * rescue.SlotDuration }); totalRate > usableFloor+1 {
			t.Fatalf("the cells fill at %.0f bytes/s in slot %d, expected at most %.0f", totalRate, slot, usableFloor)
		}
	}
}

func FuzzSummaryLendsAtMostASiblingsFloor(f *testing.F) {
	f.Add([]byte{0, 0, 0xff, 0xff, 0xff, 0x7f, 1})
	f.Fuzz(func(t *testing.T, summary []byte) {
		budget, now := rescue.NewBudget(1, 0.25, 0, 2), clock.Instant(time.Minute)
		budget.HandleSummary(now, 1, summary)
		if budget.SetDelivery(now, 0, 0); budget.GetRate() < usableFloor/2 || budget.GetRate() > usableFloor {
			t.Fatalf("the rate after summary %x is %.0f bytes/s, expected %.0f to %.0f", summary, budget.GetRate(), usableFloor/2, usableFloor)
		}
	})
}
