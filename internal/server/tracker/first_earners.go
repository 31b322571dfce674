package tracker

import (
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/allocator"
)

// firstEarnersDuration spans the links of the first earners, a key frame interval and their reports.
const firstEarnersDuration = 2 * growthDuration

// firstEarners is the largest set of members that one copy of the video supplies. After a deferral of credit only they are promoted,
// since what the audio leaves of the floor would earn nothing if it were divided among small sites.
type firstEarners struct {
	// site is nil if they are the members that any relay can reach.
	site *site
	// end is the time until which they precede the others.
	end clock.Instant
}

// selectMembers returns their delivery in bytes per second. A member of a site plays siteRate, and one that any relay can reach meshRate.
func (earners *firstEarners) selectMembers(members []*Member, siteRate, meshRate int) (rate int) {
	earners.site = nil
	reachableCount := 0
	for _, member := range members {
		if member.HasSiteNeighbor() && len(member.site.members)*siteRate > rate {
			earners.site, rate = member.site, len(member.site.members)*siteRate
		}
		if member.profile.Reachability <= wire.Cone {
			reachableCount++
		}
	}
	if reachableCount*meshRate >= rate {
		earners.site, rate = nil, reachableCount*meshRate
	}
	return rate
}

func (earners *firstEarners) precedesMember(now clock.Instant, member *Member) bool {
	isEarner := member.site == earners.site
	if earners.site == nil {
		isEarner = member.profile.Reachability <= wire.Cone
	}
	return now < earners.end && !isEarner
}

// SelectFirstEarners returns the most bytes per second that one copy of the video can deliver. It takes time in proportion to the members.
func (tracker *Tracker) SelectFirstEarners() float64 {
	topology := tracker.topology
	meshRate := topology.getCost(topology.layout.GetLevelStripes(tracker.capacity.uploadLevel))
	return float64(tracker.growth.earners.selectMembers(topology.members, topology.getFullCost(), meshRate))
}

func (earners *firstEarners) updateEnd(now clock.Instant, capacity *allocator.Capacity) {
	if capacity.NeedsFirstEarners {
		earners.end = now.Add(firstEarnersDuration)
	} else if capacity.HasCredit {
		earners.end = 0
	}
}
