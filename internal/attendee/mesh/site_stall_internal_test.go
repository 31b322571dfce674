package mesh

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

func TestSilentSupplierInTheSiteIsKeptUntilItsReplacementDelivers(t *testing.T) {
	for name, testCase := range map[string]struct {
		isLocal bool
		reason  wire.FaultReason
		isKept  bool
	}{"silent in the site": {true, wire.SilentFault, true}, "silent outside": {false, wire.SilentFault, false}, "slow in the site": {true, wire.SlowFault, false}} {
		shared := &sharedState{}
		suppliers, faulty := supplierSet{sharedState: shared, table: &stripeTable{sharedState: shared}}, &Supplier{isLocal: testCase.isLocal}
		state := &suppliers.table.states[stripe.Fallback]
		*state = stripeState{supplier: faulty, hasDelivered: true, isFaulty: true, faultReason: testCase.reason}
		suppliers.assignStripes(&wire.Directive{Peer: wire.ServerSupplier, Stripes: stripe.GetMask(stripe.Fallback)})
		if isKept := state.previous == faulty; isKept != testCase.isKept {
			t.Errorf("a supplier that is %s is kept: %t, expected %t", name, isKept, testCase.isKept)
		}
	}
}

func TestDataChannelOnALANIsNotReportedWithinAStallOfWiFi(t *testing.T) {
	const stallDuration = 200 * time.Millisecond
	now := clock.Instant(time.Minute)
	table := stripeTable{sharedState: &sharedState{now: now, activeSince: 1}, uplink: &uplinkState{site: sitePath{roundTrip: time.Millisecond}}}
	supplier := &Supplier{isLocal: true, usesDataChannel: true, granted: stripe.Manifests, demanded: stripe.Manifests}
	supplier.Link.LastReceive = now.Add(-stallDuration)
	table.states[stripe.Fallback].supplier = supplier
	if delay := silenceTimeout + table.superviseLANFlow(stripe.Fallback); delay <= stallDuration {
		t.Errorf("the supplier is reported after a silence of %v, expected more than %v", delay, stallDuration)
	}
}

func TestLANVideoIsSilentOnlyIfAllOfItsSuppliersAre(t *testing.T) {
	now, video := clock.Instant(time.Minute), stripe.GetMask(stripe.Fallback)
	newSupplier := func(isLocal bool, stripes stripe.Mask, silence time.Duration) *Supplier {
		return &Supplier{isLocal: isLocal, demanded: stripes, Link: peerlink.Link{LastReceive: now.Add(-silence)}}
	}
	for name, testCase := range map[string]struct {
		neighbors []*Supplier
		isSilent  bool
	}{
		"silent supplier":         {[]*Supplier{newSupplier(true, video, time.Second), newSupplier(false, stripe.Manifests, 0)}, true},
		"working supplier":        {[]*Supplier{newSupplier(true, video, 0)}, false},
		"video from outside":      {[]*Supplier{newSupplier(true, video, time.Second), newSupplier(false, video, time.Second)}, false},
		"audio without any video": {[]*Supplier{newSupplier(true, stripe.Manifests, time.Second)}, false},
	} {
		suppliers := supplierSet{sharedState: &sharedState{now: now}, uplink: &uplinkState{site: sitePath{roundTrip: time.Millisecond}}, neighbors: testCase.neighbors}
		if isSilent := suppliers.isLANVideoSilent(); isSilent != testCase.isSilent {
			t.Errorf("%s: isLANVideoSilent is %t, expected %t", name, isSilent, testCase.isSilent)
		}
	}
}

func TestLateChunksOnALANCountOnlyWhereALowerLevelHelps(t *testing.T) {
	now := clock.Instant(time.Minute)
	for name, testCase := range map[string]struct {
		isLocal        bool
		downlink       downlinkState
		isLateUpstream bool
	}{
		"supplier on the LAN": {true, downlinkState{}, true},
		"policed path":        {true, downlinkState{limit: 1, isLANPathPoliced: true}, true},
		"supplier outside":    {false, downlinkState{}, false},
		"narrow downlink":     {true, downlinkState{limit: 1}, false},
		"congested site":      {true, downlinkState{siteCongestionEnd: now + 1}, false},
	} {
		uplink := &uplinkState{site: sitePath{roundTrip: time.Millisecond}}
		suppliers := supplierSet{sharedState: &sharedState{now: now}, uplink: uplink, downlink: &testCase.downlink, table: &stripeTable{uplink: uplink}}
		if actual := suppliers.isLateUpstream(&stripeState{supplier: &Supplier{isLocal: testCase.isLocal}}); actual != testCase.isLateUpstream {
			t.Errorf("%s: isLateUpstream is %t, expected %t", name, actual, testCase.isLateUpstream)
		}
	}
}
