package cell

import (
	"math"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/store"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/tracker"
)

func TestOnlyASmallEarlyBatchOfALargeFundedCellIsPaired(t *testing.T) {
	for name, change := range map[string]func(feeds *feeder, parsed *manifest.Manifest){
		"":             func(*feeder, *manifest.Manifest) {},
		"small cell":   func(feeds *feeder, _ *manifest.Manifest) { feeds.planner.streams.streamCount-- },
		"no credit":    func(feeds *feeder, _ *manifest.Manifest) { feeds.planner.funding.state = awaitingCredit },
		"key frame":    func(feeds *feeder, _ *manifest.Manifest) { feeds.items = append(feeds.items, batchItem{}) },
		"late chunk":   func(_ *feeder, parsed *manifest.Manifest) { parsed.Runs[0].CaptureTime-- },
		"long periods": func(_ *feeder, parsed *manifest.Manifest) { parsed.IsBatched = true },
		"no media":     func(_ *feeder, parsed *manifest.Manifest) { parsed.IsIdle = true },
	} {
		feeds := feeder{cellState: &cellState{}, planner: &loadPlanner{streams: &streamMeter{streamCount: minPairingMemberCount}}, items: make([]batchItem, maxPairedItemCount)}
		parsed := manifest.Manifest{Runs: []manifest.Run{{CaptureTime: feeds.now.Add(-maxCoalescedAge)}}}
		if change(&feeds, &parsed); feeds.canPairBatch(&parsed) != (name == "") {
			t.Errorf("canPairBatch is %t with the change %q, expected true only without one", name != "", name)
		}
	}
}

func TestServerFedLeafWaitsForEverySecondBatch(t *testing.T) {
	planner := newCohortPlanner(t, 0)
	planner.tracker.SetLimits(tracker.Limits{AdmissionRate: 100e6, FloorRate: 100e6, FeedRate: math.Inf(1)})
	leaf := &client{stream: streamState{isInUse: true}}
	report := wire.Report{MaxLevel: stripe.FullLevel, RoundTrip: 30 * time.Millisecond}
	leaf.member = planner.tracker.AddMember(planner.now, leaf, tracker.Profile{Key: [32]byte{255}, Reachability: wire.Blocked, IsPage: true}, &wire.Join{}, &report)
	for range 10 * ticksPerSecond {
		planner.now = planner.now.Add(tickInterval)
		planner.tracker.HandleReport(planner.now, leaf.member, &report)
		planner.tracker.HandleTick(planner.now, 100e6)
	}
	leaf.granted = leaf.getPlannedStripes()
	feeds := feeder{cellState: planner.cellState, items: []batchItem{{key: 7, stripes: leaf.granted}}}
	for _, testCase := range []struct {
		serial     uint32
		height     uint8
		isDeferred bool
	}{{1, 0, true}, {2, 0, false}, {3, 1, false}} {
		leaf.height, leaf.deferredCount, leaf.backlog = testCase.height, 0, nil
		isDeferred := feeds.deferBatch(leaf, &store.Record{Serial: testCase.serial})
		if isKept := leaf.deferredCount == 1 && len(leaf.backlog) == 1; isDeferred != testCase.isDeferred || isKept != isDeferred {
			t.Errorf("%+v with the stripes %v: isDeferred is %t and isKept %t, expected both %t", testCase, leaf.granted, isDeferred, isKept, testCase.isDeferred)
		}
	}
}
