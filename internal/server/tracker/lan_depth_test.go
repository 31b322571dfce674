package tracker_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

func (cell *cell) getAudioDepth(own *peer) (depth int) {
	for own = cell.peerByID[own.suppliers[stripe.Base]]; own != nil; own = cell.peerByID[own.suppliers[stripe.Base]] {
		depth++
	}
	return depth
}

func TestLANStaysShallowWhileItsRelaysLeave(t *testing.T) {
	// A subtree that is too small for a copy of its own may hang below the limit of 7 hops.
	const memberCount, maxDepth = 400, 10
	for seed := range uint64(5) {
		meeting := newCell(t, seed, 50e6)
		for index := range memberCount {
			meeting.addPeer(wire.Blocked, "campus", 25e6)
			meeting.peers[index].report.SiteRate, meeting.peers[index].report.SiteRoundTrip = 25e6/8, 10*time.Millisecond
			if index%10 == 0 {
				meeting.runTicks(2)
			}
		}
		meeting.runTicks(50)
		for round := range 20 {
			meeting.removePeer(slices.IndexFunc(meeting.peers, func(own *peer) bool {
				return meeting.getAudioDepth(own) == 1 && own.member.GetWeight(stripe.Base) > 10
			}))
			for _, own := range meeting.peers {
				if depth := meeting.getAudioDepth(own); depth > maxDepth {
					t.Fatalf("seed %d: depth is %d after %d departures, expected at most %d", seed, depth, round+1, maxDepth)
				}
			}
			meeting.runTicks(1)
		}
		meeting.checkPaths(0)
	}
}
