package tracker

import "example.com/meshrelay/internal/protocol/media/stripe"

// The SCTP acknowledgments of a page's consumers cross its downlink. Those of maxPageQuota consumers of audio or the picture are
// at most one more copy of it, so a downlink of 400 kbit/s carries the audio with them.
const maxPageQuota = 8

// IsNarrowPage reports whether the member is a page that accepts at most the picture.
func (member *Member) IsNarrowPage() bool {
	return member.profile.IsPage && member.maxLevel <= stripe.PictureLevel
}

// getDownlinkQuota returns the most remote children in owner for whose acknowledgments the member's downlink is planned. New links
// are slow once a whole region is throttled, so the limit applies to audio in advance.
func (capacity *uploadCapacity) getDownlinkQuota(member *Member, owner *tree) int {
	if member.IsNarrowPage() || member.profile.IsPage && owner.class == stripe.AudioLevel {
		return min(capacity.topology.settings.MaxFanOut, maxPageQuota)
	}
	return capacity.topology.settings.MaxFanOut
}
