package tracker

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

const slowUplinkRate, fastUplinkRate = 125_000, 4_000_000

// addTestSeed adds a member whose whole capacity is booked as a seed of the stripe at index.
func addTestSeed(placement *placement, uplinkRate, index int) *node {
	own := &addTestMember(placement.topology, wire.Cone, uplinkRate).nodes[index]
	placement.capacity.updateCapacity(own.member)
	placement.capacity.setQuota(own, own.member.capacity/own.tree.cost)
	placement.topology.attachNode(own, &own.tree.root)
	return own
}

func TestPictureReclaimsAFastUplinkAlthoughASlowOneIsSpare(t *testing.T) {
	placement := newTestPlacement(10e6)
	fast := addTestSeed(placement, fastUplinkRate, len(placement.topology.trees)-1).member
	slow := addTestMember(placement.topology, wire.Cone, slowUplinkRate)
	placement.capacity.updateCapacity(slow)
	placement.placeNode(&slow.nodes[stripe.Fallback])
	if quota, expected := int(fast.nodes[stripe.Fallback].quota), placement.topology.settings.MaxFanOut; quota != expected || fast.spare < 0 {
		t.Errorf("the fast member has a picture quota of %d and %d bytes/s to spare, expected %d and at least 0", quota, fast.spare, expected)
	}
}

func TestSmallSeedIsReplacedOnceAFastUplinkIsSpare(t *testing.T) {
	placement := newTestPlacement(10e6)
	addTestSeed(placement, slowUplinkRate, stripe.Base)
	seed := addTestSeed(placement, slowUplinkRate, stripe.Base)
	placement.topology.attachNode(&addTestMember(placement.topology, wire.Cone, 0).nodes[stripe.Base], seed)
	for _, uplinkRate := range []int{slowUplinkRate, fastUplinkRate} {
		placement.capacity.updateCapacity(addTestMember(placement.topology, wire.Cone, uplinkRate))
		placement.topology.attachNode(seed, &seed.tree.root)
		if placement.improveNode(seed); (seed.quota == 0) != (uplinkRate == fastUplinkRate) {
			t.Errorf("the seed's quota is %d beside a spare uplink of %d bytes/s, expected 0 only beside the fast one", seed.quota, uplinkRate)
		}
	}
}

func TestSlowUplinkWithTheLowestDelayRelaysFirst(t *testing.T) {
	placement := newTestPlacement(10e6)
	for index, delay := range []time.Duration{30, 25, 10, 20} {
		member := addTestMember(placement.topology, wire.Cone, slowUplinkRate-100*index)
		member.accessDelay = delay * time.Millisecond
		placement.capacity.updateCapacity(member)
	}
	if picked := placement.pickSpareMember(&placement.topology.members[0].nodes[stripe.Fallback]); picked.accessDelay != 10*time.Millisecond {
		t.Errorf("the relay has an access delay of %v, expected 10ms", picked.accessDelay)
	}
}
