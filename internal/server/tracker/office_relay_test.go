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

// newRelayedOffice returns a relay and its pages, which reach no other page.
func newRelayedOffice(t *testing.T) (meeting *cell, relay *peer, pages []*peer) {
	t.Helper()
	meeting = newCell(t, 1, 50e6)
	for index := range 13 {
		meeting.addsOfficeRelay, meeting.hasPages = index == 0, index > 0
		meeting.addPeer(wire.Symmetric, "office", 20e6)
		report := &meeting.peers[index].report
		if report.SiteRate, report.SiteRoundTrip = 100e6, time.Millisecond; meeting.hasPages {
			report.UploadLimit = 0 // No probe can pair such pages.
		}
		meeting.tracker.HandleReport(meeting.now, meeting.peers[index].member, report)
	}
	meeting.runTicks(50)
	return meeting, meeting.peers[0], meeting.peers[1:]
}

func TestOnlyOfficeRelayKeepsItsPagesWhenItsVideoStarves(t *testing.T) {
	meeting, relay, pages := newRelayedOffice(t)
	const thumbnailIndex = stripe.Fallback + 1
	for _, page := range pages {
		meeting.tracker.HandleFault(meeting.now, page.member, wire.Fault{Supplier: relay.id, Stripes: stripe.GetMask(thumbnailIndex), Reason: wire.StarvedFault})
	}
	meeting.runTicks(10)
	for _, page := range pages {
		for index := range meeting.tracker.GetLayout().GetLevelStripes(stripe.FullLevel).IterateIndices() {
			if page.suppliers[index] != relay.id {
				t.Fatalf("stripe %d of page %x has the supplier %x, expected the relay %x", index, page.id, page.suppliers[index], relay.id)
			}
		}
	}
}

func TestOneAgentDoesNotTakeOverFromAStarvingOfficeRelay(t *testing.T) {
	meeting, relay, pages := newRelayedOffice(t)
	meeting.hasPages = false
	meeting.addPeer(wire.Symmetric, "office", 20e6)
	meeting.runTicks(10)
	const thumbnailIndex = stripe.Fallback + 1
	for _, page := range pages {
		meeting.tracker.HandleFault(meeting.now, page.member, wire.Fault{Supplier: relay.id, Stripes: stripe.GetMask(thumbnailIndex), Reason: wire.StarvedFault})
	}
	meeting.runTicks(10)
	for _, page := range pages {
		if supplier := page.suppliers[stripe.Base]; supplier == wire.ServerSupplier {
			t.Fatalf("page %x takes its audio from the server, expected a supplier in its office", page.id)
		}
	}
	if weight := relay.member.GetWeight(stripe.Base); weight <= len(pages) {
		t.Errorf("the relay's subtree has %d members, expected itself and at least the %d pages", weight, len(pages))
	}
}
