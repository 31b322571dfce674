package tracker_test

import (
	"testing"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

// Audio alone books so little that the tracker first tries main video.
func TestFailedPromotionLeavesRoomForALowerLevel(t *testing.T) {
	meeting := newCell(t, 1, 1e6)
	getCost := func(level stripe.Level) float64 {
		return float64(meeting.tracker.GetCost(meeting.tracker.GetLayout().GetLevelStripes(level)))
	}
	meeting.addPeer(wire.Cone, "", 50e6)
	meeting.runTicks(20)
	meeting.allowance = 1.3 * getCost(stripe.AudioLevel)
	if meeting.runTicks(50); meeting.peers[0].level != stripe.AudioLevel {
		t.Fatalf("the level is %d, expected only audio", meeting.peers[0].level)
	}
	meeting.allowance = getCost(stripe.FullLevel)
	if meeting.runTicks(20); meeting.peers[0].level == stripe.AudioLevel {
		t.Errorf("the level is audio with an allowance of %.0f bytes/s, expected at least the picture for %.0f", meeting.allowance, getCost(stripe.PictureLevel))
	}
}

func TestMemberWhoseMainVideoIsUnpaidFallsToThumbnails(t *testing.T) {
	meeting := newCell(t, 1, 1e6)
	meeting.addPeer(wire.Blocked, "", 0)
	meeting.runTicks(50)
	member, layout := meeting.peers[0], meeting.tracker.GetLayout()
	meeting.allowance = meeting.tracker.GetServerLoad() / 0.9 // Too much to shed any load, and too little to add it.
	if meeting.runTicks(50); member.level != stripe.FullLevel {
		t.Fatalf("the level is %d, expected main video", member.level)
	}
	meeting.tracker.NoteUnpaidChunk(member.member, stripe.GetMask(layout.GetCount()-1))
	if meeting.runTicks(2); member.level != stripe.ThumbnailLevel {
		t.Errorf("the level is %d, expected thumbnails", member.level)
	}
}

// The server's load is low while all of them wait at the picture, although it could not pay for their thumbnails.
func TestNoServerFedMemberGetsMainVideoWhileOthersLackThumbnails(t *testing.T) {
	const memberCount = 100
	meeting := newCell(t, 1, 1e6)
	getTotalCost := func(level stripe.Level) float64 {
		return memberCount * float64(meeting.tracker.GetCost(meeting.tracker.GetLayout().GetLevelStripes(level)))
	}
	meeting.allowance = 1.3 * getTotalCost(stripe.PictureLevel)
	for range memberCount {
		meeting.addPeer(wire.Blocked, "", 0)
	}
	for range memberCount {
		meeting.addPeer(wire.Open, "", 50e6)
	}
	meeting.runTicks(100)
	meeting.allowance = getTotalCost(stripe.ThumbnailLevel)
	meeting.runTicks(100)
	var counts [stripe.LevelCount]int
	for _, member := range meeting.peers[:memberCount] {
		counts[member.level]++
	}
	if counts[stripe.FullLevel] > 0 || counts[stripe.ThumbnailLevel] < memberCount/2 {
		t.Errorf("the counts by level are %v, expected thumbnails for at least %d and main video for none", counts, memberCount/2)
	}
}
