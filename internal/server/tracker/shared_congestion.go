package tracker

import (
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

// fallDecay is how much of sharedCongestion.fallCount remains after a tick. It spans the time in which the pages behind one
// bottleneck detect it, and their queues drain.
const fallDecay = 0.85

// sharedCongestion detects that the downlinks of many pages have narrowed together, from the levels that they accept.
type sharedCongestion struct {
	// fallCount is the decaying number of reports that have lowered a page's level.
	fallCount float64
	// lastSpread is the last tick at which isSpreading was true, or 0.
	lastSpread clock.Instant
	// isCellWide is true while most members accept at most the picture, for up to maxStepDownDuration after lastSpread.
	isCellWide bool
}

// isSpreading reports whether pages that have not lowered their levels yet probably will. A new link to one would then only add
// a handshake to two full downlinks.
func (congestion *sharedCongestion) isSpreading(memberCount int) bool {
	return congestion.fallCount > toleratedRelayCount+tolerableLimitedShare*float64(memberCount)
}

func (congestion *sharedCongestion) handleTick(now clock.Instant, members []*Member) {
	if congestion.isSpreading(len(members)) {
		congestion.lastSpread = now
	}
	congestion.fallCount *= fallDecay
	narrowCount := 0
	if congestion.lastSpread != 0 && now.Sub(congestion.lastSpread) < maxStepDownDuration {
		for _, member := range members {
			if member.maxLevel <= stripe.PictureLevel {
				narrowCount++
			}
		}
	}
	congestion.isCellWide = 2*narrowCount > len(members)
}

// superviseCongestion ends all video when congestion becomes cell-wide. Nearly none would play, and its seeds and links would
// take the floor from audio.
func (tracker *Tracker) superviseCongestion() {
	congestion := &tracker.growth.congestion
	wasCellWide := congestion.isCellWide
	if congestion.handleTick(tracker.topology.now, tracker.topology.members); wasCellWide || !congestion.isCellWide {
		return
	}
	for _, member := range tracker.topology.members {
		if !member.isWaiting {
			tracker.levels.setLevel(member, stripe.AudioLevel)
		}
		for index := stripe.SecondBase; index < len(member.nodes); index++ {
			tracker.capacity.releaseChildren(&member.nodes[index])
		}
	}
}

// isCausedByCongestion reports whether another supplier would do no better than the one that fault names.
func (tracker *Tracker) isCausedByCongestion(fault wire.Fault) bool {
	return tracker.growth.isCongestionSpreading() && fault.Reason != wire.CorruptFault || tracker.growth.congestion.isCellWide && fault.Reason == wire.StarvedFault
}

// IsCellCongested reports whether the downlinks of most members have recently narrowed together.
func (tracker *Tracker) IsCellCongested() bool { return tracker.growth.congestion.isCellWide }
