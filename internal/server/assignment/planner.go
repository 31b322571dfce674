package assignment

import (
	"math"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// maxSitePartSize is the most attendees of one site in one group.
	maxSitePartSize     = 1500
	minReportedSiteSize = maxSitePartSize / 8
	// moveInterval separates the moves that only improve the balance, and lets each one finish.
	moveInterval = 2500 * time.Millisecond
)

// planner is the coordinator's part of a Keeper.
type planner struct {
	settings settings.Cells
	// partnerGroupCount is the number of groups that the same attendees have in another region, and partnerAttendeeCount the number
	// who are there. They apply until partnerExpiry.
	partnerGroupCount, partnerAttendeeCount int
	partnerExpiry                           clock.Instant
	// partnerFloorUse is the share of the floor that the servers there need.
	partnerFloorUse float64
	// changeTime is when the table last changed, and smallSince since when the audience has allowed a merge, or 0.
	changeTime, smallSince clock.Instant
	// balancedTable is nil, or the table that improveBalance has left unchanged for balancedServers.
	balancedTable   *Table
	balancedServers []announcement
}

// planTable returns the successor of previous, which may be nil. At least one of servers is available.
func (planner *planner) planTable(now clock.Instant, previous *Table, servers []announcement) *Table {
	plan := placementPlan{Table: &Table{}, servers: servers}
	if previous != nil {
		plan.Table = previous.clone()
	}
	censuses := make([]Census, len(servers))
	for index, server := range servers {
		censuses[index] = server.census
	}
	census := sumCensuses(censuses)
	groupCount := planner.selectGroupCount(now, len(plan.Groups), census.AttendeeCount, servers)
	if now < planner.partnerExpiry && !slices.ContainsFunc(servers, func(server announcement) bool { return server.isStable }) {
		plan.Groups = nil // The groups are still in the other region, and the first table had them all on the first server to start.
	}
	plan.replaceUnavailableCells()
	plan.resizeGroups(groupCount)
	plan.splitLargeSites(census.LargestSites)
	if plan.isEqual(previous) && now.Sub(planner.changeTime) >= moveInterval && !planner.isKnownBalanced(previous, servers) {
		plan.improveBalance()
		if planner.balancedTable = nil; plan.isEqual(previous) {
			planner.balancedTable, planner.balancedServers = previous, slices.Clone(servers)
		}
	}
	return plan.Table
}

// isKnownBalanced spares each tick the search, whose time is in proportion to groups times cells.
func (planner *planner) isKnownBalanced(table *Table, servers []announcement) bool {
	return table == planner.balancedTable && slices.EqualFunc(servers, planner.balancedServers, func(left, right announcement) bool {
		return left.isAvailable == right.isAvailable && left.isStable == right.isStable && left.shardCount == right.shardCount
	})
}

// setPartnerTable provides for the groups of partner's table, so that each arrives whole and keeps its links.
func (planner *planner) setPartnerTable(now clock.Instant, partner announcement) {
	planner.partnerGroupCount, planner.partnerExpiry = len(partner.table.Groups), now.Add(partnerTimeout)
	planner.partnerAttendeeCount, planner.partnerFloorUse = partner.census.AttendeeCount, float64(partner.floorUsePercent)/100
}

// selectGroupCount returns a member of the series 1, the number of servers, and its doublings.
func (planner *planner) selectGroupCount(now clock.Instant, currentCount, attendeeCount int, servers []announcement) int {
	shardCount := 0
	for _, server := range servers {
		shardCount += max(server.shardCount, 1)
	}
	minGroupSize, maxGroupSize := planner.settings.MinGroupSize, planner.settings.MaxGroupSize
	getCount := func(attendeeCount int) int {
		count, nextCount, threshold := 1, max(len(servers), 2), min(minGroupSize*len(servers), maxGroupSize)
		if len(servers) == 1 {
			threshold = maxGroupSize
		}
		for attendeeCount > threshold && nextCount <= min(shardCount, maxGroupCount) {
			count, nextCount, threshold = nextCount, 2*nextCount, nextCount*maxGroupSize
		}
		if now < planner.partnerExpiry {
			return max(count, planner.partnerGroupCount)
		}
		return count
	}
	mergedCount := getCount(2 * attendeeCount)
	switch {
	case mergedCount >= currentCount:
		planner.smallSince = 0
	case planner.smallSince == 0 || planner.smallSince < planner.changeTime:
		planner.smallSince = now
	case now.Sub(planner.smallSince) >= planner.settings.MergeDelay:
		return mergedCount
	}
	return max(currentCount, getCount(attendeeCount))
}

// placementPlan is a table while the coordinator changes it.
type placementPlan struct {
	*Table
	servers []announcement
}

func (plan placementPlan) isUsable(cell wire.CellID) bool {
	server := &plan.servers[cell.Server]
	return server.isAvailable && int(cell.Shard) < server.shardCount
}

// replaceUnavailableCells moves a failed cell's group to its backup, where its attendees go by themselves.
func (plan placementPlan) replaceUnavailableCells() {
	for index := range plan.Groups {
		switch group := &plan.Groups[index]; {
		case plan.isUsable(group.Primary):
		case plan.isUsable(group.Backup):
			group.Primary = group.Backup
		default:
			group.Primary, _ = plan.findBestCell(index, false)
		}
	}
	for index := range plan.Groups {
		if group := &plan.Groups[index]; !plan.isUsable(group.Backup) || group.Backup.Server == group.Primary.Server {
			group.Backup, _ = plan.findBestCell(index, true)
		}
	}
}

