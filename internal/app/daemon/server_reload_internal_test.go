package daemon

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/protocol/deployment"
)

func TestSiblingThatReopensBehindAReverseProxyHoldsTheLock(t *testing.T) {
	var requestCount atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) == 1 { // The sibling has no listener.
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		writer.Header().Set(reopeningHeader, "true")
	}))
	defer proxy.Close()
	process := &Server{console: &console.Console{Config: console.Config{HTTPClient: proxy.Client()}}}
	if !process.isLockHeld(t.Context(), []deployment.Server{{URL: proxy.URL}}) {
		t.Errorf("the lock is free after %d request(s), expected it to be held", requestCount.Load())
	}
}
