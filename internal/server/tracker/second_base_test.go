package tracker_test

import (
	"testing"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

// countHops returns the number of links from the server to start, or the number of members without a path.
func (cell *cell) countHops(start *peer, index int) int {
	for current, hopCount := start, 1; current != nil; current, hopCount = cell.peerByID[current.suppliers[index]], hopCount+1 {
		if current.suppliers[index] == wire.ServerSupplier {
			return hopCount
		}
	}
	return len(cell.peers)
}

func TestLargeRelayGetsManifestsInNoMoreHopsThanItsVideo(t *testing.T) {
	const minWeight = 20
	for seed := range uint64(3) {
		meeting, relayCount := newCell(t, seed, 40e6), 0
		for range 80 {
			for range 10 {
				meeting.addPeer(wire.Cone, "", 50e6)
			}
			meeting.runTicks(1)
		}
		meeting.runTicks(100)
		for _, relay := range meeting.peers {
			for index := stripe.Fallback; index < meeting.tracker.GetLayout().GetCount(); index++ {
				if relay.member.GetWeight(index) < minWeight {
					continue
				}
				relayCount++
				manifestHops := min(meeting.countHops(relay, stripe.Base), meeting.countHops(relay, stripe.SecondBase))
				if videoHops := meeting.countHops(relay, index); manifestHops > videoHops {
					t.Fatalf("seed %d: a relay gets manifests in %d hops, expected at most the %d of stripe %d", seed, manifestHops, videoHops, index)
				}
			}
		}
		if relayCount == 0 {
			t.Errorf("seed %d: no relay has a weight of %d, expected some", seed, minWeight)
		}
	}
}
