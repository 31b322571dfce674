package daemon

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/app/branding"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/app/signin"
	"example.com/meshrelay/internal/app/web"
)

const (
	// maxQueuedRequestCount is the backlog from which new visitors are refused. That many downloads take about a second of one core.
	// Handshakes count too, because a browser shows an error for one that fails, and does not repeat it.
	maxQueuedRequestCount = 256
	// handshakeQueueTimeout is below Chromium's 30 s, so no key is computed for a client that has left.
	handshakeQueueTimeout = 25 * time.Second
)

// overloadControl runs the work that grows with the rate of arrivals behind media, commands and health checks.
type overloadControl struct {
	// Separate queues keep a flood of one kind from stopping the other.
	handshakes, requests *httpapi.WorkQueue
	refusedCount         atomic.Uint64
}

func newOverloadControl() *overloadControl {
	return &overloadControl{handshakes: httpapi.NewWorkQueue(), requests: httpapi.NewWorkQueue()}
}

// queueHandshakes extends tlsConfig.GetConfigForClient, which must be set.
func (control *overloadControl) queueHandshakes(tlsConfig *tls.Config) {
	getConfig := tlsConfig.GetConfigForClient
	tlsConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		selected, err := getConfig(hello)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(hello.Context(), handshakeQueueTimeout)
		defer cancel()
		if err := control.handshakes.WaitForProcessor(ctx); err != nil {
			control.refusedCount.Add(1)
			return nil, fmt.Errorf("wait for a processor for the TLS handshake: %w", err)
		}
		return selected, hello.Conn.SetDeadline(time.Now().Add(readHeaderTimeout)) // The wait is no part of the handshake's timeout.
	}
}

// startsVisit reports whether request begins a page load, a sign-in or a WHEP session. Only those are refused: a browser does not
// repeat the request of a script, and a refusal of later requests would waste the earlier ones.
func startsVisit(request *http.Request) bool {
	path := request.URL.Path
	return path == "/" || path == signin.StartPath || path == "/whep" && request.Method == http.MethodPost
}

func continuesVisit(path string) bool {
	switch path {
	case signin.CallbackPath, "/api/meeting", "/api/peer", "/replay", "/api/replay", "/api/invitation.ics", "/api/sign-in-code":
		return true
	}
	return strings.HasPrefix(path, "/assets/") || strings.HasPrefix(path, "/module/") || strings.HasPrefix(path, branding.ImagePathPrefix)
}

// wrapHandler queues or refuses the requests of visits, and passes the others at once.
func (control *overloadControl) wrapHandler(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch isFirst := startsVisit(request); {
		case isFirst && control.requests.GetLength()+control.handshakes.GetLength() >= maxQueuedRequestCount:
			control.refusedCount.Add(1)
			web.BusyHandler.ServeHTTP(writer, request)
		case isFirst || continuesVisit(request.URL.Path):
			control.requests.ServeRequest(handler, writer, request)
		default:
			handler.ServeHTTP(writer, request)
		}
	})
}
