package session_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/link/session"
)

func TestPaddedHandshakeOfPeersNeedsItsLengthInBothDirections(t *testing.T) {
	const paddedBytes = 464
	for _, path := range []struct{ outboundMTU, inboundMTU, expectedCount int }{{464, 464, 1}, {463, 464, 0}, {464, 463, 0}} {
		network := newNetwork(suite.Standard{})
		consumer, supplier := network.addHost("192.0.2.1:1000", false), network.addHost("192.0.2.2:2000", false)
		network.filter = func(packet *datagram) bool {
			if packet.source == consumer.endpoint {
				return len(packet.data) <= path.outboundMTU
			}
			return len(packet.data) <= path.inboundMTU
		}
		consumer.table.Dial(network.now, session.DialRequest{RemoteKey: supplier.keypair.Public, Endpoints: []node.Endpoint{supplier.endpoint}, PaddedBytes: paddedBytes})
		network.advanceTime(time.Minute)
		if count := len(consumer.established); count != path.expectedCount {
			t.Errorf("with %+v, %d sessions are established", path, count)
		}
	}
}
