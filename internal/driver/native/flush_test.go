package native_test

import (
	"net/http/httptest"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
)

// The machine writes the first packets itself, and is then saturated, so that other goroutines write the rest.
func TestFlushOfManyConnectionsKeepsTheOrderOfEach(t *testing.T) {
	server := startStreamServer(t, httptest.NewServer)
	clients := map[node.Endpoint]*testHost{}
	for range 70 {
		client, source := server.connectClient(t, server.httpServer.Client())
		clients[source] = client
	}
	packets := makePackets(700, 1, node.MaxPacketBytes, 40, 900, 2)
	for index, packet := range packets {
		server.Call(func(clock.Instant) {
			for source := range clients {
				server.SendPacket(source, packet)
			}
			if index%3 == 1 {
				time.Sleep(200 * time.Millisecond) // It counts as busy time.
			}
		})
	}
	for _, client := range clients {
		client.expectPackets(t, packets...)
	}
}
