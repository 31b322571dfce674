package daemon_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/httpapi"
)

func TestDrainOutlastsAReopeningButNotAStoppedServer(t *testing.T) {
	// Each character of a key answers one request: x aborts the connection, w asks to wait, and o accepts.
	for answers, isDrained := range map[string]bool{"xo": true, "wxwxo": true, "xxo": false} {
		var requestCount atomic.Int32
		server := httptest.NewServer(httpapi.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) error {
			if request.URL.Path == daemon.ReadinessPath {
				return nil
			}
			switch answers[requestCount.Add(1)-1] {
			case 'x':
				panic(http.ErrAbortHandler)
			case 'w':
				return httpapi.ErrUnavailable
			}
			httpapi.WriteJSON(writer, struct{}{})
			return nil
		}))
		t.Cleanup(server.Close)
		err := daemon.DrainServer(t.Context(), console.Client{HTTPClient: server.Client(), ServerURL: server.URL}, console.DrainRequest{}, io.Discard)
		if (err == nil) != isDrained {
			t.Errorf("error is %v after the answers %q, expected a drain: %v", err, answers, isDrained)
		}
	}
}
