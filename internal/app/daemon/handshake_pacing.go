package daemon

import (
	"crypto/tls"
	"fmt"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/server"
)

// handshakeWaitTimeout is an attendee's dial timeout, after which an answer would be wasted.
const handshakeWaitTimeout = 4 * time.Second

// isBrowserExtension is true for GREASE (RFC 8701), which Chromium and Safari send, and for Firefox's delegated_credential (RFC 9345).
func isBrowserExtension(extensionType uint16) bool {
	const greaseMask, greaseBits, delegatedCredential = 0x0f0f, 0x0a0a, 34
	return extensionType&greaseMask == greaseBits || extensionType == delegatedCredential
}

// isBrowserWebSocket is true for a browser that does not offer HTTP/2. ALPN alone would also match health checks and proxies.
func isBrowserWebSocket(hello *tls.ClientHelloInfo) bool {
	return !slices.Contains(hello.SupportedProtos, "h2") && slices.ContainsFunc(hello.Extensions, isBrowserExtension)
}

// paceHandshakes returns a copy of tlsConfig that answers the ClientHello of a page's WebSocket once reserveHandshake is true. It returns nil for nil.
func paceHandshakes(tlsConfig *tls.Config, reserveHandshake func(now clock.Instant) bool) *tls.Config {
	if tlsConfig == nil {
		return nil
	}
	paced := tlsConfig.Clone()
	paced.GetConfigForClient = func(hello *tls.ClientHelloInfo) (unchanged *tls.Config, err error) {
		startTime := time.Now()
		for isBrowserWebSocket(hello) && !reserveHandshake(native.ReadClock()) {
			if time.Sleep(server.HandshakeRetryInterval); time.Since(startTime) >= handshakeWaitTimeout {
				return nil, fmt.Errorf("the egress budget had no room for a TLS handshake within %v", handshakeWaitTimeout)
			}
		}
		return unchanged, nil
	}
	return paced
}
