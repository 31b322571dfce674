package tracker

import (
	"slices"

	"example.com/meshrelay/internal/stripe"
	"example.com/meshrelay/internal/wire"
)

const (
	// swarmSeedShare of the members receive everything from the server under the per-chunk scheduler.
	swarmSeedShare = 0.1
	// swarmNeighborCount is the number of members that each one pulls from.
	swarmNeighborCount = 8
)

// joinSwarm prepares a member for the per-chunk scheduler, which has random neighbors and no trees.
func (tracker *Tracker) joinSwarm(member *Member) {
	if member.profile.Reachability == wire.Blocked {
		return
	}
	base := &tracker.trees[stripe.Base]
	seedCount := len(base.root.children) - tracker.countBlockedMembers()
	member.isSwarmSeed = member.CanSupply() && member.profile.Reachability <= wire.Cone && float64(seedCount) < swarmSeedShare*float64(len(tracker.members))
	tracker.refillNeighbors(member)
}

func (tracker *Tracker) countBlockedMembers() int {
	count := 0
	for _, levelCount := range tracker.levelCounts[wire.Blocked] {
		count += levelCount
	}
	return count
}

func (tracker *Tracker) placeInSwarm(own *node) bool {
	if !own.member.isSwarmSeed || !tracker.placeOnServer(own, true) {
		tracker.attachNode(own, &own.tree.swarm)
	}
	return true
}

// refillNeighbors replaces the neighbors that have left. It draws from the member's site, from the
// seeds and from all members in turn.
func (tracker *Tracker) refillNeighbors(member *Member) {
	if member.isSwarmSeed || member.profile.Reachability == wire.Blocked {
		return
	}
	member.neighbors = slices.DeleteFunc(member.neighbors, func(neighbor *Member) bool { return neighbor.isRemoved })
	seeds := tracker.trees[stripe.Base].root.children
	for attempt := 0; attempt < 4*swarmNeighborCount && len(member.neighbors) < swarmNeighborCount; attempt++ {
		candidate := tracker.members[tracker.random.IntN(len(tracker.members))]
		if attempt%3 == 0 && member.site != nil {
			candidate = member.site.members[tracker.random.IntN(len(member.site.members))]
		} else if attempt%3 == 1 && len(seeds) > 0 {
			candidate = seeds[tracker.random.IntN(len(seeds))].member
		}
		if candidate != member && (member.sharesSite(candidate) || member.canReach(candidate)) && candidate.isAvailable(tracker.now) && !slices.Contains(member.neighbors, candidate) {
			member.neighbors = append(member.neighbors, candidate)
			tracker.introduceMembers(member, candidate, 0, 0)
		}
	}
}
