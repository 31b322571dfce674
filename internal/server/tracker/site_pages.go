package tracker

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
)

// provenChannelAge is the age at which a data channel would have been reported if its dial had failed.
const provenChannelAge = 4 * time.Second

// pagePairing is what dials have shown of the links between the pages of a subnet. Browsers hide their LAN addresses behind
// mDNS names. Where the network filters those, a page still reaches an agent, whose address is not hidden.
type pagePairing uint8

const (
	untestedPairing pagePairing = iota
	workingPairing
	failedPairing
)

// canPairWith reports whether the member may be linked to other, which is of its subnet.
func (member *Member) canPairWith(other *Member) bool {
	return !member.profile.IsPage || !other.profile.IsPage || member.subnet.pagePairing != failedPairing
}

// isPagePair reports whether a page supplies another one of its site at the node.
func (own *node) isPagePair() bool {
	return own.member.profile.IsPage && own.parent != nil && !own.isEntry() && own.parent.member.profile.IsPage
}

// confirmPagePairing records a link between two pages that has outlasted its dial. Where there has been no agent, any round trip that
// the member has measured in this cell shows such a link.
func (sites *siteRegistry) confirmPagePairing(member *Member) {
	base := &member.nodes[stripe.Base]
	hasOnlyMetPages := !member.subnet.hasHadAgent && !member.hasPlayedBeforeJoin
	if base.isPagePair() && member.pathKind != unmeasuredPath && (hasOnlyMetPages || sites.topology.now.Sub(base.attachTime) >= provenChannelAge) {
		member.subnet.pagePairing = workingPairing
	}
}

// noteFailedPagePair reports whether the failed dial from member to supplier, of one site, is explained by filtered mDNS, and
// the site's agents take over.
func (sites *siteRegistry) noteFailedPagePair(member, supplier *Member) bool {
	own := member.subnet
	if !member.profile.IsPage || !supplier.profile.IsPage || own.pagePairing == workingPairing {
		return false
	}
	if own.pagePairing == untestedPairing {
		own.pagePairing = failedPairing
		own.pairingProbeTimer.restartTimer(sites.topology.now)
		for _, other := range own.members {
			for index := range other.nodes {
				if other.nodes[index].isPagePair() {
					sites.topology.orphanNode(&other.nodes[index])
				}
			}
		}
	}
	return slices.ContainsFunc(member.site.members, (*Member).isSupplyingAgent)
}

func (member *Member) isSupplyingAgent() bool {
	return !member.profile.IsPage && member.isWillingToSupply()
}
