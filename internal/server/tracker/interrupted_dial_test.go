package tracker_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

func TestDialThatAMoveInterruptsKeepsTheSiteTogether(t *testing.T) {
	previous, next := newCell(t, 1, 4e6), newCell(t, 2, 4e6)
	previous.hasPages = true
	for range 30 {
		previous.addPeer(wire.Symmetric, "office", 50e6)
		previous.runTicks(1)
	}
	previous.runTicks(50)
	for _, moved := range previous.peers {
		moved.report.SiteRate, moved.report.SiteRoundTrip = 6e6, 4*time.Millisecond
		next.peers, next.peerByID[moved.id] = append(next.peers, moved), moved
		moved.member = next.tracker.AddMember(next.now, moved, moved.profile, &wire.Join{Level: moved.level, Suppliers: moved.suppliers}, &moved.report)
	}
	next.runTicks(20)
	last := next.peers[len(next.peers)-1]
	if !next.tracker.HandleFault(next.now, last.member, wire.Fault{Supplier: last.suppliers[stripe.Base], Stripes: stripe.Manifests, Reason: wire.UnreachableFault}) {
		t.Fatal("HandleFault returned false, expected an adopted supplier")
	}
	entryCount := 0
	for _, moved := range next.peers {
		if !moved.suppliers[stripe.Base].IsAttendee() {
			entryCount++
		}
	}
	if entryCount != 1 {
		t.Errorf("%d members have no neighbor for audio, expected 1", entryCount)
	}
}
