package tracker

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

// An idle link outside the member's site leads to an uplink for minIdleCopyCount copies of the audio.
const minIdleCopyCount = 8

// idleLinks holds the members from which a member with few suppliers can lease its audio.
type idleLinks struct {
	peers [wire.MaxIdleLinkCount]wire.PeerID
	// admissionTime is that of the member when peers were assigned. A wait closes all links.
	admissionTime clock.Instant
}

// countSuppliers returns the number of members that supply the member.
func (member *Member) countSuppliers() (count int) {
	for index := range member.nodes {
		id := member.nodes[index].getSupplierID()
		if id.IsAttendee() && !slices.ContainsFunc(member.nodes[:index], func(earlier node) bool { return earlier.getSupplierID() == id }) {
			count++
		}
	}
	return count
}

// assignIdleLinks gives the member wire.MaxIdleLinkCount neighbors beside its supplier of audio, if the budget has room for the signals.
func (announcer *announcer) assignIdleLinks(member *Member) {
	topology, links := announcer.topology, &member.idleLinks
	if !member.nodes[stripe.Base].getSupplierID().IsAttendee() || announcer.growth.hasBacklog() || member.IsSiteCongested(topology.now) {
		return
	}
	if links.admissionTime != member.admissionTime {
		*links = idleLinks{admissionTime: member.admissionTime}
	}
	for index := range len(links.peers) + 1 - member.countSuppliers() {
		if previous := topology.memberByID[links.peers[index]]; announcer.growth.joinBytes <= 0 || previous != nil && previous.isIndependentOf(member) {
			continue
		}
		peer := topology.selectIdlePeer(member)
		if peer == nil {
			return
		}
		links.peers[index] = peer.id
		directive := peer.newDirective(wire.IdleLinkAction, 0, member)
		directive.Level = stripe.Level(index)
		announcer.introduceMembers(member, peer, directive)
	}
}

// isIndependentOf reports whether the member receives audio by a path without the supplier of consumer.
func (member *Member) isIndependentOf(consumer *Member) bool {
	return !member.isWaiting && member.CanSupply() && !member.nodes[stripe.Base].isInSubtree(consumer.nodes[stripe.Base].parent)
}

// getLeaseCost returns the member's lag as a source of leases. Within a LAN those include video, which shares the uplink with each child.
func (member *Member) getLeaseCost() time.Duration {
	base := &member.nodes[stripe.Base]
	return base.lag + member.accessDelay + time.Duration(len(base.children)-int(base.remoteCount))*localHopLag
}

// selectIdlePeer prefers the member's LAN. The children of a site's only entry find no independent member there.
func (topology *topology) selectIdlePeer(member *Member) (best *Member) {
	bestLag := detachedLag
	searchMembers := func(members []*Member, isReachable func(*Member) bool) {
		// A small sample spreads the links over the members.
		for attempt, foundCount := 0, 0; attempt < sampleCount && foundCount < siteSampleCount; attempt++ {
			candidate := members[topology.random.IntN(len(members))]
			if !isReachable(candidate) || !candidate.isAvailable(topology.now) || !candidate.isIndependentOf(member) ||
				slices.Contains(member.idleLinks.peers[:], candidate.id) || member.hasSupplier(candidate) {
				continue
			}
			if foundCount++; candidate.getLeaseCost() < bestLag {
				best, bestLag = candidate, candidate.getLeaseCost()
			}
		}
	}
	if member.hasLANNeighbor() {
		searchMembers(member.site.members, member.canPairWith)
	}
	if best == nil {
		minRate := minIdleCopyCount * topology.trees[stripe.Base].cost
		searchMembers(topology.members, func(candidate *Member) bool {
			return !candidate.HasSiteNeighbor() && candidate.uplinkRate >= minRate && member.canReach(candidate) && member.sharesGroup(candidate) && !member.sharesSubnet(candidate)
		})
	}
	return best
}
