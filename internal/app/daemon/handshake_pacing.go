package daemon

import (
	"crypto/tls"
	"fmt"
	"slices"
	"time"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/server"
)

// handshakeWaitTimeout is an attendee's dial timeout, after which an answer would be wasted.
const handshakeWaitTimeout = 4 * time.Second

// canBeWebSocket is false for the connections of pages and of the API. A WebSocket needs HTTP/1.1, and servers prefer HTTP/2.
func canBeWebSocket(hello *tls.ClientHelloInfo) bool {
	return !slices.Contains(hello.SupportedProtos, "h2") && !slices.Contains(hello.SupportedProtos, httpapi.APIProtocolName)
}

// paceHandshakes returns a copy of tlsConfig that answers a WebSocket's ClientHello once reserveHandshake is true. It returns nil for nil.
func paceHandshakes(tlsConfig *tls.Config, reserveHandshake func(now clock.Instant) bool) *tls.Config {
	if tlsConfig == nil {
		return nil
	}
	paced := tlsConfig.Clone()
	paced.GetConfigForClient = func(hello *tls.ClientHelloInfo) (unchanged *tls.Config, err error) {
		startTime := time.Now()
		for canBeWebSocket(hello) && !reserveHandshake(native.ReadClock()) {
			if time.Sleep(server.HandshakeRetryInterval); time.Since(startTime) >= handshakeWaitTimeout {
				return nil, fmt.Errorf("the egress budget had no room for a TLS handshake within %v", handshakeWaitTimeout)
			}
		}
		return unchanged, nil
	}
	return paced
}
