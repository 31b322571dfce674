package tracker

import (
	"cmp"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
)

// provenLinkAge is the age at which a link would have been reported if its dial had failed.
const provenLinkAge = 2 * time.Second

// isolateNewMember takes a member that has never reached its site out of it, with its descendants. If nobody has reached
// anybody, the site ends. Each would otherwise wait for the timeouts of its own dials.
func (sites *siteRegistry) isolateNewMember(first *Member) {
	own, moved := first.site, []*Member{first}
	if own.pathCounts[unmeasuredPath] == len(own.members) {
		sites.splitSite(slices.Clone(own.members))
		return
	}
	for index := 0; index < len(moved); index++ {
		for _, child := range moved[index].nodes[stripe.Base].children {
			if child.member.site == own {
				moved = append(moved, child.member)
			}
		}
	}
	sites.splitSite(moved)
}

// splitSite makes a site of each group of members, all of one site, that working links connect. Probes merge those that
// belong together, so two LANs with one address and one subnet end as two sites. The largest group of a whole site stays.
func (sites *siteRegistry) splitSite(members []*Member) {
	roots, sizes := make([]*Member, len(members)), map[*Member]int{}
	var largest *Member
	for index, member := range members {
		root := &member.nodes[stripe.Base]
		for root.parent != nil && !root.isEntry() && root.member.pathKind != unmeasuredPath && sites.topology.now.Sub(root.attachTime) >= provenLinkAge {
			root = root.parent
		}
		roots[index] = root.member
		sizes[root.member]++
		if sizes[root.member] > sizes[largest] && len(members) == len(member.site.members) {
			largest = root.member
		}
	}
	siteByRoot := map[*Member]*site{}
	for index, member := range members {
		if root := roots[index]; root != largest {
			siteByRoot[root] = cmp.Or(siteByRoot[root], &site{})
			sites.moveToSite(member, siteByRoot[root])
		}
	}
}

// mergeSites moves the members of the smaller site to the other.
func (sites *siteRegistry) mergeSites(small, large *site) {
	if len(small.members) > len(large.members) {
		small, large = large, small
	}
	for _, member := range slices.Clone(small.members) {
		sites.moveToSite(member, large)
		member.forgetFailures()
	}
	large.probeTimer = probeTimer{}
}
