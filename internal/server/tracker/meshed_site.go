package tracker

import "time"

const (
	// A member of a meshed site is booked for selfSupplyCopyCount copies, up to maxSelfSupplyUtilization of its rate, even if
	// the cell has upload to spare. That upload would have to cross the site's link.
	selfSupplyCopyCount      = 1.3
	maxSelfSupplyUtilization = 0.65
	// meshedLagFactor multiplies the lag target within a meshed site, since the alternative is another copy over its link.
	meshedLagFactor = 1.6
)

// getMeshedCapacity returns what the member may upload to its meshed site, in bytes per second.
func (capacity *uploadCapacity) getMeshedCapacity(member *Member) int {
	rate := float64(member.getSiteRate())
	selfSupply := min(selfSupplyCopyCount*float64(capacity.topology.getFullCost()), maxSelfSupplyUtilization*rate)
	return min(int(max(capacity.utilization.current*rate, selfSupply)), member.uploadLimit, maxUploadRate)
}

// getSiteDelay returns the member's part of the delay of a hop within its meshed site.
func (member *Member) getSiteDelay() time.Duration {
	if member.siteRoundTrip == 0 {
		return member.accessDelay
	}
	return member.siteRoundTrip / 4
}

// placeInMeshedSite attaches own to a relay of its site, or recruits one for it. A relay that finds no position there
// brings the site another copy.
func (placement *placement) placeInMeshedSite(own *node, limit time.Duration) bool {
	limit = placement.getMeshedLimit(limit)
	if placement.placeUnderSiteRelay(own, limit) {
		return true
	}
	if own.quota > 0 {
		return false
	}
	relay := placement.createRelay(own, limit, placement.pickSiteMember)
	return relay == own || relay != nil && placement.placeUnderSiteRelay(own, limit)
}

func (placement *placement) getMeshedLimit(limit time.Duration) time.Duration {
	return max(limit, time.Duration(float64(placement.topology.settings.LagTarget)*meshedLagFactor))
}

// improveMeshedEntry moves own under a relay of its site, if that is well within limit.
func (placement *placement) improveMeshedEntry(own *node, limit time.Duration) bool {
	return placement.placeUnderSiteRelay(own, placement.getMeshedLimit(limit)-lagTolerance/2)
}

func (placement *placement) placeUnderSiteRelay(own *node, limit time.Duration) bool {
	search, sets := newParentSearch(own, limit), own.getSets()
	placement.searchSet(&search, sets[vacantSet])
	if own.quota > 0 {
		placement.searchSet(&search, sets[relaySet])
	}
	return placement.finishSearch(&search)
}

// pickSiteMember returns the member of the site of own with the most spare upload, or nil.
func (placement *placement) pickSiteMember(own *node) *Member {
	if pool := own.member.site.pool; len(pool) > 0 && pool[0].spare >= own.tree.cost {
		return pool[0]
	}
	return nil
}
