package tracker

import "example.com/meshrelay/internal/protocol/media/stripe"

// The SCTP acknowledgments of a page's consumers cross its downlink. Those of maxPageAudioQuota consumers of audio are at most one
// more copy of it, so a downlink of 400 kbit/s carries both.
const maxPageAudioQuota = 8

// isNarrowPage reports whether the member is a page that accepts at most the picture.
func (member *Member) isNarrowPage() bool {
	return member.profile.IsPage && member.maxLevel <= stripe.PictureLevel
}

// getDownlinkQuota returns the most remote children in owner for whose acknowledgments the member's downlink is planned. New links
// are slow once a whole region is throttled, so the limit applies in advance where upload and credit are ample.
func (capacity *uploadCapacity) getDownlinkQuota(member *Member, owner *tree) int {
	quota := capacity.topology.settings.MaxFanOut
	isAmple := capacity.isUploadAmple && !capacity.budget.limits.IsOnFloor && !capacity.budget.limits.IsHoldingPlan && !capacity.growth.hasBacklog()
	switch {
	case owner.class == stripe.AudioLevel && (member.isNarrowPage() || member.profile.IsPage && isAmple):
		return min(quota, maxPageAudioQuota)
	case member.isNarrowPage():
		return 0
	default:
		return quota
	}
}

// trimAudioQuota moves the audio children above getDownlinkQuota: one in each call, or all from a narrow page.
func (capacity *uploadCapacity) trimAudioQuota(member *Member) {
	base := &member.nodes[stripe.Base]
	quota := capacity.getDownlinkQuota(member, base.tree)
	if int(base.quota) <= quota || member.isInMeshedSite() || capacity.growth.joinBytes <= 0 || capacity.growth.isCongestionSpreading() {
		return
	}
	if !member.isNarrowPage() {
		quota = max(quota, int(base.remoteCount)-1)
	}
	capacity.setQuota(base, quota)
}
