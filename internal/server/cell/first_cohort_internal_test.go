package cell

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/allocator"
	"example.com/meshrelay/internal/server/egress"
	"example.com/meshrelay/internal/server/tracker"
)

type discardingOutbox struct{}

func (discardingOutbox) SendDirective(*tracker.Member, wire.Directive) {}

// newCohortPlanner returns the planner of a cell that awaits the credit of 60 pages, while queuedCount connections wait.
func newCohortPlanner(t *testing.T, queuedCount int) *loadPlanner {
	t.Helper()
	const floorRate = 1.9e6
	shared := &cellState{now: clock.Instant(time.Hour), config: Config{Settings: settings.GetDefaults()}}
	pool := egress.NewPool(shared.now, egress.PoolConfig{CapShare: 0.25, ServerCount: 1, CellCount: 1, ProcessID: 1})
	shared.budget, shared.tracker = egress.NewBudget(pool, 0), tracker.New(shared.config.Settings, rand.New(rand.NewPCG(1, 1)), discardingOutbox{})
	shared.store.Reset(shared.tracker.GetLayout(), 0)
	shared.tracker.SetLimits(tracker.Limits{AdmissionRate: floorRate, FloorRate: floorRate, FeedRate: math.Inf(1), IsOnFloor: true, IsAwaitingCredit: true, QueuedCount: queuedCount})
	budget := allocator.Budget{AudioRate: floorRate, VideoRate: floorRate, LeafAudioRate: floorRate, LeafVideoRate: floorRate, FloorRate: floorRate, VideoShare: 1}
	shared.tracker.ApplyAllocation(&allocator.Allocation{Capacity: allocator.Capacity{Send: budget, Resume: budget, Plan: budget, Admission: budget, CanEarn: true}}, nil)
	shared.tracker.HandleTick(shared.now, floorRate)
	for index := range 60 {
		report := wire.Report{UplinkRate: 50e6 / 8, UploadLimit: math.MaxInt32, MaxLevel: stripe.FullLevel, RoundTrip: 30 * time.Millisecond}
		shared.tracker.AddMember(shared.now, &client{}, tracker.Profile{Key: [32]byte{byte(index + 1)}, Reachability: wire.Cone, IsPage: true}, &wire.Join{}, &report)
	}
	for range 2 * ticksPerSecond {
		shared.now = shared.now.Add(tickInterval)
		pool.DistributeIncome(shared.now, nil)
		shared.tracker.HandleTick(shared.now, floorRate)
	}
	for range queuedCount {
		pool.ReserveHandshake(shared.now, &egress.HandshakeTicket{}, streamHandshakeBytes)
	}
	shared.budget.ReportUsage(shared.now, egress.CellUsage{})
	if shared.tracker.GetSeedLoad() == 0 {
		t.Fatal("the seed load is 0, expected a cohort with seeds")
	}
	planner := &loadPlanner{cellState: shared, gate: &egressGate{cellState: shared}, viewerLevelCounts: &[stripe.LevelCount]int{}, funding: funding{state: awaitingCredit}}
	planner.allocation = &allocationLoop{cellState: shared, planner: planner}
	return planner
}

func TestCellRequestsKeyFramesOfAllVideoForAFirstCohort(t *testing.T) {
	runs := []manifest.Run{{Stream: media.StreamID{Kind: media.Audio}}, {Stream: media.StreamID{Kind: media.MainVideo}}, {Stream: media.StreamID{Kind: media.ThumbnailVideo}}}
	for queuedCount, expected := range map[int][]media.StreamID{0: nil, 5000: {runs[1].Stream, runs[2].Stream}} {
		planner := newCohortPlanner(t, queuedCount)
		var requested []media.StreamID
		planner.config.RequestKeyFrame = func(stream media.StreamID) { requested = append(requested, stream) }
		(&Cell{cellState: planner.cellState, planner: planner}).requestKeyFrames(&manifest.Manifest{Runs: runs})
		if !slices.Equal(requested, expected) {
			t.Errorf("with %d queued connections key frames were requested of %v, expected %v", queuedCount, requested, expected)
		}
	}
}
