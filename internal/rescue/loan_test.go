package rescue_test

import (
	"math"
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
	idle = rescue.Demand{}
	// small fits a third of the floor. The others exceed the whole floor, from the tier that they name.
	small        = newDemand(usableFloor/150, usableFloor/75, usableFloor/15)
	lacksMain    = newDemand(usableFloor/15, usableFloor/10, usableFloor)
	lacksPicture = newDemand(usableFloor, 2*usableFloor, 4*usableFloor)
)

func newDemand(pictureLoad, thumbnailLoad, fullLoad float64) rescue.Demand {
	return rescue.Demand{PictureLoad: pictureLoad, ThumbnailLoad: thumbnailLoad, FullLoad: fullLoad, ServerOnlyLoad: fullLoad}
}

// lendingRegion is cells that exchange summaries every 400 ms.
type lendingRegion struct {
	now            clock.Instant
	budgets        [loanCellCount]*rescue.Budget
	demands        [loanCellCount]rescue.Demand
	deliveredRates [loanCellCount]float64
	inFlight       map[clock.Instant][]func()
	// A cell that is cut off exchanges no summaries. One that is frozen does not run either.
	isCutOff, isFrozen [loanCellCount]bool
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
		if region.isFrozen[index] {
			continue
		}
		if budget.SetDelivery(region.now, region.deliveredRates[index], 0); int(region.now/clock.Instant(rescue.SlotDuration))%4 == index {
			summary := budget.BuildSummary(region.now, region.demands[index])
			for receiver := range region.budgets {
				if region.isCutOff[index] || region.isCutOff[receiver] {
					continue
				}
				arrival := region.now.Add(drawDelay())
				region.inFlight[arrival] = append(region.inFlight[arrival], func() { region.budgets[receiver].HandleSummary(region.now, index, summary) })
			}
		}
		totalRate += budget.GetRate()
	}
	return totalRate
}

func TestCellsLendTheirFloorByTierAndReclaimIt(t *testing.T) {
	region := newLendingRegion()
	for _, phase := range []struct {
		demands        [loanCellCount]rescue.Demand
		expectedShares [loanCellCount]float64
	}{
		{[...]rescue.Demand{lacksMain, idle, idle}, [...]float64{0.8, 0.1, 0.1}},
		{[...]rescue.Demand{lacksMain, lacksMain, idle}, [...]float64{0.45, 0.45, 0.1}},
		{[...]rescue.Demand{lacksMain, small, small}, [...]float64{0.8, 0.1, 0.1}},
		{[...]rescue.Demand{lacksPicture, lacksMain, idle}, [...]float64{0.8, 0.1, 0.1}},
		{[...]rescue.Demand{small, small, idle}, [...]float64{1.0 / 3, 1.0 / 3, 1.0 / 3}},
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
			region.demands[index] = [...]rescue.Demand{idle, small, lacksMain, lacksPicture}[random.IntN(4)]
		}
		if totalRate := region.runSlot(func() time.Duration { return time.Duration(random.IntN(4)) * rescue.SlotDuration }); totalRate > usableFloor+1 {
			t.Fatalf("the cells fill at %.0f bytes/s in slot %d, expected at most %.0f", totalRate, slot, usableFloor)
		}
	}
}

func TestShortageBorrowsRateAndTokensAtOnce(t *testing.T) {
	const deliveredRate, ownRate = 100_000_000, 21_000_000
	region, demand := newLendingRegion(), rescue.Demand{FullLoad: ownRate / 10, PlannedLoad: ownRate / 10, ServerOnlyLoad: deliveredRate}
	region.deliveredRates, region.demands = [...]float64{deliveredRate, deliveredRate, deliveredRate}, [...]rescue.Demand{demand, demand, demand}
	for range 100 {
		region.runSlot(func() time.Duration { return rescue.SlotDuration })
	}
	borrower, now := region.budgets[0], region.now
	checkRate := func(name string, actual, expected float64) {
		t.Helper()
		if math.Abs(actual/expected-1) > 0.01 {
			t.Errorf("%s is %.0f, expected %.0f", name, actual, expected)
		}
	}
	checkRate("the rate before the shortage", borrower.GetRate(), ownRate)
	checkRate("the allowance before the shortage", borrower.GetAllowance(now, deliveredRate, 0), 2.4*ownRate)
	spentBytes := 0.0
	for !borrower.IsSummaryDue() && borrower.SpendBytes(now, 1000) {
		spentBytes += 1000
	}
	request := borrower.BuildSummary(now, demand)
	for index := 1; index < loanCellCount; index++ {
		lender := region.budgets[index]
		if lender.HandleSummary(now, 0, request); !lender.IsSummaryDue() {
			t.Fatalf("cell %d has no summary due, expected an immediate answer", index)
		}
		borrower.HandleSummary(now, index, lender.BuildSummary(now, demand))
	}
	checkRate("the rate with the loans", borrower.GetRate(), 2.4*ownRate)
	const bucketBytes = 1.2 * ownRate
	for index, budget := range region.budgets {
		for budget.SpendBytes(now, 1000) {
			spentBytes += 1000
		}
		if spentBytes < 1.4*bucketBytes || spentBytes > loanCellCount*bucketBytes {
			t.Errorf("the cells up to %d had %.0f tokens, expected 1.4 to %d buckets of %.0f", index, spentBytes, loanCellCount, bucketBytes)
		}
	}
}

func FuzzSummaryNeverLowersTheFloor(f *testing.F) {
	f.Add([]byte{0, 0, 0xff, 0x7f, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 0xff, 0x7f, 1})
	f.Fuzz(func(t *testing.T, summary []byte) {
		budget, now := rescue.NewBudget(1, 0.25, 0, 2), clock.Instant(time.Minute)
		budget.HandleSummary(now, 1, summary)
		if budget.SetDelivery(now, 0, 0); budget.GetRate() < usableFloor/2 {
			t.Fatalf("the rate after summary %x is %.0f bytes/s, expected at least %.0f", summary, budget.GetRate(), usableFloor/2)
		}
		budget.BuildSummary(now, lacksMain)
	})
}
