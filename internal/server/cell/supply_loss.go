package cell

import (
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/server/tracker"
)

// pushAudio leases the audio to a page that a consumer has reported as silent. If its uplink is full, its acknowledgments wait
// there, so its data channels stall, and its own Demand would wait too. supplier is nil if it is no member.
func (feeder *feeder) pushAudio(supplier *tracker.Member) {
	if supplier == nil || supplier.IsWaiting() || supplier.HasSiteNeighbor() {
		return
	}
	attendee, base := supplier.Owner.(*client), stripe.GetMask(stripe.Base)
	if !attendee.presence.isPage || attendee.granted&base != 0 || supplier.IsNarrowPage() || feeder.budget.IsOnFloor() || !feeder.rescuer.canLeaseAudio(attendee) {
		return
	}
	hasSecondBase := attendee.granted.Contains(stripe.SecondBase)
	attendee.pushEnd = feeder.now.Add(peerlink.LeaseDuration)
	feeder.grantStripes(attendee, attendee.granted|base)
	if !hasSecondBase {
		feeder.backfillStripes(attendee, base, feeder.region.ToRegionTime(feeder.now).Add(-maxQueueAge))
	}
}

// requestKeyFrames asks for a key frame of each thumbnail in parsed while the tracker expects most members to wait for one,
// and of all its video if the allocation could pay for more seeds or the credit of a first cohort waits for one.
func (cell *Cell) requestKeyFrames(parsed *manifest.Manifest) {
	needsAllVideo := cell.planner.allocation.needsKeyFrames || cell.planner.funding.isAwaitingCredit() && cell.planner.isFundingFirstCohort()
	if cell.config.RequestKeyFrame == nil || !needsAllVideo && !cell.tracker.NeedsKeyFrames() {
		return
	}
	for index := range parsed.Runs {
		if stream := parsed.Runs[index].Stream; stream.Kind == media.ThumbnailVideo || stream.Kind == media.ScreenThumbnail || needsAllVideo && stream.Kind != media.Audio {
			cell.config.RequestKeyFrame(stream)
		}
	}
}
