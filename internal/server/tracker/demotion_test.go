package tracker_test

import (
	"testing"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

// The member joined last, so its own thumbnails are the cheapest nodes on the server.
func TestMemberThatLosesMainVideoKeepsThePicture(t *testing.T) {
	const memberCount = 6
	meeting := newCell(t, 1, 1e7)
	for index := range memberCount {
		if meeting.addPeer(wire.Blocked, "", 0); index < memberCount-1 {
			meeting.peers[index].report.MaxLevel = stripe.ThumbnailLevel
		}
		meeting.runTicks(10)
	}
	member := meeting.peers[memberCount-1]
	if meeting.runTicks(50); member.level != stripe.FullLevel {
		t.Fatalf("the level is %d, expected main video", member.level)
	}
	meeting.allowance = memberCount * float64(meeting.tracker.GetCost(meeting.tracker.GetLayout().GetLevelStripes(stripe.ThumbnailLevel))) / 0.9
	for tickIndex := range 50 {
		if meeting.runTicks(1); member.level == stripe.AudioLevel {
			t.Fatalf("the level is audio after tick %d, expected at least the picture while others have thumbnails", tickIndex)
		}
	}
	if member.level == stripe.FullLevel {
		t.Error("the level is main video, expected a lower one")
	}
}
