package attendee

import (
	"time"

	"example.com/meshrelay/internal/attendee/mesh"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/link/fallback"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/wire"
)

// peerDialTimeout allows several attempts at hole punching.
const peerDialTimeout = 1200 * time.Millisecond

// peerDialer implements mesh.Dialer.
type peerDialer struct{ *Attendee }

func (dialer peerDialer) DialSupplier(directive *wire.Directive, owner *mesh.Supplier) peerlink.Session {
	dialer.env.Logger.Debug("supplier dialed", "peer", directive.Peer, "stripes", directive.Stripes)
	if directive.UsesDataChannel && dialer.channels != nil {
		return dialer.channels.Dial(directive, owner)
	}
	request := session.DialRequest{RemoteKey: directive.Key, Endpoints: []node.Endpoint{{Address: directive.Address}}, Timeout: peerDialTimeout, Owner: owner}
	if dialer.connection.transport.ExcludesUDP() {
		request.PaddedBytes = fallback.ProbeBytes // A limit on the size of datagrams can apply on the LAN too.
	}
	return dialer.table.Dial(dialer.now, request)
}

func (dialer peerDialer) ExpectConsumer(directive *wire.Directive) {
	if directive.UsesDataChannel && dialer.channels != nil {
		dialer.channels.ExpectLink(directive.Peer)
		return
	}
	dialer.table.Punch(dialer.now, directive.Key, []node.Endpoint{{Address: directive.Address}}, peerDialTimeout)
}
