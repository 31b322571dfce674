package tracker

import (
	"time"

	"example.com/meshrelay/internal/wire"
)

const (
	// localUtilization is the share of its measured rate that a member uploads within its site. The
	// measurement is of the site's link, so the LAN is at least as fast.
	localUtilization = 0.3
	// unmeasuredLocalRate applies until a member has measured its uplink, in bytes per second.
	unmeasuredLocalRate = 2_400_000 / 8
	maxLocalFanOut      = 15
	// localSampleCount bounds the members of a site that a placement examines.
	localSampleCount = 256
)

// site is the members that share a LAN and its link to the internet.
type site struct {
	members []*Member
}

func (tracker *Tracker) joinSite(member *Member) {
	if member.profile.Site == "" || member.profile.Reachability == wire.Blocked || !member.profile.LocalAddress.IsValid() {
		return
	}
	own := tracker.sites[member.profile.Site]
	if own == nil {
		own = &site{}
		tracker.sites[member.profile.Site] = own
	}
	member.site, member.siteIndex, own.members = own, len(own.members), append(own.members, member)
}

// leaveSite requires that the member has no local links.
func (tracker *Tracker) leaveSite(member *Member) {
	own := member.site
	if own == nil {
		return
	}
	last := own.members[len(own.members)-1]
	own.members[member.siteIndex], last.siteIndex = last, member.siteIndex
	own.members[len(own.members)-1] = nil
	own.members, member.site = own.members[:len(own.members)-1], nil
	if len(own.members) == 0 {
		delete(tracker.sites, member.profile.Site)
	}
}

// findLocalParent returns the node in the site of own with the least lag and room for a child, or nil.
func (tracker *Tracker) findLocalParent(own *node) *node {
	if own.member.site == nil || tracker.settings.MaxFanOut == 0 {
		return nil
	}
	var best *node
	members, bestCost, start := own.member.site.members, detachedLag, 0
	if len(members) > localSampleCount {
		start = tracker.random.IntN(len(members))
	}
	burstUtilization, fullCost := tracker.getBurstUtilization(), tracker.getFullCost()
	for offset := range min(len(members), localSampleCount) {
		member := members[(start+offset)%len(members)]
		candidate := &member.nodes[own.tree.index]
		if candidate.lag >= bestCost || len(candidate.children)-int(candidate.remoteCount) >= maxLocalFanOut || candidate == own.parent {
			continue
		}
		load := float64(tracker.getLocalRate(member)+own.tree.cost) / float64(member.getLocalCapacity(burstUtilization, fullCost)+1)
		cost := candidate.lag + time.Duration(load*float64(localHopLag))
		if load <= 1 && cost < bestCost && member.isAvailable(tracker.now) && !own.member.reputation.isAvoiding(tracker.now, member.id) && !candidate.isInSubtree(own) {
			best, bestCost = candidate, cost
		}
	}
	return best
}

// getLocalRate returns what the member uploads within its site, in bytes per second.
func (tracker *Tracker) getLocalRate(member *Member) int {
	rate := 0
	for index := range member.nodes {
		own := &member.nodes[index]
		rate += (len(own.children) - int(own.remoteCount)) * tracker.trees[index].cost
	}
	return rate
}

// getLocalCapacity is lower for large frames, as long as a site can still supply itself.
func (member *Member) getLocalCapacity(burstUtilization float64, fullCost int) int {
	if member.uplinkRate == 0 {
		return min(unmeasuredLocalRate, member.uploadLimit)
	}
	burstCapacity := max(int(burstUtilization*float64(member.uplinkRate)), 2*fullCost)
	return min(int(localUtilization*float64(member.uplinkRate)), burstCapacity, maxUploadRate, member.uploadLimit)
}
