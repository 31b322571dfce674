package tracker_test

import (
	"math"
	"slices"
	"testing"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/tracker"
)

// failRelays has the children of relayCount relays of main video report them as silent.
func (cell *cell) failRelays(relayCount int) {
	var failed []wire.PeerID
	for _, child := range cell.peers {
		layout := cell.tracker.GetLayout()
		for _, id := range child.suppliers[layout.GetCount()-int(layout.MainCount):] {
			if id.IsAttendee() && len(failed) < relayCount && !slices.Contains(failed, id) {
				failed, cell.peerByID[id].report.UplinkRate = append(failed, id), 100_000
			}
		}
	}
	for _, child := range cell.peers {
		for index, id := range child.suppliers {
			if slices.Contains(failed, id) {
				cell.tracker.HandleFault(cell.now, child.member, wire.Fault{Supplier: id, Stripes: stripe.GetMask(index), Reason: wire.SilentFault})
			}
		}
	}
}

func TestCellStepsDownWhenMoreRelaysFailThanLeasesReplace(t *testing.T) {
	const memberCount, allowance, floorRate = 400, 20e6, 700e3
	for _, test := range []struct {
		name                   string
		uplinkBits, relayCount int
		// hasMainVideo is expected 2, 10 and 20 s after the failure.
		hasMainVideo [3]bool
	}{
		{"few relays", 30e6, 8, [3]bool{true, true, true}},
		{"many relays and ample upload", 30e6, 50, [3]bool{true, true, true}},
		{"many relays and scarce upload", 4.5e6, 120, [3]bool{false, false, true}},
		{"too little upload for main video", 4.5e6, 220, [3]bool{false, false, false}},
	} {
		t.Run(test.name, func(t *testing.T) {
			meeting := newCell(t, 1, allowance)
			runSeconds := func(count int) {
				for range 10 * count {
					meeting.setLimits(tracker.Limits{AdmissionRate: allowance, FeedRate: math.Inf(1), FloorRate: floorRate, Efficiency: 1})
					meeting.runTicks(1)
				}
			}
			for range memberCount {
				meeting.addPeer(wire.Cone, "", test.uplinkBits)
			}
			runSeconds(10)
			meeting.failRelays(test.relayCount)
			for index, seconds := range []int{2, 8, 10} {
				runSeconds(seconds)
				meeting.checkPaths(0)
				fullCount, audioCount := meeting.tracker.GetLevelCount(stripe.FullLevel), meeting.tracker.GetLevelCount(stripe.AudioLevel)
				if (fullCount > 0) != test.hasMainVideo[index] || audioCount > 0 {
					t.Errorf("check %d: %d members have main video and %d only audio, expected main video %t and a picture for all", index, fullCount, audioCount, test.hasMainVideo[index])
				}
				if load := meeting.tracker.GetServerLoad(); index == 0 && !test.hasMainVideo[0] && load > floorRate {
					t.Errorf("the planned egress is %.0f bytes/s, expected at most the floor of %.0f", load, floorRate)
				}
			}
		})
	}
}
