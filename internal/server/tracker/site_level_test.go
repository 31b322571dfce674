package tracker_test

import (
	"slices"
	"testing"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

// newLossyOffice returns an office of 40 at stripe.FullLevel whose link has just lost lostMessageCount messages.
func newLossyOffice(t *testing.T, lostMessageCount int) *cell {
	t.Helper()
	meeting := newCell(t, 1, 50e6)
	for range 40 {
		meeting.addPeer(wire.Cone, "office", 20e6)
	}
	meeting.runTicks(50)
	meeting.checkSiteLevel(stripe.FullLevel)
	for range lostMessageCount {
		meeting.tracker.NoteSiteLoss(meeting.now, meeting.peers[0].profile.PublicAddress.Addr(), meeting.peers[0].member)
	}
	return meeting
}

// findSiteEntry returns a peer that takes the stripe at index from the server, or nil.
func (cell *cell) findSiteEntry(index int) *peer {
	if position := slices.IndexFunc(cell.peers, func(other *peer) bool { return other.suppliers[index] == wire.ServerSupplier }); position >= 0 {
		return cell.peers[position]
	}
	return nil
}

func (cell *cell) findMainVideoEntry() *peer {
	return cell.findSiteEntry(cell.tracker.GetLayout().GetCount() - 1)
}

func (cell *cell) reportThumbnailLevel(fallen *peer) {
	fallen.report.MaxLevel = stripe.ThumbnailLevel
	cell.tracker.HandleReport(cell.now, fallen.member, &fallen.report)
}

// checkSiteLevel requires that the highest level of any peer is expected, and that main video enters only at stripe.FullLevel.
func (cell *cell) checkSiteLevel(expected stripe.Level) {
	cell.t.Helper()
	level := slices.MaxFunc(cell.peers, func(left, right *peer) int { return int(left.level) - int(right.level) }).level
	if hasEntry := cell.findMainVideoEntry() != nil; level != expected || hasEntry != (expected == stripe.FullLevel) {
		cell.t.Fatalf("the highest level is %d and main video has an entry: %t, expected level %d", level, hasEntry, expected)
	}
}

func TestCongestedSiteFollowsItsSecondFallenEntry(t *testing.T) {
	for name, testCase := range map[string]struct {
		lostMessageCount, fallCount int
		expected                    stripe.Level
	}{"one entry": {100, 1, stripe.FullLevel}, "two entries": {100, 2, stripe.ThumbnailLevel}, "no loss": {0, 2, stripe.FullLevel}} {
		t.Run(name, func(t *testing.T) {
			meeting := newLossyOffice(t, testCase.lostMessageCount)
			for range testCase.fallCount {
				meeting.reportThumbnailLevel(meeting.findMainVideoEntry())
			}
			meeting.runTicks(15)
			meeting.checkSiteLevel(testCase.expected)
		})
	}
}

func TestSiteLimitEndsWithAPassedProbeOrAfterAMinute(t *testing.T) {
	for reachedPeer, tickCount := range map[wire.PeerID]int{wire.ServerSupplier: 20, wire.NoSupplier: 520} {
		meeting := newLossyOffice(t, 100)
		for _, fallen := range meeting.peers[30:] {
			meeting.reportThumbnailLevel(fallen)
		}
		meeting.runTicks(100)
		meeting.checkSiteLevel(stripe.ThumbnailLevel)
		meeting.findSiteEntry(stripe.Base).report.ReachedPeer = reachedPeer
		meeting.runTicks(tickCount)
		meeting.checkSiteLevel(stripe.FullLevel)
	}
}

func TestCongestedSiteKeepsItsVideoWhenItsEntryStopsSupplying(t *testing.T) {
	meeting := newLossyOffice(t, 100)
	entry := meeting.findMainVideoEntry()
	entry.report.UploadLimit = 0
	meeting.tracker.HandleReport(meeting.now, entry.member, &entry.report)
	for _, other := range meeting.peers {
		if other.level != stripe.FullLevel {
			t.Fatalf("peer %x has level %d, expected %d", other.id, other.level, stripe.FullLevel)
		}
	}
}
