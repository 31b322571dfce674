package native_test

import (
	"net/http/httptest"
	"testing"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
)

// Most of these connections are written by other goroutines than the machine's.
func TestFlushOfManyConnectionsKeepsTheOrderOfEach(t *testing.T) {
	server := startStreamServer(t, httptest.NewServer)
	clients := map[node.Endpoint]*testHost{}
	for range 70 {
		client, source := server.connectClient(t, server.httpServer.Client())
		clients[source] = client
	}
	packets := makePackets(700, 1, node.MaxPacketBytes, 40, 900, 2)
	for _, packet := range packets {
		server.Call(func(clock.Instant) {
			for source := range clients {
				server.SendPacket(source, packet)
			}
		})
	}
	for _, client := range clients {
		client.expectPackets(t, packets...)
	}
}
