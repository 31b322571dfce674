package mesh

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/store"
)

func TestChunkIsQueuedAtASupplierOnlyWhileThatSendsEarlierOnes(t *testing.T) {
	const now, announceTime = clock.Instant(time.Minute), clock.Instant(time.Second)
	chunks := chunkRepairer{sharedState: &sharedState{now: now, serverRoundTrip: 60 * time.Millisecond}}
	for name, testCase := range map[string]struct {
		state    stripeState
		waitTime time.Duration
		expected bool
	}{
		"same frame":    {stripeState{supplier: &Supplier{}, newestAnnounce: announceTime, lastDelivery: now}, 0, true},
		"earlier frame": {stripeState{supplier: &Supplier{}, newestAnnounce: announceTime - 1, lastDelivery: now}, 170 * time.Millisecond, true},
		"near the skip": {stripeState{supplier: &Supplier{}, newestAnnounce: announceTime, lastDelivery: now}, 190 * time.Millisecond, false},
		"later frame":   {stripeState{supplier: &Supplier{}, newestAnnounce: announceTime + 1, lastDelivery: now}, 0, false},
		"silent":        {stripeState{supplier: &Supplier{}, newestAnnounce: announceTime, lastDelivery: now.Add(-silenceTimeout)}, 0, false},
		"no neighbor":   {stripeState{newestAnnounce: announceTime, lastDelivery: now}, 0, false},
	} {
		if isQueued := chunks.isQueuedAtSupplier(&store.Entry{AnnounceTime: announceTime}, &testCase.state, now.Add(-testCase.waitTime)); isQueued != testCase.expected {
			t.Errorf("%s: isQueuedAtSupplier is %t after %v, expected %t", name, isQueued, testCase.waitTime, testCase.expected)
		}
	}
}

func TestThumbnailWaitsForItsSupplierOnlyBesideThePictureWithoutSpareBudget(t *testing.T) {
	layout := stripe.Layout{ThumbnailCount: 2, MainCount: 4}
	for _, testCase := range []struct {
		level                    stripe.Level
		hasSpareBudget, expected bool
	}{{stripe.ThumbnailLevel, false, true}, {stripe.ThumbnailLevel, true, false}, {stripe.FullLevel, false, false}} {
		chunks := chunkRepairer{
			sharedState: &sharedState{store: &store.Store{Layout: layout}, hasSpareBudget: testCase.hasSpareBudget},
			table:       &stripeTable{tracked: layout.GetLevelStripes(testCase.level)},
		}
		if actual := chunks.prefersDelayToRescue(stripe.Fallback + 1); actual != testCase.expected {
			t.Errorf("prefersDelayToRescue is %t for %+v", actual, testCase)
		}
	}
}
