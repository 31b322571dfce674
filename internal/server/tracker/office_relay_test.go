package tracker_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

func TestEveryMemberOfOfficesWithRelaysHasPathAfterRandomFaults(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			meeting := newCell(t, seed, 5e6)
			for range 60 {
				for range 3 {
					kind, reachability := meeting.random.IntN(12), []wire.Reachability{wire.Symmetric, wire.Blocked}[meeting.random.IntN(2)]
					meeting.addsOfficeRelay, meeting.hasPages = kind == 0, kind > 1
					meeting.addPeer(reachability, fmt.Sprint("site ", reachability), 20e6)
					report := &meeting.peers[len(meeting.peers)-1].report
					report.SiteRate, report.SiteRoundTrip = 5e6, time.Millisecond
				}
				meeting.removePeer(meeting.random.IntN(len(meeting.peers)))
				for range 3 {
					faulty, index := meeting.peers[meeting.random.IntN(len(meeting.peers))], meeting.random.IntN(meeting.tracker.GetLayout().GetCount())
					reason := wire.FaultReason(meeting.random.IntN(wire.FaultReasonCount))
					meeting.tracker.HandleFault(meeting.now, faulty.member, wire.Fault{Supplier: faulty.suppliers[index], Stripes: stripe.GetMask(index), Reason: reason})
				}
				meeting.allowance = 300_000 + 4e6*meeting.random.Float64()
				meeting.runTicks(2)
			}
			meeting.allowance = 20e6
			meeting.runTicks(60)
			meeting.checkPaths(0)
		})
	}
}
