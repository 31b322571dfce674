package tracker

import "example.com/meshrelay/internal/protocol/wire"

const (
	// Only a member with a public address can supply one behind a symmetric NAT. Where those are too few, each is asked for
	// up to maxOpenUploadRate bytes per second, so that together they have openSupplyPercent of that demand and their own.
	maxOpenUploadRate = 20_000_000 / 8
	openSupplyPercent = 115
)

func (capacity *uploadCapacity) updateOpenCeiling() {
	openCount, symmetricCount := 0, 0
	capacity.utilization.isOpenShort, capacity.utilization.lacksOpenMembers = false, false
	for _, member := range capacity.topology.members {
		capacity.utilization.lacksOpenMembers = capacity.utilization.lacksOpenMembers || member.lacksOpenSupplier()
		switch {
		case member.HasSiteNeighbor():
		case member.profile.Reachability == wire.Symmetric:
			symmetricCount++
			capacity.utilization.isOpenShort = capacity.utilization.isOpenShort || member.serverStripes != 0
		case member.profile.Reachability == wire.Open && member.CanSupply():
			openCount++
		}
	}
	demand := (symmetricCount + openCount) * capacity.topology.getFullCost() / 100 * openSupplyPercent
	capacity.utilization.openCeiling = min(demand/max(openCount, 1), maxOpenUploadRate)
}

// isUploadNeeded reports whether another tree may need what the member has left vacant in one.
func (capacity *uploadCapacity) isUploadNeeded(member *Member) bool {
	return capacity.utilization.isShort || capacity.utilization.isOpenShort && member.profile.Reachability == wire.Open
}

// getUploadCeiling returns the most that the member is asked to upload, in bytes per second.
func (capacity *uploadCapacity) getUploadCeiling(member *Member) int {
	if member.profile.Reachability == wire.Open {
		return max(capacity.utilization.openCeiling, maxUploadRate)
	}
	return maxUploadRate
}

// isNeedlessSeed reports whether own is a seed behind a symmetric NAT that the server was once too busy to do without.
func (capacity *uploadCapacity) isNeedlessSeed(own *node) bool {
	return own.isOnServer() && own.member.profile.Reachability == wire.Symmetric && !own.member.HasSiteNeighbor() && !capacity.isServerBusy()
}
