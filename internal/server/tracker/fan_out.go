package tracker

import (
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
)

// The seeds that a tree needs fall with a power of its relays' fan-out, and seeds are what the server must pay for when
// delivery stops. So the fastest uplinks belong to the lowest classes, whichever class booked them first.

// minFanOutGain is the factor by which a relay's fan-out must grow to justify new links for other members.
const minFanOutGain = 2

// getFanOut returns the remote children that rate, in bytes per second of the member's upload, supplies in owner.
func (capacity *uploadCapacity) getFanOut(member *Member, owner *tree, rate int) int {
	return min(rate/owner.cost, capacity.getMaxQuota(member, owner))
}

// getAvailableRate returns the bytes per second that the member would have to spare without the node's quota.
func (own *node) getAvailableRate() int { return own.member.spare + int(own.quota)*own.tree.cost }

// getSpareFanOut returns the fan-out of the relay that own could recruit from spare upload.
func (placement *placement) getSpareFanOut(own *node) int {
	member := placement.pickSpareMember(own)
	if member == nil {
		return 0
	}
	return placement.capacity.getFanOut(member, own.tree, member.spare)
}

// reclaimUpload frees the upload of a relay in a higher class if that gives own a much larger relay than spare upload does.
// Of those it takes the one with the fewest descendants for its quota.
func (placement *placement) reclaimUpload(own *node) {
	owner, trees := own.tree, placement.topology.trees
	if !placement.server.canPreempt || placement.server.isRetrying || owner.index == stripe.SecondBase {
		return
	}
	spareFanOut := placement.getSpareFanOut(own)
	minFanOut := minFanOutGain * max(spareFanOut, 1)
	if minFanOut > placement.topology.settings.MaxFanOut || owner.class > stripe.PictureLevel && spareFanOut >= EarningWeight {
		return
	}
	for index := len(trees) - 1; trees[index].class > owner.class; index-- {
		var best *node
		for candidate := range placement.topology.sampleNodes(trees[index].sets[relaySet]) {
			relay := &candidate.member.nodes[owner.index]
			if relay.quota == 0 && placement.capacity.getFanOut(relay.member, owner, candidate.getAvailableRate()) >= minFanOut &&
				(best == nil || int32(candidate.quota)*best.weight > int32(best.quota)*candidate.weight) && placement.canSupply(relay, own) {
				best = candidate
			}
		}
		if best != nil {
			rate := best.getAvailableRate()
			placement.capacity.setQuota(best, min((rate-placement.capacity.getFanOut(best.member, owner, rate)*owner.cost)/best.tree.cost, int(best.quota)))
			return
		}
	}
}

// isReplaceableSeed reports whether own is one of several seeds, and one much larger relay could supply its whole subtree.
func (placement *placement) isReplaceableSeed(own *node) bool {
	if !own.isOnServer() || own.member.HasSiteNeighbor() || len(own.tree.sets[seedSet]) == 1 || placement.growth.joinBytes <= 0 {
		return false
	}
	fanOut := max(placement.capacity.getFanOut(own.member, own.tree, own.getAvailableRate()), int(own.quota))
	return placement.getSpareFanOut(own) >= max(minFanOutGain*fanOut, int(own.weight))
}

// findLowestDelay returns the member with the least access delay among a sample of those that add as much fan-out to owner as the
// first of pool. At equal fan-out, the delay of a hop decides how many members one seed reaches within the lag target.
func (capacity *uploadCapacity) findLowestDelay(pool *relayPool, owner *tree) *Member {
	getAddedFanOut := func(member *Member) int {
		own := &member.nodes[owner.index]
		return capacity.getFanOut(member, owner, own.getAvailableRate()) - int(own.quota)
	}
	best := pool.getStrongest()
	minFanOut := max(getAddedFanOut(best), 1)
	for _, member := range (*pool)[:min(len(*pool), sampleCount)] {
		if member.accessDelay < best.accessDelay && getAddedFanOut(member) >= minFanOut {
			best = member
		}
	}
	return best
}

// placeUnderLeaf attaches own to the idle member or exporter with the least lag that receives the stripe, and has the upload for one more copy.
// createRelay passes over such members, since moving them toward the server would gain no position.
func (placement *placement) placeUnderLeaf(own *node, limit time.Duration) bool {
	if own.tree.class <= stripe.PictureLevel {
		return false // An uplink for one copy of those has no room for a second speaker or a key frame.
	}
	var best *node
	for _, pool := range placement.capacity.pools {
		for _, member := range pool[:min(len(pool), localSampleCount)] {
			candidate := &member.nodes[own.tree.index]
			if member.spare >= own.tree.cost && (member.spare == member.capacity || member.HasSiteNeighbor()) &&
				candidate.getOutputLag() <= limit && int(candidate.quota) < placement.capacity.getMaxQuota(member, own.tree) &&
				placement.canSupply(candidate, own) {
				best, limit = candidate, candidate.getOutputLag()
			}
		}
	}
	if best != nil {
		placement.capacity.setQuota(best, int(best.quota)+1)
		placement.topology.attachNode(own, best)
	}
	return best != nil
}
