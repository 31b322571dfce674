package tracker

import (
	"slices"

	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// swarmSeedShare of the members receive everything from the server under the per-chunk scheduler.
	swarmSeedShare = 0.08
	// Each member pulls from swarmSeedNeighborCount seeds and swarmNeighborCount others.
	swarmSeedNeighborCount = 3
	swarmNeighborCount     = 6
)

// swarm chooses the seeds and neighbors of the per-chunk scheduler.
type swarm struct {
	topology  *topology
	announcer *announcer
	capacity  *uploadCapacity
	levels    *levels

	swarmSeeds []*Member
}

func newSwarm(topology *topology, announcer *announcer, capacity *uploadCapacity, levels *levels) *swarm {
	return &swarm{topology: topology, announcer: announcer, capacity: capacity, levels: levels}
}

// visitSwarmMember maintains a member under the per-chunk scheduler, which has seeds and random
// neighbors instead of trees.
func (swarm *swarm) visitSwarmMember(member *Member) {
	if member.isSwarmSeed || member.profile.Reachability == wire.Blocked {
		return
	}
	swarm.swarmSeeds = slices.DeleteFunc(swarm.swarmSeeds, func(seed *Member) bool { return seed.isRemoved })
	isStrong := member.uplinkRate > 0 && int64(member.getCountedUplink())*int64(len(swarm.topology.members)) >= swarm.capacity.totalUplink*3/4
	if !isStrong || !swarm.needsSwarmSeed(member) {
		swarm.refillNeighbors(member)
		return
	}
	member.isSwarmSeed, swarm.swarmSeeds = true, append(swarm.swarmSeeds, member)
	for index := range member.nodes {
		swarm.topology.detachNode(&member.nodes[index])
	}
	swarm.levels.setLevel(member, member.maxLevel)
}

// needsSwarmSeed reports whether too few of the members that can reach member are seeds.
func (swarm *swarm) needsSwarmSeed(member *Member) bool {
	seedCount, audienceCount := 0, len(swarm.topology.members)
	if member.HasSiteNeighbor() {
		audienceCount = len(member.site.members)
	} else if member.capacity == 0 {
		return false
	}
	for _, seed := range swarm.swarmSeeds {
		if member.sharesSite(seed) || !member.HasSiteNeighbor() && !seed.HasSiteNeighbor() {
			seedCount++
		}
	}
	return float64(seedCount) < swarmSeedShare*float64(audienceCount)
}

// refillNeighbors replaces the neighbors that have left. A member pulls from a few seeds, and from
// random members of its site and of the cell.
func (swarm *swarm) refillNeighbors(member *Member) {
	member.neighbors = slices.DeleteFunc(member.neighbors, func(neighbor *Member) bool { return neighbor.isRemoved })
	seedCount := 0
	for _, neighbor := range member.neighbors {
		if neighbor.isSwarmSeed {
			seedCount++
		}
	}
	for attempt := range 6 * swarmNeighborCount {
		pool := swarm.topology.members
		switch {
		case attempt < 3*swarmNeighborCount && seedCount < swarmSeedNeighborCount && len(swarm.swarmSeeds) > 0:
			pool = swarm.swarmSeeds
		case len(member.neighbors)-seedCount >= swarmNeighborCount:
			return
		case attempt%2 == 0 && member.site != nil:
			pool = member.site.members
		}
		candidate := pool[swarm.topology.random.IntN(len(pool))]
		if candidate != member && (member.sharesSite(candidate) || member.canReach(candidate)) && candidate.isAvailable(swarm.topology.now) && !slices.Contains(member.neighbors, candidate) {
			if member.neighbors = append(member.neighbors, candidate); candidate.isSwarmSeed {
				seedCount++
			}
			swarm.announcer.introduceMembers(member, candidate, 0, 0)
		}
	}
}
