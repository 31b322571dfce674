package cell

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/store"
	"example.com/meshrelay/internal/server/egress"
)

// failoverKeyFrameWindow is how long after the join of a failed cell's seed the cell may ask for key frames. It spans the first reports of its subtree.
const failoverKeyFrameWindow = 500 * time.Millisecond

// keyFrameTimes holds the capture time of the newest key frame of each channel.
type keyFrameTimes [media.ChannelCount]clock.Instant

func (times *keyFrameTimes) noteKeyFrame(entry *store.Entry) {
	for channel := range times {
		if entry.Channels>>channel&1 != 0 {
			times[channel] = max(times[channel], entry.CaptureTime)
		}
	}
}

// isDecodable reports whether a receiver that lacks all video captured before gapEnd can decode the frame of entry.
func (times *keyFrameTimes) isDecodable(entry *store.Entry, gapEnd clock.Instant) bool {
	for channel, keyTime := range times {
		if entry.Channels>>channel&1 != 0 && min(keyTime, entry.CaptureTime) >= gapEnd {
			return true
		}
	}
	return false
}

// noteVideoGap records that attendee has played no video that was captured earlier than a chunk that can still be on time.
func (shared *cellState) noteVideoGap(attendee *client) {
	attendee.videoGapEnd = shared.region.ToRegionTime(shared.now).Add(-maxBacklogAge)
}

// isWithheld reports whether entry is not sent to attendee, since the cell awaits credit and the chunk would earn none.
func (rescuer *rescuer) isWithheld(attendee *client, entry *store.Entry) bool {
	if !rescuer.planner.funding.isAwaitingCredit() {
		return false
	}
	isLeaf := attendee.height == 0 && (attendee.member == nil || attendee.member.EstimateWeight(entry.Stripes.GetFirst()) == 1)
	return isLeaf || rescuer.planner.isYieldingFloor() || !rescuer.keyFrames.isDecodable(entry, attendee.videoGapEnd)
}

// canResumeVideoAfterFailover reports whether seeds whose video was refused have just joined, and the budget can now pay for a key frame
// to all seeds. Their credit comes from what they played before the failure, and ends before the next regular key frame could earn more.
func (cell *Cell) canResumeVideoAfterFailover() bool {
	if elapsed := cell.now.Sub(cell.members.lastOrphanJoin); elapsed <= 0 || elapsed >= failoverKeyFrameWindow {
		return false
	}
	seedLoad := cell.tracker.GetSeedLoad()
	return !cell.budget.IsOnFloor() && cell.budget.GetRate() > 2*seedLoad && cell.budget.GetSpareBytes(cell.now, egress.SeedPriority) > seedLoad/2
}
