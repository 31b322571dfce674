package tracker

import (
	"time"

	"example.com/meshrelay/internal/settings"
	"example.com/meshrelay/internal/stripe"
	"example.com/meshrelay/internal/wire"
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

func (tracker *Tracker) visitMembers() {
	count := max(len(tracker.members)*int(TickInterval)/int(visitInterval)+1, minVisitCount)
	for range min(count, len(tracker.members)) {
		tracker.visitIndex = (tracker.visitIndex + 1) % len(tracker.members)
		tracker.visitMember(tracker.members[tracker.visitIndex])
		tracker.placePendingNodes()
	}
}

func (tracker *Tracker) visitMember(member *Member) {
	if tracker.now.Sub(member.lastReport) >= reportTimeout {
		return
	}
	tracker.updateCapacity(member)
	tracker.trimQuotas(member)
	if tracker.settings.Scheduler == settings.PerChunkScheduler {
		tracker.visitSwarmMember(member)
	} else if member.profile.Reachability != wire.Blocked {
		for index := range member.nodes {
			if own := &member.nodes[index]; own.lag < detachedLag {
				tracker.improveNode(own)
			}
		}
		if tracker.needsSecondBase(member) != (member.nodes[stripe.SecondBase].parent != nil) {
			tracker.setLevel(member, member.level)
		}
	}
	tracker.promoteMember(member)
}

// improveNode moves an attached node if that saves a copy from the server or into a site, or much lag.
func (tracker *Tracker) improveNode(own *node) {
	if own.quota > 0 && own.remoteCount == 0 || !own.isNeeded() {
		if tracker.setQuota(own, 0); own.parent == nil {
			return
		}
	}
	if tracker.utilization.isShort && own.remoteCount > 0 {
		tracker.setQuota(own, int(own.remoteCount)) // Another tree may need what this one has left vacant.
	}
	if tracker.improveLocalNode(own) || own.isLocal {
		return
	}
	limit := tracker.getLagLimit(own.tree)
	switch {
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

// improveLocalNode moves own to a local parent if it has a remote one, or one with much more lag.
func (tracker *Tracker) improveLocalNode(own *node) bool {
	if !own.member.HasSiteNeighbor() || own.isLocal && (!own.parent.isLocal || !own.parent.parent.isLocal) {
		return false
	}
	parent := tracker.findLocalParent(own)
	if parent == nil || own.isLocal && parent.lag >= own.parent.lag || parent.lag > own.lag+mergeTolerance {
		return false
	}
	tracker.attachNode(own, parent)
	return true
}
