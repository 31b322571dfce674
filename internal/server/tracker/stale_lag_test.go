package tracker_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/tracker"
)

// A page joins again when STUN has answered. Its only round trip so far may include a stall of its start.
func TestMemberReturnsToALANSupplierThatJoinedWithALongRoundTrip(t *testing.T) {
	const ticksPerSecond = int(time.Second / tracker.TickInterval)
	meeting := newCell(t, 1, 2e6)
	meeting.hasPages = true
	meeting.addPeer(wire.Cone, "home", 1e6)
	supplier := meeting.peers[0]
	meeting.tracker.RemoveMember(meeting.now, supplier.member, false)
	supplier.report.RoundTrip = 400 * time.Millisecond
	supplier.member = meeting.tracker.AddMember(meeting.now, supplier, supplier.profile, &wire.Join{}, &supplier.report)
	meeting.runTicks(ticksPerSecond)
	supplier.report.RoundTrip = 20 * time.Millisecond
	meeting.runTicks(10 * ticksPerSecond)

	meeting.addPeer(wire.Blocked, "home", 0)
	receiver := meeting.peers[1]
	receiver.report.UploadLimit = 0
	meeting.runTicks(2 * ticksPerSecond)
	fault := wire.Fault{Supplier: supplier.id, Stripes: ^stripe.Mask(0), Reason: wire.UnreachableFault}
	if !meeting.tracker.HandleFault(meeting.now, receiver.member, fault) {
		t.Fatal("HandleFault is false, expected that the receiver pulls from the supplier")
	}
	meeting.runTicks(20 * ticksPerSecond)
	if stripes := receiver.member.GetServerStripes(); stripes != 0 {
		t.Errorf("20s after one fault, the receiver takes the stripes %b from the server, expected none", stripes)
	}
}
