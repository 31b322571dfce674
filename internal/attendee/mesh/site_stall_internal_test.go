package mesh

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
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
