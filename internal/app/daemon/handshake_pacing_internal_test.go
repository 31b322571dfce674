package daemon

import (
	"crypto/tls"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/coder/websocket"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock"
)

func TestOnlyTheHandshakesOfWebSocketsWaitForTheBudget(t *testing.T) {
	const expectedCount = 3
	var reservationCount atomic.Int32
	listener := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if accepted, err := websocket.Accept(writer, request, nil); err == nil {
			_ = accepted.CloseNow()
		}
	}))
	listener.EnableHTTP2, listener.TLS = true, paceHandshakes(&tls.Config{MinVersion: tls.VersionTLS12, NextProtos: []string{"h2", "http/1.1"}},
		func(clock.Instant) bool { return reservationCount.Add(1) >= expectedCount })
	listener.StartTLS()
	defer listener.Close()
	caFile := filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(caFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: listener.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	apiClient, err := httpapi.NewClient(caFile)
	if err != nil {
		t.Fatal(err)
	}
	for name, client := range map[string]*http.Client{"API": apiClient, "HTTP/2": listener.Client()} {
		response, err := client.Do(newGetRequest(t, listener.URL))
		if err != nil {
			t.Fatal(err)
		}
		_ = response.Body.Close()
		if count := reservationCount.Load(); count != 0 {
			t.Fatalf("the %s client caused %d reservations, expected 0", name, count)
		}
	}
	//nolint:bodyclose // The WebSocket owns the response body.
	webSocket, _, err := websocket.Dial(t.Context(), listener.URL, &websocket.DialOptions{HTTPClient: apiClient})
	if err != nil {
		t.Fatal(err)
	}
	_ = webSocket.CloseNow()
	if count := reservationCount.Load(); count != expectedCount {
		t.Errorf("the WebSocket opened after %d reservations, expected %d", count, expectedCount)
	}
}

func newGetRequest(t *testing.T, url string) *http.Request {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	if err != nil {
		t.Fatal(err)
	}
	return request
}
