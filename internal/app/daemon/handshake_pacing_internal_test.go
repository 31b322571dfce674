package daemon

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/server"
)

func TestOnlyTheHandshakesOfWebSocketsWaitForTheBudget(t *testing.T) {
	const expectedCount = 3
	var reservationCount atomic.Int32
	listener := httptest.NewUnstartedServer(http.NotFoundHandler())
	listener.EnableHTTP2, listener.TLS = true, paceHandshakes(&tls.Config{MinVersion: tls.VersionTLS12, NextProtos: []string{"h2", "http/1.1"}},
		func(clock.Instant, *server.HandshakeTicket) bool { return reservationCount.Add(1) >= expectedCount })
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
	clients, roots := map[string]*http.Client{"API": apiClient, "HTTP/2": listener.Client()}, x509.NewCertPool()
	roots.AddCert(listener.Certificate())
	for name, protocols := range map[string][]string{"HTTP/1.1": {"http/1.1"}, "HTTP/1.1 without ALPN": nil} {
		clients[name] = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: roots, NextProtos: protocols}}}
	}
	for name, client := range clients {
		response, err := client.Do(newGetRequest(t, listener.URL))
		if err != nil {
			t.Fatal(err)
		}
		_ = response.Body.Close()
		if count := reservationCount.Load(); count != 0 {
			t.Fatalf("the %s client caused %d reservations, expected 0", name, count)
		}
	}
	accepted, _ := net.Pipe()
	for browser, extensions := range map[string][]uint16{"Chromium": {0x3a3a, 0, 16, 43}, "Firefox": {0, 16, 34, 43}} {
		for protocol, expected := range map[string]int32{"http/1.1": expectedCount, "h2": 0} {
			reservationCount.Store(0)
			_, err := listener.TLS.GetConfigForClient(&tls.ClientHelloInfo{Conn: accepted, SupportedProtos: []string{protocol}, Extensions: extensions})
			if count := reservationCount.Load(); err != nil || count != expected {
				t.Errorf("%s with %s caused %d reservations and error %v, expected %d and nil", browser, protocol, count, err, expected)
			}
		}
	}
}

func TestPacedWebSocketOpensAfterItsReservation(t *testing.T) {
	const expectedCount, greaseExtension = 3, 0x3a3a
	var reservationCount atomic.Int32
	listener := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if accepted, err := websocket.Accept(writer, request, nil); err == nil {
			_ = accepted.CloseNow()
		}
	}))
	listener.TLS = paceHandshakes(&tls.Config{MinVersion: tls.VersionTLS12}, func(clock.Instant, *server.HandshakeTicket) bool { return reservationCount.Add(1) >= expectedCount })
	getPacedConfig := listener.TLS.GetConfigForClient
	listener.TLS.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		hello.Extensions = append(hello.Extensions, greaseExtension) // crypto/tls cannot send GREASE.
		return getPacedConfig(hello)
	}
	listener.StartTLS()
	t.Cleanup(listener.Close)
	//nolint:bodyclose // The WebSocket owns the response body.
	webSocket, _, err := websocket.Dial(t.Context(), listener.URL, &websocket.DialOptions{HTTPClient: listener.Client()})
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

func TestClosedConnectionLeavesTheQueueOfHandshakes(t *testing.T) {
	accepted, dialed := net.Pipe()
	_ = dialed.Close()
	pacer := &handshakePacer{reserveHandshake: func(clock.Instant, *server.HandshakeTicket) bool { return false }}
	if err := pacer.waitForReservation(accepted); !errors.Is(err, errClientLeft) {
		t.Errorf("the error is %v, expected %v", err, errClientLeft)
	}
}

func TestHandshakeOfAnAttendeesAgentIsPaced(t *testing.T) {
	for _, curve := range []tls.CurveID{tls.X25519MLKEM768, tls.X25519, tls.CurveP384} {
		t.Run(curve.String(), func(t *testing.T) { checkAgentHandshake(t, curve) })
	}
}

// checkAgentHandshake connects an attendee's agent to a server that accepts only curve.
func checkAgentHandshake(t *testing.T, curve tls.CurveID) {
	var isReserved, hasRequest atomic.Bool
	listener := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { hasRequest.Store(true) }))
	listener.TLS = paceHandshakes(&tls.Config{MinVersion: tls.VersionTLS12, CurvePreferences: []tls.CurveID{curve}}, func(clock.Instant, *server.HandshakeTicket) bool {
		isReserved.Store(true)
		return true
	})
	listener.StartTLS()
	defer listener.Close()
	streams := native.NewStreams(native.StreamConfig{
		GetURL: func(netip.AddrPort) (string, bool) { return listener.URL, true }, HTTPClient: listener.Client(), IsAttendee: true,
	})
	defer streams.Close()
	streams.SendPacket(netip.MustParseAddrPort(listener.Listener.Addr().String()), []byte{1})
	streams.Flush()
	if waitUntil(10*time.Second, hasRequest.Load); !isReserved.Load() || !hasRequest.Load() {
		t.Errorf("isReserved is %t and hasRequest is %t, expected both true", isReserved.Load(), hasRequest.Load())
	}
}

func TestHandshakesCountAsDelayedForASecondAfterOneHasWaited(t *testing.T) {
	// A wait in the future stands for a recent one, however slowly the test runs.
	for _, test := range []struct {
		age                   time.Duration
		isGranted, isDelaying bool
	}{{0, true, false}, {-time.Minute, false, true}, {2 * time.Second, false, false}} {
		var delays handshakeDelays
		isGranted := delays.wrapReserver(func(clock.Instant, *server.HandshakeTicket) bool { return test.isGranted })(native.ReadClock().Add(-test.age), nil)
		if isDelaying := delays.isDelaying(); isGranted != test.isGranted || isDelaying != test.isDelaying {
			t.Errorf("isGranted is %t and isDelaying is %t, expected %+v", isGranted, isDelaying, test)
		}
	}
}
