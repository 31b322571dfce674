package tracker

import (
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// visitInterval is how often each member's positions are reconsidered.
	visitInterval = 3 * time.Second
	// minVisitCount lets a small cell converge at once.
	minVisitCount = 4
	// lagTolerance is how far over the lag target a supplier may be before its child moves.
	lagTolerance = 20 * time.Millisecond
	// mergeTolerance is the lag that a site's second copy may lose by moving under the first.
	mergeTolerance = 60 * time.Millisecond
)

// getVisitCount returns the number of members that one tick reconsiders.
func (tracker *Tracker) getVisitCount() int {
	return max(len(tracker.members)*int(TickInterval)/int(visitInterval)+1, minVisitCount)
}

func (tracker *Tracker) visitMembers() {
	for range min(tracker.getVisitCount(), len(tracker.members)) {
		tracker.visitIndex = (tracker.visitIndex + 1) % len(tracker.members)
		tracker.visitMember(tracker.members[tracker.visitIndex])
		tracker.placePendingNodes()
	}
}

func (tracker *Tracker) visitMember(member *Member) {
	if tracker.now.Sub(member.lastReport) >= reportTimeout {
		return
	}
	if best := member.getBestReachability(); member.profile.Reachability < best {
		tracker.setReachability(member, best)
	}
	tracker.probeVerdicts(member)
	if member.isWaiting {
		return
	}
	tracker.updateCapacity(member)
	tracker.trimQuotas(member)
	if tracker.settings.Scheduler == settings.PerChunkScheduler {
		tracker.visitSwarmMember(member)
	} else if member.profile.Reachability != wire.Blocked || member.site != nil {
		tracker.superviseStandby(member)
		for index := range member.nodes {
			if own := &member.nodes[index]; own.lag < detachedLag && !member.isCutOff(tracker.now) {
				tracker.improveNode(own)
			}
		}
		if tracker.needsSecondBase(member) != (member.nodes[stripe.SecondBase].parent != nil) {
			tracker.setLevel(member, member.level)
		}
	}
	if member.level > stripe.PictureLevel && tracker.admission.uploadLevel == stripe.PictureLevel && member.dependsOnUplinks() {
		tracker.setLevel(member, stripe.PictureLevel)
	}
}

// improveNode moves an attached node if that saves a copy from the server or into a site, or much lag.
func (tracker *Tracker) improveNode(own *node) {
	own.updateSets() // Its site may have grown.
	if own.isOnServer() && own.lag > own.parent.getOutputLag()+own.member.accessDelay+lagTolerance {
		own.updateLags() // The round trip at its attachment included a stall or a queue.
	}
	if own.quota > 0 && (own.remoteCount == 0 || tracker.isNeedlessSeed(own)) || !own.isNeeded() {
		if tracker.setQuota(own, 0); own.parent == nil {
			return
		}
	}
	if tracker.isUploadNeeded(own.member) && own.remoteCount > 0 {
		tracker.setQuota(own, int(own.remoteCount))
	}
	if peerCount := len(tracker.members) - 1; int(own.quota) > peerCount && tracker.now.Sub(own.member.joinTime) > visitInterval &&
		tracker.getAvoidableServerLoad() > 0 {
		tracker.setQuota(own, peerCount) // The cell cannot fill the rest, and another stripe needs that upload.
	}
	if tracker.improveLocalNode(own) || own.isLocal {
		return
	}
	limit := tracker.getLagLimit(own.tree)
	if own.member.isInMeshedSite() && !own.isEntry() {
		limit = tracker.getMeshedLimit(limit)
	}
	switch {
	case own.member.isInMeshedSite() && own.isEntry() && tracker.improveMeshedEntry(own, limit):
	case own.isOnServer() && own.quota > 0:
		// A margin keeps a seed from moving to a position that the next change of lag would end.
		tracker.placeUnderRelay(own, limit-lagTolerance/2)
	case own.isOnServer():
		tracker.placeOnPeer(own, limit)
	case own.quota == 0 || own.getOutputLag() <= limit+lagTolerance:
	case own.tree.class <= stripe.PictureLevel && own.tree.index != stripe.SecondBase:
		_ = tracker.placeOnPeer(own, limit) || tracker.placeOnServer(own, true)
	case !tracker.isServerBusy():
		_ = tracker.placeOnPeer(own, limit) || tracker.placeOnServer(own, false)
	}
}
