package tracker_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/tracker"
)

func checkRescuesResume(t *testing.T, memberCount int) {
	t.Helper()
	const lostMessageCount, losslessDuration = 100, 3 * time.Second
	meeting := newCell(t, 1, 50e6)
	for range memberCount {
		meeting.addPeer(wire.Cone, "office", 20e6)
	}
	first := meeting.peers[0]
	for range lostMessageCount {
		meeting.tracker.NoteSiteLoss(meeting.now, first.profile.PublicAddress.Addr(), first.member)
	}
	if !first.member.AreRescuesSuspended(meeting.now) {
		t.Fatalf("AreRescuesSuspended is false after %d lost messages, expected true", lostMessageCount)
	}
	meeting.runTicks(int(losslessDuration / tracker.TickInterval))
	if first.member.AreRescuesSuspended(meeting.now) {
		t.Errorf("AreRescuesSuspended is true %v after the last loss, expected false", losslessDuration)
	}
}

func TestRescuesResumeInASmallSiteAfterCongestion(t *testing.T) { checkRescuesResume(t, 8) }

func TestRescuesResumeInALargeSiteAfterCongestion(t *testing.T) { checkRescuesResume(t, 200) }

func TestSiteIsCongestedOnlyIfAShareOfItsMembersLoseMessages(t *testing.T) {
	const memberCount, lostMessageCount = 400, 200
	for name, testCase := range map[string]struct {
		lossyMemberCount int
		isCongested      bool
	}{"one stalled member": {1, false}, "a stalled subtree": {memberCount / 10, false}, "a quarter of the members": {memberCount / 4, true}} {
		t.Run(name, func(t *testing.T) {
			meeting := newOffice(t, 1, memberCount)
			leaves := slices.DeleteFunc(slices.Clone(meeting.peers), func(own *peer) bool { return own.member.GetWeight(stripe.Base) > 1 })
			for _, lossy := range leaves[:testCase.lossyMemberCount] {
				for range lostMessageCount {
					meeting.tracker.NoteSiteLoss(meeting.now, lossy.profile.PublicAddress.Addr(), lossy.member)
				}
			}
			if isCongested := leaves[0].member.IsSiteCongested(meeting.now); isCongested != testCase.isCongested {
				t.Errorf("IsSiteCongested is %t after losses at %d of %d members, expected %t", isCongested, testCase.lossyMemberCount, memberCount, testCase.isCongested)
			}
		})
	}
}

func TestCongestionOfASiteEndsWhenProbesPass(t *testing.T) {
	const elapsedTime = 5 * time.Second
	for probeResult, isCongested := range map[wire.PeerID]bool{wire.ServerSupplier: false, wire.NoSupplier: true} {
		meeting := newLossyOffice(t, 100)
		for _, own := range meeting.peers {
			own.report.ReachedPeer = probeResult
		}
		if meeting.runTicks(int(elapsedTime / tracker.TickInterval)); meeting.peers[0].member.IsSiteCongested(meeting.now) != isCongested {
			t.Errorf("IsSiteCongested is %t after %v with the probe result %d, expected %t", !isCongested, elapsedTime, probeResult, isCongested)
		}
	}
}

func TestLargeSiteGetsOnlyAudioAndThePictureWhileItsLinkLosesManyMessages(t *testing.T) {
	for memberCount, isWithheld := range map[int]bool{9: false, 200: true} {
		meeting := newOffice(t, 1, memberCount)
		member := meeting.peers[0].member
		for index := range 200 {
			losing := meeting.peers[index%memberCount]
			meeting.tracker.NoteSiteLoss(meeting.now, losing.profile.PublicAddress.Addr(), losing.member)
		}
		for index := range meeting.tracker.GetLayout().GetCount() {
			if actual, expected := meeting.tracker.IsSiteVideoWithheld(meeting.now, member, index), isWithheld && index > stripe.Fallback; actual != expected {
				t.Errorf("with %d members, stripe %d is withheld: %t, expected %t", memberCount, index, actual, expected)
			}
		}
		if meeting.runTicks(11); meeting.tracker.IsSiteVideoWithheld(meeting.now, member, stripe.Fallback+1) {
			t.Errorf("with %d members, video is withheld 1.1 s after the last loss, expected it to flow", memberCount)
		}
	}
}
