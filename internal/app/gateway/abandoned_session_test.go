package gateway_test

import (
	"net/http"
	"testing"

	"github.com/pion/webrtc/v4"

	"example.com/meshrelay/internal/app/gateway"
)

func TestOnlyTheSessionOfAClosedPageIsAbandoned(t *testing.T) {
	for name, scenario := range map[string]struct {
		origin                   string
		hasPage, isCloseExpected bool
	}{
		"closed page": {origin: "http://example.com", isCloseExpected: true}, // httptest gives its requests this host.
		"open page":   {origin: "http://example.com", hasPage: true},
		"encoder":     {},
	} {
		test := newFixture(t, gateway.Config{IsLocalOnly: true})
		endpoints := test.mux
		test.mux = http.NewServeMux()
		test.mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
			request.Header.Set("Origin", scenario.origin)
			endpoints.ServeHTTP(writer, request)
		})
		test.connectClient(test.newPublisher(webrtc.MimeTypeOpus).PeerConnection, "/whip")
		test.ingest.CloseAbandonedSession(func() bool { return scenario.hasPage })
		if isClosed := test.ingest.GetStatus().SessionID == ""; isClosed != scenario.isCloseExpected {
			t.Errorf("%s: isClosed is %t, expected %t", name, isClosed, scenario.isCloseExpected)
		}
	}
}
