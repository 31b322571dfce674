package tracker

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/allocator"
)

func newTestTopology() *topology {
	created := newTopology(settings.GetDefaults(), rand.New(rand.NewPCG(1, 1)))
	created.now = clock.Instant(time.Hour)
	return created
}

// newTestCapacity returns the components up to uploadCapacity, with allowance in bytes per second.
func newTestCapacity(allowance float64) *uploadCapacity {
	topology := newTestTopology()
	budget := newServerBudget(topology)
	budget.setAllowance(allowance)
	capacity := newUploadCapacity(topology, budget, newGrowth(topology, budget))
	capacity.updateScarcity()
	return capacity
}

func newTestPlacement(allowance float64) *placement {
	capacity := newTestCapacity(allowance)
	topology, budget, growth := capacity.topology, capacity.budget, capacity.growth
	siteLoss := newSiteLoss(topology)
	server := &serverPlan{topology: topology, growth: growth, siteLoss: siteLoss, copies: &serverCopies{topology: topology}, canPreempt: true}
	allocateRate(server, allowance)
	return newPlacement(topology, budget, growth, capacity, siteLoss, server)
}

// allocateRate applies an allocation of rate, in bytes per second, to the copies of server.
func allocateRate(server *serverPlan, rate float64) {
	budget := allocator.Budget{AudioRate: rate, VideoRate: rate, LeafAudioRate: rate, LeafVideoRate: rate, FloorRate: rate, VideoShare: 1}
	tracker := Tracker{topology: server.topology, growth: server.growth, copies: server.copies}
	copies := tracker.AppendCopies(server.topology.now, nil, false)
	allocation := allocator.Allocate(server.topology.now, copies, allocator.Capacity{Send: budget, Resume: budget, Plan: budget, Admission: budget})
	tracker.ApplyAllocation(&allocation, copies)
}

// addTestMember adds an admitted member that needs audio, with uplinkRate in bytes per second.
func addTestMember(topology *topology, reachability wire.Reachability, uplinkRate int) *Member {
	profile := Profile{Reachability: reachability}
	for index := range profile.Key {
		profile.Key[index] = byte(topology.random.Uint32())
	}
	member := topology.insertMember(nil, profile)
	member.uplinkRate, member.uploadLimit, member.maxLevel = uplinkRate, math.MaxInt32, stripe.FullLevel
	member.lastReport, member.neededStripes = topology.now, stripe.GetMask(stripe.Base)
	topology.countLevel(member, 1)
	return member
}

func TestTopologyUpdatesWeightsAndLags(t *testing.T) {
	topology := newTestTopology()
	root := &topology.trees[stripe.Base].root
	seed, leaf := &addTestMember(topology, wire.Open, 1e6).nodes[stripe.Base], &addTestMember(topology, wire.Open, 1e6).nodes[stripe.Base]
	topology.attachNode(leaf, seed)
	topology.attachNode(seed, root)
	if seed.weight != 2 || leaf.lag <= seed.lag || leaf.lag >= detachedLag {
		t.Errorf("the seed has weight %d and lag %v, and its child lag %v, expected weight 2 and a higher finite lag", seed.weight, seed.lag, leaf.lag)
	}
	topology.orphanNode(seed)
	if leaf.lag != detachedLag || topology.getServerLoad() != 0 || len(topology.pending) != 1 {
		t.Errorf("lag is %v, server load %.0f and pending count %d, expected %v, 0 and 1", leaf.lag, topology.getServerLoad(), len(topology.pending), detachedLag)
	}
}

func TestCapacityTrimsVideoQuotasBeforeAudio(t *testing.T) {
	capacity := newTestCapacity(1e6)
	member := addTestMember(capacity.topology, wire.Open, 2e6)
	audio, video := &member.nodes[stripe.Base], &member.nodes[len(member.nodes)-1]
	capacity.setQuota(audio, 4)
	capacity.setQuota(video, 4)
	member.uplinkRate = 250_000
	capacity.updateCapacity(member)
	capacity.trimQuotas(member)
	if audio.quota != 4 || video.quota != 0 {
		t.Errorf("the quotas are %d for audio and %d for video, expected 4 and 0", audio.quota, video.quota)
	}
}

func TestServerPlanShedsVideoBeforeAudio(t *testing.T) {
	server := newTestPlacement(1e6).server
	member := addTestMember(server.topology, wire.Blocked, 0)
	audio, video := &member.nodes[stripe.Base], &member.nodes[len(member.nodes)-1]
	if !server.placeOnServer(audio, true) || !server.placeOnServer(video, true) {
		t.Fatal("placeOnServer is false, expected capacity for two stripes")
	}
	allocateRate(server, 1.5*float64(audio.tree.cost))
	server.topology.now = server.topology.now.Add(2 * time.Second)
	allocateRate(server, 1.5*float64(audio.tree.cost))
	if !audio.isOnServer() || video.isOnServer() {
		t.Errorf("the server feeds the stripes %b, expected only audio", member.serverStripes)
	}
}

func TestPlacementSeedsTheFastestUplink(t *testing.T) {
	placement := newTestPlacement(1e6)
	for _, uplinkRate := range []int{200_000, 2e6, 400_000} {
		placement.capacity.updateCapacity(addTestMember(placement.topology, wire.Open, uplinkRate))
	}
	own, expected := &placement.topology.members[0].nodes[stripe.Base], &placement.topology.members[1].nodes[stripe.Base]
	if !placement.placeNode(own) || own.parent != expected || !expected.isOnServer() {
		t.Errorf("the supplier is %x, expected the seed %x", own.getSupplierID(), expected.member.id)
	}
}

func TestLevelsDemoteBelowAnAbandonedStripe(t *testing.T) {
	placement := newTestPlacement(1e6)
	levels := newLevels(placement.topology, placement.budget, placement.growth, placement.capacity, placement.siteLoss, placement.server, placement)
	member := addTestMember(levels.topology, wire.Blocked, 0)
	if levels.promoteMember(member); member.level != stripe.FullLevel {
		t.Fatalf("the level is %d, expected %d", member.level, stripe.FullLevel)
	}
	levels.abandonNode(&member.nodes[len(member.nodes)-1])
	if expected := levels.topology.layout.GetLevelStripes(stripe.ThumbnailLevel); member.neededStripes != expected || member.serverStripes&^expected != 0 {
		t.Errorf("the member needs the stripes %b and has %b, expected at most %b", member.neededStripes, member.serverStripes, expected)
	}
}

func TestInitialPlanFollowsTheSpeakerBitrate(t *testing.T) {
	for _, test := range []struct{ bitrate, configuredCount, expectedCount, expectedCost int }{
		{600_000, 0, 4, 20_000}, {1_200_000, 0, 4, 40_000}, {2_400_000, 0, 8, 40_000}, {3_600_000, 0, 8, 60_000}, {2_400_000, 2, 2, 160_000},
	} {
		config := settings.GetDefaults()
		config.Speaker.Bitrate, config.Mesh.MainStripeCount = test.bitrate, test.configuredCount
		topology := newTopology(config, nil)
		if count, cost := int(topology.layout.MainCount), topology.trees[len(topology.trees)-1].cost; count != test.expectedCount || cost != test.expectedCost {
			t.Errorf("main video has %d stripes of %d bytes/s, expected %+v", count, cost, test)
		}
	}
}
