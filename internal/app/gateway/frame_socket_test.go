package gateway_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/coder/websocket"
	"github.com/pion/webrtc/v4"

	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestFrameSocketNeedsTheSessionsTokenAndRefusesAShortMessage(t *testing.T) {
	test := newFixture(t, gateway.Config{IsLocalOnly: true})
	test.ingest.MountFrameSocket(test.mux, "/whip")
	server := httptest.NewServer(test.mux)
	t.Cleanup(server.Close)
	openSocket := func(path, token string, expectedStatus int) *websocket.Conn {
		socket, response, err := websocket.Dial(t.Context(), server.URL+path+"/frames", &websocket.DialOptions{Subprotocols: []string{token}}) //nolint:bodyclose // Dial closes it.
		if response == nil || response.StatusCode != expectedStatus {
			t.Fatalf("the error is %v, expected the status %d", err, expectedStatus)
		}
		return socket
	}
	sessionPath := test.connectClient(test.newPublisher(webrtc.MimeTypeOpus).PeerConnection, "/whip")
	openSocket(sessionPath, "wrong", http.StatusUnauthorized)
	openSocket("/whip/unknown", validToken, http.StatusNotFound)
	socket := openSocket(sessionPath, validToken, http.StatusSwitchingProtocols)
	t.Cleanup(func() { _ = socket.CloseNow() })
	testutil.CheckNoError(t, socket.Write(t.Context(), websocket.MessageBinary, []byte{1}))
	testutil.WaitUntil(t, "the session has ended with a refusal", func() bool {
		status := test.ingest.GetStatus()
		return status.SessionID == "" && strings.Contains(status.Refusal, "expected at least 8")
	})
}
