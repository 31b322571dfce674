package tracker

import (
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// Upload is scarce if thumbnails for all need more than scarceUploadShare of it. Audio and the picture then book
	// at most scarceUtilization of an uplink, since a relay with a queue costs its whole subtree rescues.
	scarceUploadShare = 0.9
	scarceUtilization = 0.55
)

// supply is the upload of a cell's members and the copies that they need, both indexed by reachability. A site needs one copy.
type supply struct {
	// uplinks is in bytes per second, if the unmeasured ones are like the others.
	uplinks [wire.Blocked]float64
	// copyCounts is also indexed by the highest level that the member accepts.
	copyCounts [wire.Blocked][stripe.LevelCount]int
	isMeasured bool
	// homeCounts and siteCounts have the members without and with a site neighbor. surplusCounts has those of the latter that are
	// left after the first EarningWeight of each site, whose delivery pays for a copy from the server.
	homeCounts, siteCounts, surplusCounts [wire.Blocked + 1]int
}

func measureSupply(members []*Member) (measured supply) {
	var exporterCounts, knownCounts [wire.Blocked]int
	for _, member := range members {
		reachability := member.profile.Reachability
		if member.HasSiteNeighbor() {
			measured.siteCounts[reachability]++
			measured.surplusCounts[reachability] += min(member.siteIndex/EarningWeight, 1)
		} else {
			measured.homeCounts[reachability]++
		}
		if reachability == wire.Blocked {
			continue
		}
		measured.uplinks[reachability] += float64(member.getCountedUplink())
		if member.site == nil || member.siteIndex == 0 {
			measured.copyCounts[reachability][member.maxLevel]++
		}
		if member.canExport() {
			exporterCounts[reachability]++
			knownCounts[reachability] += min(member.uplinkRate, 1)
		}
	}
	for reachability := range measured.uplinks {
		measured.uplinks[reachability] *= float64(exporterCounts[reachability]+1) / float64(knownCounts[reachability]+1)
	}
	measured.isMeasured = knownCounts != [wire.Blocked]int{} || exporterCounts == knownCounts && measured.copyCounts != [wire.Blocked][stripe.LevelCount]int{}
	return measured
}

// estimateVideoRate returns the bytes per second of all the video that peers can carry.
func (capacity *uploadCapacity) estimateVideoRate() float64 {
	state, fullCost := &capacity.supply, capacity.topology.getFullCost()
	homeRate := fullCost
	if capacity.uploadLevel < stripe.FullLevel {
		homeRate = capacity.topology.getCost(capacity.topology.layout.GetLevelStripes(stripe.PictureLevel)) / 2 // Weak uplinks need many seeds and repairs.
	}
	getRate := func(reachability wire.Reachability) int {
		return state.homeCounts[reachability]*homeRate + state.siteCounts[reachability]*fullCost
	}
	spareOpenRate := max(int(state.uplinks[wire.Open])-state.homeCounts[wire.Symmetric]*capacity.topology.trees[stripe.Base].cost, 0)
	symmetricRate := min(getRate(wire.Symmetric), spareOpenRate+state.surplusCounts[wire.Symmetric]*fullCost)
	totalRate := getRate(wire.Open) + getRate(wire.Cone) + symmetricRate + state.surplusCounts[wire.Blocked]*fullCost
	return float64(totalRate)
}

// getDemands returns the bytes per second that the members of each reachability need if all have level.
func (capacity *uploadCapacity) getDemands(level stripe.Level) (demands [wire.Blocked]float64) {
	for reachability, counts := range capacity.supply.copyCounts {
		for maxLevel, count := range counts {
			demands[reachability] += float64(count * capacity.topology.getCost(capacity.topology.layout.GetLevelStripes(capacity.topology.layout.LimitLevel(level, stripe.Level(maxLevel)))))
		}
	}
	return demands
}

// needsSymmetricUpload reports whether the other uplinks are too weak for all video. Few members can use a relay behind a
// symmetric NAT, so none is recruited otherwise.
func (capacity *uploadCapacity) needsSymmetricUpload() bool {
	demands, uplinks := capacity.getDemands(stripe.FullLevel), &capacity.supply.uplinks
	spareOpenRate := max(scarceUtilization*uplinks[wire.Open]-demands[wire.Symmetric], 0)
	return demands[wire.Open]+demands[wire.Cone] > scarceUtilization*uplinks[wire.Cone]+spareOpenRate
}

// getBalance returns the bytes per second that relays could be asked for if all had level, and the upload that can reach that
// demand. A symmetric NAT exchanges packets only with a public address.
func (capacity *uploadCapacity) getBalance(level stripe.Level) (demand, upload float64) {
	demands, uplinks := capacity.getDemands(level), &capacity.supply.uplinks
	demand = demands[wire.Open] + demands[wire.Cone] + min(demands[wire.Symmetric], maxUtilization*uplinks[wire.Open])
	return demand, uplinks[wire.Open] + uplinks[wire.Cone] + min(uplinks[wire.Symmetric], demands[wire.Open]/maxUtilization)
}

// getNeededUtilization returns the share of the reachable upload that level takes.
func (capacity *uploadCapacity) getNeededUtilization(level stripe.Level) float64 {
	demand, upload := capacity.getBalance(level)
	return demand / (upload + 1)
}

// hasRoomForAll reports whether neither upload nor the server is expected to limit anybody's level.
func (capacity *uploadCapacity) hasRoomForAll() bool {
	return capacity.uploadLevel == stripe.FullLevel && !capacity.utilization.isShort && !capacity.isServerBusy()
}

// updateScarcity compares the cell's measured upload with what thumbnails would need.
func (capacity *uploadCapacity) updateScarcity() {
	capacity.totalUplink, capacity.supply = 0, measureSupply(capacity.topology.members)
	for _, member := range capacity.topology.members {
		capacity.totalUplink += int64(member.getCountedUplink())
	}
	for capacity.uploadLevel = stripe.FullLevel; capacity.uploadLevel > stripe.PictureLevel && capacity.supply.isMeasured; capacity.uploadLevel = min(capacity.uploadLevel-1, stripe.ThumbnailLevel) {
		if demand, upload := capacity.getBalance(capacity.uploadLevel); demand <= scarceUploadShare*upload+busyShare*capacity.budget.getAdmissionAllowance() {
			return
		}
	}
}

// isUploadScarce reports whether the uplinks cannot carry thumbnails to all, or only with repairs that the budget has yet to earn.
func (capacity *uploadCapacity) isUploadScarce() bool {
	level := capacity.uploadLevel
	return level == stripe.PictureLevel || level == stripe.ThumbnailLevel && (capacity.growth.hasBacklog() || capacity.growth.isGrowing())
}

func (capacity *uploadCapacity) isServerBusy() bool {
	return capacity.budget.isHalfBooked() || capacity.utilization.isExhausted
}
