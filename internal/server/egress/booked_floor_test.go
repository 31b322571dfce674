package egress_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/server/egress"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestOnlyTheFirstCellsOfARegionBookItsFloor(t *testing.T) {
	const serverCount, cellCount = 2, 2
	for name, testCase := range map[string]struct {
		seedRates []float64
		expected  []bool
	}{
		"all fit":                  {[]float64{200e3, 200e3, 200e3, 200e3}, []bool{false, false, false, false}},
		"two fit":                  {[]float64{400e3, 400e3, 400e3, 400e3}, []bool{false, false, true, true}},
		"the first starts anyway":  {[]float64{0, 1500e3, 1500e3, 1500e3}, []bool{false, false, true, true}},
		"a small cell blocks none": {[]float64{30e3, 0, 1500e3, 1500e3}, []bool{false, false, false, true}},
	} {
		now := clock.Instant(time.Hour)
		var pools []*egress.Pool
		var budgets []*egress.Budget
		for index := range serverCount {
			pools = append(pools, egress.NewPool(now, egress.PoolConfig{CapShare: 0.25, ServerIndex: index, ServerCount: serverCount, CellCount: cellCount, ProcessID: uint32(index + 1)}))
			budgets = append(budgets, egress.NewBudget(pools[index], 0), egress.NewBudget(pools[index], 1))
		}
		actual := make([]bool, len(budgets))
		for range 5 {
			now = now.Add(egress.SlotDuration)
			for index, budget := range budgets {
				budget.ReportUsage(now, egress.CellUsage{SeedRate: testCase.seedRates[index]})
				actual[index] = budget.IsFloorBooked()
			}
			for index, pool := range pools {
				testutil.CheckNoError(t, pools[1-index].HandleTransfer(now, index, pool.DistributeIncome(now, nil)))
			}
		}
		if !slices.Equal(actual, testCase.expected) {
			t.Errorf("%s: IsFloorBooked is %v, expected %v", name, actual, testCase.expected)
		}
	}
}
