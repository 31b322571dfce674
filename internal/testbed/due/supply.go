package due

import (
	"slices"

	"example.com/meshrelay/internal/testbed/scenario"
)

const (
	demandPerPayload = 1.25
	usableUplink     = 0.6
	serverShare      = 0.2
	// FloorRate is what a region's servers may always send, in bit/s.
	FloorRate = 16_000_000
	// FloorRatePerAttendee is what each attendee adds to FloorRate, in bit/s.
	FloorRatePerAttendee = 2_000
	natCount             = int(scenario.NATUDPBlocked) + 1
)

// reachableUploads lists, for each NAT, the NATs whose upload reaches it, from the one that reaches fewest.
var reachableUploads = [natCount][]scenario.NAT{
	scenario.NATNone:      {scenario.NATSymmetric, scenario.NATCone, scenario.NATNone},
	scenario.NATCone:      {scenario.NATCone, scenario.NATNone},
	scenario.NATSymmetric: {scenario.NATNone},
}

// classDemand is one class of a region.
type classDemand struct {
	attendeeCount int
	// fitCounts has the attendees whose downlinks fit each level, and copyCounts the copies that they need from outside
	// their sites.
	fitCounts  [LevelCount]int
	copyCounts [LevelCount]float64
}

// regionSupply sums a region's links.
type regionSupply struct {
	model   *Model
	classes []classDemand
	// uploads has the usable upload to other networks in bit/s, by NAT.
	uploads [natCount]float64
}

func newRegionSupply(model *Model) regionSupply {
	return regionSupply{model: model, classes: make([]classDemand, len(model.plan.Scenario.AccessClasses))}
}

func (region *regionSupply) getDemand(level int) float64 {
	return demandPerPayload * region.model.payloadRates[level]
}

func (region *regionSupply) addHome(class int, home host) {
	demand := &region.classes[class]
	demand.attendeeCount++
	region.uploads[region.model.plan.Scenario.AccessClasses[class].NAT] += usableUplink * home.uplink
	for level := 0; level < LevelCount && region.getDemand(level) <= home.downlink; level++ {
		demand.fitCounts[level]++
		demand.copyCounts[level]++
	}
}

// addSite lets a site's attendees supply each other, and offers what they have left to other networks.
func (region *regionSupply) addSite(class int, members []host) {
	demand, access := &region.classes[class], &region.model.plan.Scenario.AccessClasses[class]
	demand.attendeeCount += len(members)
	var upload, localLoad float64
	for _, member := range members {
		upload += usableUplink * member.uplink
	}
	for level := range LevelCount {
		rate, fitCount := region.getDemand(level), 0
		for _, member := range members {
			if rate <= member.downlink {
				fitCount++
			}
		}
		copyCount := max(float64(fitCount)-upload/rate, 1)
		if fitCount == 0 || copyCount*rate > float64(access.Site.Downlink) {
			break
		}
		demand.fitCounts[level] += fitCount
		demand.copyCounts[level] += copyCount
		localLoad = (float64(fitCount) - copyCount) * rate
	}
	region.uploads[access.NAT] += min(upload-localLoad, usableUplink*float64(access.Site.Uplink))
}

// listTiers returns the sets of classes that rise together, in the order in which they are supplied. Homes that the same
// upload reaches compete for it, so none of them is due a level that not all can have.
func (region *regionSupply) listTiers() [][]int {
	var meshHomes, symmetricHomes, blockedHomes []int
	var sites [][]int
	for index, class := range region.model.plan.Scenario.AccessClasses {
		switch {
		case class.Site.Size > 0:
			sites = append(sites, []int{index})
		case class.NAT == scenario.NATSymmetric:
			symmetricHomes = append(symmetricHomes, index)
		case class.NAT == scenario.NATUDPBlocked:
			blockedHomes = append(blockedHomes, index)
		default:
			meshHomes = append(meshHomes, index)
		}
	}
	return slices.Concat(sites, [][]int{meshHomes, symmetricHomes, blockedHomes})
}

// computeQualities lowers the levels from the highest, until the servers' part follows from what is due.
func (region *regionSupply) computeQualities() []ClassQuality {
	levelCounts, tiers := slices.Repeat([]int{LevelCount}, len(region.classes)), region.listTiers()
	for region.lowerUnsuppliedTiers(tiers, levelCounts) {
		continue
	}
	qualities := make([]ClassQuality, len(region.classes))
	for index, class := range region.classes {
		qualities[index].AttendeeCount = class.attendeeCount
		copy(qualities[index].DueCounts[:], class.fitCounts[:levelCounts[index]])
	}
	return qualities
}

// getServerRate returns what servers may send if each class has its number of levels.
func (region *regionSupply) getServerRate(levelCounts []int) float64 {
	var dueRate, floor float64 = 0, FloorRate
	for index, class := range region.classes {
		floor += FloorRatePerAttendee * float64(class.attendeeCount)
		previousRate := 0.0
		for level, rate := range region.model.payloadRates[:levelCounts[index]] {
			dueRate, previousRate = dueRate+float64(class.fitCounts[level])*(rate-previousRate), rate
		}
	}
	return max(floor, serverShare*dueRate)
}

// lowerUnsuppliedTiers supplies one level after the other, and reports whether it has lowered any of levelCounts.
func (region *regionSupply) lowerUnsuppliedTiers(tiers [][]int, levelCounts []int) (hasLowered bool) {
	uploads, serverRate := region.uploads, region.getServerRate(levelCounts)
	for level := range LevelCount {
		for _, tier := range tiers {
			if len(tier) == 0 || level >= levelCounts[tier[0]] {
				continue
			}
			remaining := uploads
			if shortfall := region.supplyTier(tier, level, &remaining); shortfall <= serverRate {
				uploads, serverRate = remaining, serverRate-shortfall
				continue
			}
			for _, class := range tier {
				levelCounts[class], hasLowered = level, true
			}
		}
	}
	return hasLowered
}

// supplyTier takes what raises tier to level from uploads, and returns the part that they lack.
func (region *regionSupply) supplyTier(tier []int, level int, uploads *[natCount]float64) (shortfall float64) {
	var demands [natCount]float64
	for _, class := range tier {
		copyCounts := &region.classes[class].copyCounts
		demand := copyCounts[level] * region.getDemand(level)
		if level > 0 {
			demand -= min(copyCounts[level], copyCounts[level-1]) * region.getDemand(level-1)
		}
		demands[region.model.plan.Scenario.AccessClasses[class].NAT] += demand
	}
	for nat, demand := range demands {
		for _, source := range reachableUploads[nat] {
			supplied := min(demand, uploads[source])
			uploads[source], demand = uploads[source]-supplied, demand-supplied
		}
		shortfall += demand
	}
	return shortfall
}
