package tracker_test

import (
	"testing"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/tracker"
	"example.com/meshrelay/internal/testbed/knownbug"
)

func (cell *cell) addPeersInTurn(count int, reachability wire.Reachability, uplinkBits int) {
	for range count {
		cell.addPeer(reachability, "", uplinkBits)
		cell.runTicks(1)
	}
	cell.runTicks(200)
}

func TestSeedsOfVideoGetEarlyManifestsFromABusyServer(t *testing.T) {
	const thumbnailIndex = stripe.Fallback + 1
	meeting, seedCount := newCell(t, 1, 8e6), 0
	meeting.addPeersInTurn(400, wire.Cone, 2e6)
	for _, seed := range meeting.peers {
		if seed.suppliers[thumbnailIndex] != wire.ServerSupplier || seed.member.GetWeight(thumbnailIndex) < tracker.EarningWeight {
			continue
		}
		seedCount++
		hopCount := meeting.countHops(seed, stripe.Base)
		if seed.suppliers[stripe.SecondBase] != wire.NoSupplier {
			hopCount = min(hopCount, meeting.countHops(seed, stripe.SecondBase))
		}
		if hopCount > 2 {
			t.Errorf("the manifests of a seed pass %d links, expected at most 2", hopCount)
		}
	}
	if seedCount == 0 {
		t.Error("the thumbnails have no large seed, expected some")
	}
}

func TestUplinkForOneCopySavesABusyServerThatCopy(t *testing.T) {
	checkThumbnailsAreRelayed(t, knownbug.ExpectFailure(t, "n-starved2", "^no member has thumbnails"), 3e6)
}

func TestUplinkForOneCopyRelaysThumbnailsWithALargerAllowance(t *testing.T) {
	checkThumbnailsAreRelayed(t, t, 4e6)
}

func checkThumbnailsAreRelayed(t *testing.T, reporter testing.TB, allowance float64) {
	t.Helper()
	meeting, relayedCount := newCell(t, 1, allowance), 0
	meeting.addPeersInTurn(40, wire.Cone, 700e3)
	for _, member := range meeting.peers {
		if member.suppliers[stripe.Fallback+1].IsAttendee() {
			relayedCount++
		}
	}
	if relayedCount == 0 {
		reporter.Error("no member has thumbnails from a peer, expected some")
	}
}

func TestOnlyAMemberWithoutPeersTakesExcerptsWithAllVideo(t *testing.T) {
	for reachability, expected := range map[wire.Reachability]bool{wire.Blocked: true, wire.Cone: false} {
		meeting := newCell(t, 1, 20e6)
		meeting.addPeersInTurn(1, reachability, 100e3)
		meeting.checkLevelCount("after the join", stripe.FullLevel, 1)
		if takesExcerpts := meeting.peers[0].member.TakesExcerpts(meeting.now); takesExcerpts != expected {
			t.Errorf("TakesExcerpts is %t for the reachability %d, expected %t", takesExcerpts, reachability, expected)
		}
	}
}
