package tracker_test

import (
	"math"
	"slices"
	"testing"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/tracker"
)

func TestPagesWaitForNewVideoLinksOnlyBeforeTheStart(t *testing.T) {
	const allowance = 10e6
	for _, isLive := range []bool{false, true} {
		meeting := newCell(t, 1, allowance)
		meeting.hasPages = true
		if isLive {
			meeting.setLimits(tracker.Limits{AdmissionRate: allowance, FeedRate: math.Inf(1)})
		}
		for range 40 {
			meeting.addPeer(wire.Cone, "", 50e6)
		}
		meeting.runTicks(50)
		lastIndex := meeting.tracker.GetLayout().GetCount() - 1
		countOrphans := func(index int) (count int) {
			for _, candidate := range meeting.peers {
				if id := candidate.suppliers[index]; id != wire.ServerSupplier && meeting.peerByID[id] == nil {
					count++
				}
			}
			return count
		}
		meeting.tracker.SetJoinBytes(0)
		for _, index := range []int{lastIndex, stripe.Base} {
			meeting.removePeer(slices.IndexFunc(meeting.peers, func(candidate *peer) bool { return candidate.member.GetWeight(index) > 1 }))
		}
		meeting.runTicks(5)
		if audioCount, videoCount := countOrphans(stripe.Base), countOrphans(lastIndex); audioCount > 0 || (videoCount == 0) != isLive {
			t.Errorf("live %t: %d pages lack audio and %d video, expected only video to wait, and only before the start", isLive, audioCount, videoCount)
		}
		meeting.tracker.SetJoinBytes(1e6)
		meeting.runTicks(1)
		if count := countOrphans(lastIndex); count > 0 {
			t.Errorf("live %t: %d pages lack video once their links can be paid, expected 0", isLive, count)
		}
	}
}
