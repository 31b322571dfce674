package tracker_test

import (
	"testing"
	"time"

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
