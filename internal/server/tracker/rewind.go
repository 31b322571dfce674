package tracker

import (
	"iter"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// rewindUtilization is the share of an uplink up to which rewound media may be planned beside the live media.
	rewindUtilization = 0.6
	// holderSampleCount bounds the members of a site, and those of the cell, that are examined for one piece.
	holderSampleCount = 96
	// rewindStripes makes a data channel link open the associations of three stripes. After a loss, one passes too little for main video.
	rewindStripes stripe.Mask = 0b111 << stripe.Fallback
)

// ListSiteMembers returns the members of the member's site, if it has one. The caller must not modify the slice.
func (member *Member) ListSiteMembers() []*Member {
	if member.site == nil {
		return nil
	}
	return member.site.members
}

// IterateHolderCandidates yields a sample of member's site, and then one of the cell.
func (tracker *Tracker) IterateHolderCandidates(member *Member) iter.Seq[*Member] {
	return func(yield func(*Member) bool) {
		for _, members := range [...][]*Member{member.ListSiteMembers(), tracker.topology.members} {
			start := tracker.topology.random.IntN(max(len(members), 1))
			for offset := range min(len(members), holderSampleCount) {
				if !yield(members[(start+offset)%len(members)]) {
					return
				}
			}
		}
	}
}

// GetRewindRate returns the upload that the member has left for rewound media to consumer, in bytes per second. Nothing leaves a
// site, whose line carries the live media of all its members.
func (member *Member) GetRewindRate(now clock.Instant, consumer *Member) (rate int, isLocal bool) {
	bookedRate := member.capacity - member.spare
	switch {
	case member == consumer || member.isRemoved || !member.isAvailable(now):
		return 0, false
	case member.sharesSite(consumer):
		if consumer.canPairWith(member) {
			rate = min(int(rewindUtilization*float64(member.getSiteRate())), member.uploadLimit) - bookedRate
		}
		return rate, true
	case member.HasSiteNeighbor() || !consumer.canReach(member):
		return 0, false
	default:
		return min(int(rewindUtilization*float64(member.uplinkRate)), member.uploadLimit) - bookedRate, false
	}
}

// DescribeForRewind returns the directive with which recipient dials the member, or accepts its dial.
func (member *Member) DescribeForRewind(action wire.Action, recipient *Member) wire.Directive {
	return member.newDirective(action, rewindStripes, recipient)
}

// GetID returns the member's ID.
func (member *Member) GetID() wire.PeerID { return member.id }

// IsVideoRelay reports whether another member is planned to get video from this one.
func (member *Member) IsVideoRelay() bool {
	for index := stripe.Fallback; index < len(member.nodes); index++ {
		if len(member.nodes[index].children) > 0 {
			return true
		}
	}
	return false
}

// HandoverDuration is how long a member that is no longer planned as a supplier keeps its stripes, while its consumers dial others.
const HandoverDuration = 2500 * time.Millisecond

// SuspendVideo lowers member to audio, as a Report with that MaxLevel would, without taking it for a sign of congestion.
func (tracker *Tracker) SuspendVideo(now clock.Instant, member *Member) {
	if previousLevel := member.maxLevel; previousLevel != stripe.AudioLevel {
		tracker.topology.now = now
		tracker.topology.countLevel(member, -1)
		member.maxLevel = stripe.AudioLevel
		tracker.topology.countLevel(member, 1)
		tracker.levels.applyMaxLevel(member, previousLevel)
	}
}