func (plan placementPlan) resizeGroups(groupCount int) {
	firstAdded := len(plan.Groups)
	plan.Groups = plan.Groups[:min(firstAdded, groupCount)]
	for len(plan.Groups) < groupCount {
		primary, _ := plan.findBestCell(len(plan.Groups), false)
		plan.Groups = append(plan.Groups, Placement{Primary: primary, Backup: primary})
	}
	for index := firstAdded; index < groupCount; index++ {
		plan.Groups[index].Backup, _ = plan.findBestCell(index, true)
	}
}

// splitLargeSites only adds parts, to which later arrivals go. It moves nobody.
func (plan placementPlan) splitLargeSites(sizes []SiteSize) {
	if len(plan.Groups) == 1 {
		plan.SplitSites = nil
		return
	}
	for _, size := range sizes {
		partCount := min((size.AttendeeCount-1)/maxSitePartSize+1, len(plan.Groups))
		if partCount <= plan.getPartCount(size.Site) {
			continue
		}
		plan.SplitSites = slices.DeleteFunc(plan.SplitSites, func(split SplitSite) bool { return split.Site == size.Site })
		if len(plan.SplitSites) < maxSplitSiteCount {
			plan.SplitSites = append(plan.SplitSites, SplitSite{Site: size.Site, PartCount: uint8(partCount)})
		}
	}
}

// improveBalance moves the one group that gains most, or else every backup that has a better cell. A group's next primary on another
// server is first its backup for one call. The group's handshakes saturate that cell, and members who joined it meanwhile would
// return to the previous one.
func (plan placementPlan) improveBalance() {
	group, target := plan.findBestMove()
	switch {
	case group == nil:
		plan.improveBackups()
	case group.Primary.Server == target.Server:
		group.Primary = target
	case group.Backup != target:
		group.Backup = target
	default:
		group.Primary, group.Backup = target, group.Primary // The attendees keep their sessions to the previous primary.
		if next, target := plan.findBestMove(); next != nil && next.Primary.Server != target.Server {
			next.Backup = target
		}
	}
}

// findBestMove returns the group that gains most from another primary, and that cell. Of equal groups it prefers one that has it as
// the backup. The group is nil if none gains.
func (plan placementPlan) findBestMove() (moved *Placement, target wire.CellID) {
	largestGain := 0
	for index := range plan.Groups {
		group := &plan.Groups[index]
		best, cost := plan.findBestCell(index, false)
		gain := plan.getLoad(index, false, group.Primary) - cost
		if gain > largestGain || gain > 0 && gain == largestGain && group.Backup == best && moved.Backup != target {
			moved, target, largestGain = group, best, gain
		}
	}
	return moved, target
}

func (plan placementPlan) improveBackups() {
	for index := range plan.Groups {
		if best, cost := plan.findBestCell(index, true); cost < plan.getLoad(index, true, plan.Groups[index].Backup) {
			plan.Groups[index].Backup = best
		}
	}
}

// A group that shares a core outweighs all that share a server, and an unstable server outweighs both.
const (
	sharedCellLoad = 2 * maxGroupCount
	unstableLoad   = 2 * maxGroupCount * sharedCellLoad
)

// findBestCell returns the best primary or backup for the group at index, and its cost. With no other server
// available, the backup is the primary. Of equal servers it takes the next in turn, so that backups spread.
func (plan placementPlan) findBestCell(index int, isBackup bool) (best wire.CellID, bestCost int) {
	firstServer, serverCount := 0, len(plan.servers)
	if isBackup {
		best, firstServer, serverCount = plan.Groups[index].Primary, int(plan.Groups[index].Primary.Server)+1, serverCount-1
	}
	bestCost = 2 * unstableLoad
	var loads regionLoads
	plan.countGroups(&loads, index, isBackup)
	for offset := range serverCount {
		serverIndex := (firstServer + offset) % len(plan.servers)
		server := &plan.servers[serverIndex]
		for shard := 0; server.isAvailable && shard < server.shardCount; shard++ {
			cell := wire.CellID{Server: uint8(serverIndex), Shard: uint8(shard)}
			cost := loads.getLoad(cell)
			if !server.isStable {
				cost += unstableLoad
			}
			if cost < bestCost {
				best, bestCost = cell, cost
			}
		}
	}
	return best, bestCost
}

// regionLoads counts the groups on each server, and on each of its cells.
type regionLoads [deployment.MaxServersPerRegion]struct {
	groupCount      uint8
	cellGroupCounts [math.MaxUint8 + 1]uint8
}

// getLoad weighs the groups on cell and its server.
func (loads *regionLoads) getLoad(cell wire.CellID) int {
	return int(loads[cell.Server].groupCount) + sharedCellLoad*int(loads[cell.Server].cellGroupCounts[cell.Shard])
}

// countGroups adds all groups but the one at index to loads. For a backup, it does so after the failure of that group's primary.
func (plan placementPlan) countGroups(loads *regionLoads, index int, isBackup bool) {
	for otherIndex, other := range plan.Groups {
		occupied := other.Primary
		if isBackup && occupied.Server == plan.Groups[index].Primary.Server {
			occupied = other.Backup
		}
		if otherIndex != index {
			loads[occupied.Server].groupCount++
			loads[occupied.Server].cellGroupCounts[occupied.Shard]++
		}
	}
}

func (plan placementPlan) getLoad(index int, isBackup bool, cell wire.CellID) int {
	var loads regionLoads
	plan.countGroups(&loads, index, isBackup)
	return loads.getLoad(cell)
}
