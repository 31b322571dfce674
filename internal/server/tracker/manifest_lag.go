package tracker

import (
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
)

// A relay forwards no chunk before its manifest. So the lag of its manifests adds to that of its whole subtree of video, and
// relays of video belong near the top of the tree of audio.

// minManifestGain is the lag that such a move must save.
const minManifestGain = 2 * lagTolerance

// getVideoWeight returns the most members that receive one stripe of video through the member, itself included.
func (member *Member) getVideoWeight() (weight int32) {
	for index := stripe.Fallback; index < len(member.nodes); index++ {
		weight = max(weight, member.nodes[index].weight)
	}
	return weight
}

// getRelayedVideoLag returns the least lag of the video that the member passes on, or detachedLag.
func (member *Member) getRelayedVideoLag() time.Duration {
	lag := detachedLag
	for index := stripe.Fallback; index < len(member.nodes); index++ {
		if own := &member.nodes[index]; own.weight >= EarningWeight {
			lag = min(lag, own.lag)
		}
	}
	return lag
}

// hasDistantManifests reports whether the member's supplier of audio is neither the server nor a seed.
func (member *Member) hasDistantManifests() bool {
	base := &member.nodes[stripe.Base]
	return base.getSupplierID().IsAttendee() && !base.parent.isOnServer()
}

// advanceManifests moves base, a node of stripe.Base, to a relay with much less lag if its member's video waits for it.
func (placement *placement) advanceManifests(base *node) bool {
	member := base.member
	if base.isOnServer() || placement.growth.joinBytes <= 0 {
		return false
	}
	lag := base.lag - minManifestGain
	if !placement.capacity.isServerBusy() { // A busy server would save the second supplier.
		lag = min(lag, member.nodes[stripe.SecondBase].lag-minManifestGain)
	}
	if lag < member.getRelayedVideoLag() {
		return false
	}
	search := newParentSearch(base, lag-member.accessDelay+base.getReach())
	placement.searchSet(&search, base.tree.sets[seedSet])
	placement.searchSet(&search, base.tree.sets[relaySet])
	return search.best != nil && search.best.getOutputLag()+member.accessDelay <= lag && placement.finishSearch(&search)
}
