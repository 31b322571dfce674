package tracker

import "example.com/meshrelay/internal/protocol/wire"

// A symmetric NAT pairs only with an open member, and a page cannot tell that it is one. So a member behind a symmetric NAT
// that the server feeds probes pages, each of them once. One that it reaches counts as open until such a dial fails.

// needsOpenPage reports whether the member's probe would show that a page is open, and the server would gain from that. Members of
// a site probe for the others too, since those are too few to test the pages of a burst in time.
func (prober *reachabilityProber) needsOpenPage(member *Member) bool {
	isNeeded := member.lacksOpenSupplier() || member.HasSiteNeighbor() && prober.capacity.utilization.lacksOpenMembers
	return member.joinReachability == wire.Symmetric && member.profile.Reachability == wire.Symmetric && isNeeded
}

func (member *Member) lacksOpenSupplier() bool {
	return member.profile.Reachability == wire.Symmetric && (member.serverStripes != 0 || member.isWaiting)
}

// takeUntestedPage returns the page with the fastest uplink among a few that may be open, or nil.
func (prober *reachabilityProber) takeUntestedPage(member *Member) (best *Member) {
	leastCapacity := 1
	if !member.lacksOpenSupplier() {
		leastCapacity = 2 * prober.topology.getFullCost()
	}
	start := prober.topology.random.IntN(len(prober.topology.members))
	for offset := range min(len(prober.topology.members), sampleCount) {
		other := prober.topology.members[(start+offset)%len(prober.topology.members)]
		isCandidate := other.profile.IsPage && !other.isTestedForOpenness && other.profile.Reachability == wire.Cone
		if isCandidate && other.capacity >= leastCapacity && !member.sharesSubnet(other) && prober.canBeProbed(other) &&
			(best == nil || other.uplinkRate > best.uplinkRate) {
			best = other
		}
	}
	if best != nil {
		best.isTestedForOpenness = true
	}
	return best
}

// setPageOpen changes a page from wire.Cone to wire.Open or back, and leaves it its children.
func (prober *reachabilityProber) setPageOpen(page *Member, isOpen bool) {
	previous, next := wire.Open, wire.Cone
	if isOpen {
		previous, next = wire.Cone, wire.Open
	}
	if page.profile.Reachability != previous {
		return
	}
	prober.topology.countLevel(page, -1)
	page.profile.Reachability, page.joinReachability = next, next
	prober.topology.countLevel(page, 1)
	for index := range page.nodes {
		page.nodes[index].updateSets()
	}
	prober.capacity.updateCapacity(page)
}

// learnOpenSuppliers counts the pages as open that supply member through its symmetric NAT. It has brought those links from another cell.
func (prober *reachabilityProber) learnOpenSuppliers(member *Member) {
	for index := 0; index < len(member.nodes) && member.joinReachability == wire.Symmetric; index++ {
		if own := &member.nodes[index]; own.getSupplierID().IsAttendee() && own.parent.member.profile.IsPage && !member.sharesSubnet(own.parent.member) {
			prober.setPageOpen(own.parent.member, true)
		}
	}
}
