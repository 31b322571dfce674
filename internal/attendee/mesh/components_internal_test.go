package mesh

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/store"
)

func TestConsumerSetSendsToRelaysFirst(t *testing.T) {
	var consumers consumerSet
	leaf, relay, base := &Consumer{}, &Consumer{height: 1}, stripe.GetMask(stripe.Base)
	consumers.setGranted(leaf, base)
	consumers.setGranted(relay, base)
	if height := consumers.getHeight(base); height != 2 || !slices.Equal(consumers.receivers[stripe.Base], []*Consumer{relay, leaf}) {
		t.Errorf("the height is %d and the receivers are %v, expected 2 and the relay before the leaf", height, consumers.receivers[stripe.Base])
	}
	consumers.setGranted(relay, 0)
	if height := consumers.getHeight(base); height != 1 {
		t.Errorf("the height is %d with only a leaf, expected 1", height)
	}
}

func TestStripeTableLeasesManifestsOnlyWithoutAWorkingPath(t *testing.T) {
	for name, testCase := range map[string]struct {
		second     stripeState
		needsLease bool
	}{
		"absent":     {stripeState{}, true},
		"delivering": {stripeState{hasDelivered: true}, false},
		"stalled":    {stripeState{hasDelivered: true, stallTime: 1}, true},
		"leased":     {stripeState{isLeased: true}, false},
	} {
		table := stripeTable{sharedState: &sharedState{}}
		table.states[stripe.SecondBase] = testCase.second
		if needsLease := table.needsLease(stripe.Base); needsLease != testCase.needsLease {
			t.Errorf("needsLease is %t with the second path %s, expected %t", needsLease, name, testCase.needsLease)
		}
	}
}

func TestUplinkBooksOnlyBytesThatLeaveByTheirDeadline(t *testing.T) {
	uplink := uplinkState{sharedState: &sharedState{}}
	byteCount, deadline := uplink.getPacingRate()/10, clock.Instant(0).Add(250*time.Millisecond)
	for index, expected := range []bool{true, true, false} {
		if isBooked := uplink.bookUplink(&Consumer{}, byteCount, deadline); isBooked != expected {
			t.Errorf("booking %d of 100 ms with a deadline of 250 ms returned %t, expected %t", index, isBooked, expected)
		}
	}
}

func TestRequestWindowClosesAfterOneTimeoutWithoutAnAnswer(t *testing.T) {
	const timeout, allStripes = 100 * time.Millisecond, ^stripe.Mask(0)
	var window requestWindow
	now, video := clock.Instant(time.Second), stripe.GetMask(stripe.Fallback)
	for index, step := range []struct{ requested, expected stripe.Mask }{
		{video, allStripes}, {video, stripe.Manifests}, {stripe.Manifests, stripe.Manifests}, {stripe.Manifests, 0},
	} {
		window.addRequest(now, step.requested)
		now = now.Add(timeout / 2)
		if open := window.getOpenStripes(now, timeout); open != step.expected {
			t.Errorf("the open stripes are %b after request %d, expected %b", open, index, step.expected)
		}
	}
}

type streamSession struct{ peerlink.Session }

func (streamSession) GetEndpoint() node.Endpoint { return node.Endpoint{IsStream: true} }

func TestNoVideoIsRequestedOnTCPWhileAudioIsLate(t *testing.T) {
	shared := &sharedState{store: &store.Store{}}
	suppliers := supplierSet{sharedState: shared, table: &stripeTable{sharedState: shared, tracked: stripe.Manifests}, server: NewServerSupplier(0, streamSession{}, 0)}
	for manifestAge, expected := range map[time.Duration]stripe.Mask{20 * time.Millisecond: ^stripe.Mask(0), 300 * time.Millisecond: stripe.Manifests} {
		shared.regionNow = clock.Instant(manifestAge)
		if open := suppliers.getOpenStripes(); open != expected {
			t.Errorf("the open stripes are %b with a manifest of age %v, expected %b", open, manifestAge, expected)
		}
	}
}

func TestBatchQueuesEachConsumersManifestsTogether(t *testing.T) {
	first, second := &Consumer{granted: stripe.Manifests}, &Consumer{granted: stripe.Manifests}
	consumers := consumerSet{sharedState: &sharedState{}, upload: &uploader{}, connected: []*Consumer{first, second}, batch: manifestBatch{isEnabled: true}}
	// The first batch is the last third of an interval, as after a change of supplier.
	for serial := range uint32(5) {
		start := clock.Instant(time.Duration(serial+2) * batchInterval / 3)
		consumers.forwardManifest(&store.Record{Serial: serial, Start: start, End: start.Add(batchInterval / 3)})
	}
	var order []*Consumer
	for _, queued := range consumers.upload.queues[internetPath][manifestQueue].items {
		order = append(order, queued.consumer)
	}
	if expected := []*Consumer{first, second, first, first, first, second, second, second}; !slices.Equal(order, expected) {
		t.Errorf("the queue holds manifests for %v, expected %v", order, expected)
	}
}

func TestBacklogOfASitesUplinkDelaysNoConsumerOnItsLAN(t *testing.T) {
	for limit, isDelayExpected := range map[int]bool{0: false, 500_000: true} {
		upload := uploader{uplink: &uplinkState{sharedState: &sharedState{}, site: sitePath{roundTrip: time.Millisecond}, limit: limit}}
		upload.queueItem(mainQueue, &Consumer{}, 0, 0)
		if backlog := upload.getBacklog(&Consumer{isLocal: true}); backlog > 0 != isDelayExpected {
			t.Errorf("the LAN's backlog is %v with the upload limit %d, expected a delay: %t", backlog, limit, isDelayExpected)
		}
	}
}
