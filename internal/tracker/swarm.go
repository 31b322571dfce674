package tracker

import (
	"slices"

	"example.com/meshrelay/internal/stripe"
	"example.com/meshrelay/internal/wire"
)

const (
	// swarmSeedShare of the members receive everything from the server under the per-chunk scheduler.
	swarmSeedShare = 0.1
	// swarmSeedLoad is the share of the allowance up to which seeds are added. Rescues need the rest.
	swarmSeedLoad = 0.7
	// Each member pulls from swarmSeedNeighborCount seeds and swarmNeighborCount others.
	swarmSeedNeighborCount = 2
	swarmNeighborCount     = 6
)

// visitSwarmMember maintains a member under the per-chunk scheduler, which has seeds and random
// neighbors instead of trees.
func (tracker *Tracker) visitSwarmMember(member *Member) {
	if member.isSwarmSeed || member.profile.Reachability == wire.Blocked {
		return
	}
	tracker.swarmSeeds = slices.DeleteFunc(tracker.swarmSeeds, func(seed *Member) bool { return seed.isRemoved })
	fullCost := tracker.GetCost(tracker.layout.GetLevelStripes(stripe.FullLevel) | stripe.GetMask(stripe.Fallback))
	isStrong := member.capacity > 0 && int64(member.getCountedUplink())*int64(len(tracker.members)) >= tracker.totalUplink
	hasRoom := tracker.GetServerLoad()+float64(fullCost) < swarmSeedLoad*tracker.allowance
	if !isStrong || !hasRoom || float64(len(tracker.swarmSeeds)) >= swarmSeedShare*float64(len(tracker.members)) {
		tracker.refillNeighbors(member)
		return
	}
	member.isSwarmSeed, tracker.swarmSeeds = true, append(tracker.swarmSeeds, member)
	for index := range member.nodes {
		tracker.detachNode(&member.nodes[index])
	}
	tracker.setLevel(member, member.maxLevel)
}

func (tracker *Tracker) placeInSwarm(own *node) bool {
	if !own.member.isSwarmSeed || !tracker.placeOnServer(own, true) {
		tracker.attachNode(own, &own.tree.swarm)
	}
	return true
}

// refillNeighbors replaces the neighbors that have left. A member pulls from a few seeds, and from
// random members of its site and of the cell.
func (tracker *Tracker) refillNeighbors(member *Member) {
	member.neighbors = slices.DeleteFunc(member.neighbors, func(neighbor *Member) bool { return neighbor.isRemoved })
	seedCount := 0
	for _, neighbor := range member.neighbors {
		if neighbor.isSwarmSeed {
			seedCount++
		}
	}
	for attempt := range 4 * swarmNeighborCount {
		pool := tracker.members
		switch {
		case attempt < swarmNeighborCount && seedCount < swarmSeedNeighborCount && len(tracker.swarmSeeds) > 0:
			pool = tracker.swarmSeeds
		case len(member.neighbors)-seedCount >= swarmNeighborCount:
			return
		case attempt%2 == 0 && member.site != nil:
			pool = member.site.members
		}
		candidate := pool[tracker.random.IntN(len(pool))]
		if candidate != member && (member.sharesSite(candidate) || member.canReach(candidate)) && candidate.isAvailable(tracker.now) && !slices.Contains(member.neighbors, candidate) {
			if member.neighbors = append(member.neighbors, candidate); candidate.isSwarmSeed {
				seedCount++
			}
			tracker.introduceMembers(member, candidate, 0, 0)
		}
	}
}
