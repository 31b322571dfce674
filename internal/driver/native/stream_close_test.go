package native_test

import (
	"net/http/httptest"
	"testing"

	"example.com/meshrelay/internal/driver/streamwire"
)

// A request that was routed before a server stopped or reopened arrives at closed Streams.
func TestConnectionThatArrivesAfterCloseIsClosed(t *testing.T) {
	server := startStreamServer(t, httptest.NewServer)
	server.Streams.Close()
	for range 50 {
		if _, _, err := server.dialRaw(t, streamwire.StreamProtocol).Read(t.Context()); err == nil {
			t.Fatal("the connection delivered a message, expected it to be closed")
		}
	}
	if count := server.Streams.GetConnectionCount(); count != 0 {
		t.Errorf("connection count is %d, expected 0", count)
	}
}
