package tracker

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

// officeRelayUtilization is the share of its declared rate that an office relay uploads. The rest drains key frames.
const officeRelayUtilization = 0.6

// dialTimeout is datachannel.DialTimeout.
const dialTimeout = 2500 * time.Millisecond

// relayRestartTimeout spans the interval of an office relay's reports and the restart of its process.
const relayRestartTimeout = 2500 * time.Millisecond

// wasRelayAbsent reports whether the member is an office relay that was not running throughout a dial that has just timed out.
func (member *Member) wasRelayAbsent(now clock.Instant) bool {
	return member.profile.IsOfficeRelay && (now.Sub(member.lastReport) >= reportTimeout || now.Sub(member.resumeTime) < dialTimeout)
}

// applyRelayLevel corrects the maxLevel of a report. An office relay receives video only while it has children for it, and the
// pages that depend on it get no more than it can receive.
func (member *Member) applyRelayLevel(now clock.Instant) {
	if member.profile.IsOfficeRelay {
		member.relayedLevel, member.maxLevel = member.maxLevel, stripe.AudioLevel
	} else if member.hasLANNeighbor() && !member.canPairWith(member) {
		relays := member.site.officeRelays
		if index := slices.IndexFunc(relays, func(relay *Member) bool { return member.canUseRelay(now, relay) }); index >= 0 {
			member.maxLevel = min(member.maxLevel, relays[index].relayedLevel)
		}
	}
}

// canUseRelay is also true after a stall or shedding, since a copy from outside would cross the same link.
func (member *Member) canUseRelay(now clock.Instant, relay *Member) bool {
	return relay.profile.IsOfficeRelay && relay.isAvailable(now) && !slices.ContainsFunc(member.reputation.avoided[:], func(peer avoidedPeer) bool {
		return peer.id == relay.id && now < peer.expiry && (peer.reason == wire.UnreachableFault || peer.reason == wire.CorruptFault)
	})
}

// isRelayedVideo reports whether own is video for a page that reaches no other page, in a site that has had an office relay. All
// of them lose it at once, and their copies or rescues would take the site's link and the budget from the next relay.
func (own *node) isRelayedVideo() bool {
	member := own.member
	return own.tree.index > stripe.SecondBase && member.hasLANNeighbor() && member.site.lastRelayReport != 0 && !member.canPairWith(member)
}

// isAwaitingRelay reports whether own takes no supplier outside its site, because an office relay has yet to get the stripe or to restart.
func (own *node) isAwaitingRelay(now clock.Instant) bool {
	return own.isRelayedVideo() && now.Sub(own.member.site.lastRelayReport) < relayRestartTimeout &&
		!slices.ContainsFunc(own.member.site.officeRelays, func(relay *Member) bool {
			return relay.isAvailable(now) && (relay.nodes[own.tree.index].parent != nil || !own.member.canUseRelay(now, relay))
		})
}

// hasSettledRelay reports whether an office relay has worked for relayRestartTimeout. A stripe that it still lacks has no supplier.
func (own *site) hasSettledRelay(now clock.Instant) bool {
	return slices.ContainsFunc(own.officeRelays, func(relay *Member) bool {
		return relay.isAvailable(now) && now.Sub(relay.joinTime) >= relayRestartTimeout
	})
}

// findRelayedPosition is findLocalPosition after the site's first working office relay has been given the stripe of own.
// Each further one is given it only if there is still no position.
func (placement *placement) findRelayedPosition(own *node) localSearch {
	for _, relay := range own.member.site.officeRelays {
		if own.member.profile.IsOfficeRelay || !own.member.canUseRelay(placement.topology.now, relay) {
			continue
		}
		if source := &relay.nodes[own.tree.index]; source.parent == nil && own.tree.index != stripe.SecondBase {
			if own.isRelayedVideo() {
				placement.mergeAudioCopies(relay)
			}
			placement.placeNode(source)
		}
		if search := placement.findLocalPosition(own); search.best != nil {
			return search
		}
	}
	return placement.findLocalPosition(own)
}

// mergeAudioCopies moves the pages that take their audio from the server under relay. Their copies would leave no budget for its video.
func (placement *placement) mergeAudioCopies(relay *Member) {
	for _, member := range relay.site.members {
		if base := &member.nodes[stripe.Base]; base.isOnServer() && len(base.children) == 0 && member.profile.IsPage {
			search := placement.newLocalSearch(base)
			placement.considerLocalParent(&search, relay)
			placement.takeLocalPosition(&search)
		}
	}
}

// getMaxLocalFanOut returns the most children that the member has in its LAN, for which it can upload copyCount copies.
// An office relay has no more than others where pages reach each other, since its children all dial at once when it is lost.
func (member *Member) getMaxLocalFanOut(copyCount int) int {
	if member.profile.IsOfficeRelay && member.subnet.pagePairing == failedPairing {
		return max(copyCount, minLANCopyCount)
	}
	return min(max(copyCount, minLANCopyCount), maxLocalFanOut)
}

// hasOtherSiteSupplier reports whether the member can pair with an available member of its site other than supplier.
func (member *Member) hasOtherSiteSupplier(now clock.Instant, supplier *Member) bool {
	return member.site != nil && slices.ContainsFunc(member.site.members, func(other *Member) bool {
		return other != supplier && member.canPairWith(other) && other.isAvailable(now)
	})
}
