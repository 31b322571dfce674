package tracker

import (
	"net/netip"
	"slices"
)

// The prefix lengths of an addressBlock. They are those of most LANs.
const ipv4BlockBits, ipv6BlockBits = 24, 64

// addressBlock is the pages with adjacent public addresses. An office with IPv6, without a NAT or with a pool of addresses has such
// pages, but so has a provider of homes. A page does not know its prefix, so only a dial without public addresses tells them apart.
type addressBlock struct {
	prefix netip.Prefix
	pages  []*Member
	// lanPages are those of pages that have reached each other with such a dial. Their Profile.Site is the prefix.
	lanPages []*Member
	// probeTimer paces those dials while lanPages is empty.
	probeTimer probeTimer
}

// joinBlock adds the member to its block if it is a page whose site is only its public address.
func (sites *siteRegistry) joinBlock(member *Member) {
	address, bitCount := member.profile.PublicAddress.Addr(), ipv6BlockBits
	if !member.profile.IsPage || member.profile.Site != address.String() {
		return
	}
	if address.Is4() {
		bitCount = ipv4BlockBits
	}
	prefix := netip.PrefixFrom(address, bitCount).Masked()
	if sites.blocks[prefix] == nil {
		sites.blocks[prefix] = &addressBlock{prefix: prefix}
	}
	member.block = sites.blocks[prefix]
	member.block.pages = append(member.block.pages, member)
}

func (sites *siteRegistry) leaveBlock(member *Member) {
	block, isMember := member.block, func(other *Member) bool { return other == member }
	if block == nil {
		return
	}
	block.pages, block.lanPages = slices.DeleteFunc(block.pages, isMember), slices.DeleteFunc(block.lanPages, isMember)
	if len(block.pages) == 0 {
		delete(sites.blocks, block.prefix)
	}
}

// isBlockNeighbor reports whether other is in the member's block, and in another subnet.
func (member *Member) isBlockNeighbor(other *Member) bool {
	return member.block != nil && member.block == other.block && member.subnet != nil && other.subnet != nil && member.subnet != other.subnet
}

// takeBlockProbeTarget returns the page that member should dial by its host candidates alone, or nil.
func (prober *reachabilityProber) takeBlockProbeTarget(member *Member) *Member {
	block := member.block
	if block == nil || member.subnet == nil || member.isOnBlockLAN || len(block.pages) < minOfficeSize {
		return nil
	}
	timer, candidates := &block.probeTimer, block.pages
	if len(block.lanPages) > 0 {
		timer, candidates = &member.subnet.blockProbeTimer, block.lanPages
	}
	if prober.topology.now < timer.next {
		return nil
	}
	target := prober.sites.sampleMember(candidates, func(other *Member) bool {
		return member.isBlockNeighbor(other) && !member.hasSupplier(other) && prober.canBeProbed(other)
	})
	if target != nil {
		timer.restartTimer(prober.topology.now)
	}
	return target
}

// moveToBlockLAN moves the pages of the member's subnet to that of their block.
func (sites *siteRegistry) moveToBlockLAN(member *Member) {
	for _, page := range slices.Clone(member.subnet.members) {
		if page.block == nil || page.isOnBlockLAN {
			continue
		}
		sites.releaseSiteLinks(page)
		sites.leaveSubnet(page)
		page.isOnBlockLAN, page.profile.Site, page.block.lanPages = true, page.block.prefix.String(), append(page.block.lanPages, page)
		for index := range page.nodes {
			if own := &page.nodes[index]; own.getSupplierID().IsAttendee() {
				sites.topology.orphanNode(own)
			}
		}
		sites.joinSubnet(page)
		sites.capacity.updateCapacity(page)
	}
}
