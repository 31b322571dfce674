package session_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/link/session"
)

func TestInitiationIsRepeatedOnlyOnAnOpenStream(t *testing.T) {
	network, client, server := newPair()
	state, sentCount := node.StreamConnecting, 0
	network.filter = func(*datagram) bool { sentCount++; return false }
	env := newEnvironment(client, network.primitives, 1)
	env.GetStreamState = func(node.Endpoint) node.StreamState { return state }
	client.table = session.NewTable(env, session.Config{Keypair: client.keypair, Handler: client})
	client.table.Dial(network.now, session.DialRequest{RemoteKey: server.keypair.Public, Endpoints: []node.Endpoint{{Address: server.endpoint.Address, IsStream: true}}})
	network.advanceTime(3 * time.Second)
	state = node.StreamOpen
	if network.advanceTime(300 * time.Millisecond); sentCount != 1 {
		t.Errorf("%d initiations were sent until 300 ms after the stream opened, expected 1", sentCount)
	}
	if network.advanceTime(300 * time.Millisecond); sentCount != 2 {
		t.Errorf("%d initiations were sent until 600 ms after the stream opened, expected 2", sentCount)
	}
}
