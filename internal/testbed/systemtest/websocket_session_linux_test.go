package systemtest_test

import (
	"context"
	"testing"
	"time"

	"github.com/coder/websocket"

	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/driver/streamwire"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/testbed/servertest"
	"example.com/meshrelay/internal/testbed/testutil"
)

// webSocketNetwork sends every packet on one WebSocket. A session table calls no other method.
type webSocketNetwork struct {
	node.Network
	webSocket *websocket.Conn
}

func (network webSocketNetwork) SendPacket(_ node.Endpoint, packet []byte) {
	_ = network.webSocket.Write(context.Background(), websocket.MessageBinary, streamwire.AppendPacket(nil, packet)) // The test pings it.
}

// startWebSocketSession authenticates webSocket to a cell with token. It then reads it, and keeps the session alive.
func startWebSocketSession(t *testing.T, webSocket *websocket.Conn, serverKey [32]byte, token string) {
	t.Helper()
	env, client := native.NewEnvironment(webSocketNetwork{webSocket: webSocket}, nil, nil), &servertest.Client{}
	table := session.NewTable(env, session.Config{Keypair: suite.DeriveKeypair(env.Suite, [32]byte{1, 2}), Handler: client})
	server := node.Endpoint{IsStream: true}
	table.Dial(native.ReadClock(), session.DialRequest{RemoteKey: serverKey, Endpoints: []node.Endpoint{server}, Credential: []byte(token), Timeout: testutil.Timeout})
	messages, confirmations := make(chan []byte, 1000), make(chan struct{}, 1)
	go func() {
		for _, message, err := webSocket.Read(t.Context()); err == nil; _, message, err = webSocket.Read(t.Context()) {
			messages <- message
		}
	}()
	go func() {
		for ticks := time.Tick(100 * time.Millisecond); t.Context().Err() == nil; {
			select {
			case <-ticks:
				table.HandleTimeout(native.ReadClock())
				for _, established := range client.Sessions {
					table.Send(established, wire.Ping{}.AppendTo(wire.AppendPacketHeader(nil, native.ReadClock())))
				}
			case message := <-messages:
				packets, _ := native.SplitMessage(nil, server, message)
				for _, packet := range packets {
					if _, isTransport := session.PeekPlaintext(packet.Data); isTransport && len(confirmations) == 0 {
						confirmations <- struct{}{}
					}
					table.HandlePacket(native.ReadClock(), server, packet.Data)
				}
			}
		}
	}()
	testutil.Receive(t, "the cell to confirm the session", confirmations)
}
