package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// arrivalTimeUnit is a tenth of the resolution of a histogram.
const arrivalTimeUnit = 100 * time.Microsecond

// listGroupsByRegion returns each region's groups, sorted by class.
func (summary *Summary) listGroupsByRegion() map[uint8][]*group {
	regions := map[uint8][]*group{}
	for _, key := range slices.SortedFunc(maps.Keys(summary.Groups), func(left, right groupKey) int {
		return cmp.Or(cmp.Compare(left.Class, right.Class), cmp.Compare(left.Language, right.Language))
	}) {
		regions[key.Region] = append(regions[key.Region], summary.Groups[key])
	}
	return regions
}

// packGroups moves the ticks of each region to its first group, and replaces the counters of each second with their increase.
func (summary *Summary) packGroups() {
	for _, groups := range summary.listGroupsByRegion() {
		for _, sums := range groups[1:] {
			groups[0].EgressTicks, sums.EgressTicks = addSlices(groups[0].EgressTicks, sums.EgressTicks), nil
			groups[0].DeliveredTicks, sums.DeliveredTicks = addSlices(groups[0].DeliveredTicks, sums.DeliveredTicks), nil
		}
		for _, sums := range groups {
			sums.applyDifferences(-1)
		}
	}
}

// unpackGroups divides each tick among the classes as its second is divided. A region's ticks, which the cap is checked on, stay exact.
func (summary *Summary) unpackGroups() {
	for _, groups := range summary.listGroupsByRegion() {
		var region group
		for _, sums := range groups {
			sums.applyDifferences(1)
			region.mergeGroup(sums)
		}
		first := groups[0]
		for _, sums := range groups[1:] {
			sums.EgressTicks = sums.takeShare(&region, egressBytes, region.EgressTicks, first.EgressTicks)
			sums.DeliveredTicks = sums.takeShare(&region, deliveredBytes, region.DeliveredTicks, first.DeliveredTicks)
		}
	}
}

// takeShare returns the group's share of regionTicks, whose seconds are in counter, and subtracts it from remainders.
func (sums *group) takeShare(region *group, counter int, regionTicks, remainders []int64) []int64 {
	shares := make([]int64, len(regionTicks))
	for tick, byteCount := range regionTicks {
		if second := min(tick/int(time.Second/tickDuration), len(sums.Seconds)-1); region.Seconds[second][counter] > 0 {
			shares[tick] = int64(float64(byteCount) * float64(sums.Seconds[second][counter]) / float64(region.Seconds[second][counter]))
			remainders[tick] -= shares[tick]
		}
	}
	return shares
}

func (sums *group) applyDifferences(sign int) {
	visitPairs(sums.Seconds, sign, func(previous, current *counters) {
		for index := range current {
			current[index] += int64(sign) * previous[index]
		}
	})
}

func (summary *Summary) packArrivals() {
	slices.SortFunc(summary.Arrivals, func(left, right audioArrival) int {
		return cmp.Or(cmp.Compare(left.Stream.Speaker, right.Stream.Speaker), cmp.Compare(left.Counter, right.Counter),
			cmp.Compare(left.Group.Region, right.Group.Region), cmp.Compare(left.Group.Class, right.Group.Class), cmp.Compare(left.Time, right.Time))
	})
	for index := range summary.Arrivals {
		summary.Arrivals[index].Time = (summary.Arrivals[index].Time + arrivalTimeUnit - 1) / arrivalTimeUnit
	}
	visitPairs(summary.Arrivals, -1, func(previous, current *audioArrival) { current.Time -= previous.Time })
}

func (summary *Summary) unpackArrivals() {
	visitPairs(summary.Arrivals, 1, func(previous, current *audioArrival) { current.Time += previous.Time })
	for index := range summary.Arrivals {
		summary.Arrivals[index].Time *= arrivalTimeUnit
	}
}
