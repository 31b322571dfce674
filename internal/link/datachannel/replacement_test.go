package datachannel_test

import (
	"net/netip"
	"testing"

	"example.com/meshrelay/internal/link/datachannel"
	"example.com/meshrelay/internal/protocol/media/stripe"
)

func selectAnyServer(netip.AddrPort) bool { return true }

func TestReplacementOfAnAssociationLosesNoMessage(t *testing.T) {
	// With 100 lost offers the replacement fails, and the first association stays.
	for lostCount, expectedID := range map[int]datachannel.AssociationID{0: 2, 1: 2, 100: 1} {
		network := newNetwork()
		network.dialWithTicket(stripe.GetMask(4), false)
		network.advance(datachannel.DialTimeout)
		network.consumer.lostSignalCount = len(network.consumer.signals) + lostCount
		network.consumer.ReplaceAssociations(selectAnyServer)
		for sentCount := range uint32(2 * datachannel.DialTimeout / stepDuration) {
			network.supplier.established[0].Send([]byte{1}, true)
			network.advance(stepDuration)
			if counters := network.consumer.counters; len(counters) != int(sentCount)+1 || counters[sentCount] != sentCount {
				t.Fatalf("with %d lost offers the counters are %v, expected 0 to %d", lostCount, counters, sentCount)
			}
		}
		for _, own := range []*end{network.consumer, network.supplier} {
			if len(own.remotes) != 1 || own.remotes[expectedID] == nil || len(own.established) != 1 || len(own.closed) != 0 {
				t.Errorf("with %d lost offers the associations are %v and %d links have closed, expected only association %d and none",
					lostCount, own.remotes, len(own.closed), expectedID)
			}
		}
	}
}

func TestCloseLinksReleasesAPendingReplacement(t *testing.T) {
	network := newNetwork()
	network.dialWithTicket(videoStripes, false)
	network.advance(datachannel.DialTimeout)
	network.consumer.ReplaceAssociations(selectAnyServer)
	network.consumer.CloseLinks(selectAnyServer)
	if own := network.consumer; len(own.remotes) != 0 || len(own.closed) != 1 {
		t.Errorf("%d associations are open and %d links have closed, expected 0 and 1", len(own.remotes), len(own.closed))
	}
}
