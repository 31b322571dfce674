package tracker_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

// addOffice adds memberCount members of one LAN on Wi-Fi, and lets their trees settle.
func (cell *cell) addOffice(memberCount int) {
	for index := range memberCount {
		cell.addPeer(wire.Symmetric, "office", 25e6)
		report := &cell.peers[len(cell.peers)-1].report
		if report.SiteRate, report.SiteRoundTrip = 17e6/8, 10*time.Millisecond; index%10 == 0 {
			cell.runTicks(2)
		}
	}
	cell.runTicks(50)
}

func newOffice(t *testing.T, seed uint64, memberCount int) *cell {
	t.Helper()
	meeting := newCell(t, seed, 50e6)
	meeting.addOffice(memberCount)
	return meeting
}

func TestServerSuppliesTheEntryOfALANOnlyIfItsMembersStallOften(t *testing.T) {
	const homeCount, memberCount, tickCount = 20, 60, 150
	for name, testCase := range map[string]struct {
		// Every stallInterval ticks, requesterCount members ask for audio.
		stallInterval, requesterCount int
		isOnServer                    bool
	}{"frequent stalls": {3, 1, true}, "rare stalls": {20, 1, false}, "rare outages of the whole site": {50, memberCount, false}} {
		meeting := newCell(t, 1, 50e6)
		for range homeCount {
			meeting.addPeer(wire.Open, "", 50e6)
		}
		meeting.runTicks(50)
		meeting.addOffice(memberCount)
		for tick := 0; tick < tickCount; tick += testCase.stallInterval {
			for index := range testCase.requesterCount {
				meeting.peers[homeCount+(tick+index)%memberCount].member.NoteAudioRequest(meeting.now)
			}
			meeting.runTicks(testCase.stallInterval)
		}
		meeting.checkPaths(0)
		for index := range meeting.tracker.GetLayout().GetLevelStripes(stripe.FullLevel).IterateIndices() {
			for _, member := range meeting.peers[homeCount:] {
				supplier := meeting.peerByID[member.suppliers[index]]
				if isEntry := supplier == nil || supplier.profile.Site == ""; isEntry && (supplier == nil) != testCase.isOnServer {
					t.Errorf("%s: stripe %d enters the office from %x, expected isOnServer %t", name, index, member.suppliers[index], testCase.isOnServer)
				}
			}
		}
	}
}

func (cell *cell) countServerCopies(index int) (count int) {
	for _, own := range cell.peers {
		if own.suppliers[index] == wire.ServerSupplier {
			count++
		}
	}
	return count
}

func TestLANTakesCopiesForItsDepthOnlyAfterProbesOfItsLink(t *testing.T) {
	const tickCount = 300
	for name, testCase := range map[string]struct {
		memberCount                int
		isStalling                 bool
		probeResult                wire.PeerID
		maxMeanDepth               float64
		minCopyCount, maxCopyCount int
	}{
		"large, probes fail": {900, false, wire.NoSupplier, 7, 1, 1}, "large, probes pass": {900, false, wire.ServerSupplier, 3.7, 3, 30},
		"stalling, probes fail": {600, true, wire.NoSupplier, 7, 1, 1}, "stalling, probes pass": {600, true, wire.ServerSupplier, 3.7, 3, 20},
	} {
		t.Run(name, func(t *testing.T) {
			memberCount := testCase.memberCount
			meeting := newOffice(t, 1, memberCount)
			for _, own := range meeting.peers {
				own.report.ReachedPeer = testCase.probeResult
			}
			for tick := 0; tick < tickCount; tick += 3 {
				if testCase.isStalling {
					meeting.peers[tick].member.NoteAudioRequest(meeting.now)
				}
				meeting.runTicks(3)
			}
			meeting.checkPaths(0)
			depthSum := 0
			for _, own := range meeting.peers {
				depthSum += meeting.getAudioDepth(own)
			}
			if meanDepth := float64(depthSum) / float64(memberCount); meanDepth > testCase.maxMeanDepth {
				t.Errorf("the mean depth is %.2f, expected at most %.1f", meanDepth, testCase.maxMeanDepth)
			}
			for index := range meeting.tracker.GetLayout().GetLevelStripes(stripe.FullLevel).IterateIndices() {
				if count := meeting.countServerCopies(index); count < testCase.minCopyCount || count > testCase.maxCopyCount {
					t.Errorf("stripe %d enters %d times, expected %d to %d", index, count, testCase.minCopyCount, testCase.maxCopyCount)
				}
			}
		})
	}
}

// The signals of a dial cross the site's link, which a narrow office fills as its members join.
func TestOneFailedDialDoesNotSeparatePagesThatHaveJustReachedEachOther(t *testing.T) {
	const pageCount = 6
	meeting := newCell(t, 1, 50e6)
	meeting.hasPages = true
	for index := range pageCount {
		meeting.addPeer(wire.Symmetric, "shop", 25e6)
		meeting.peers[index].report.SiteRate, meeting.peers[index].report.SiteRoundTrip = 50e6/8, 10*time.Millisecond
	}
	meeting.runTicks(20)
	last := meeting.peers[pageCount-1]
	if !meeting.tracker.HandleFault(meeting.now, last.member, wire.Fault{Supplier: last.suppliers[stripe.Base], Stripes: stripe.GetMask(stripe.Base), Reason: wire.UnreachableFault}) {
		t.Fatal("the fault is not current, expected a page as the supplier")
	}
	if meeting.runTicks(1); meeting.countServerCopies(stripe.Base) != 1 {
		t.Errorf("audio enters %d times, expected once", meeting.countServerCopies(stripe.Base))
	}
}
