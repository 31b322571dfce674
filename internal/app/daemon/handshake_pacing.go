package daemon

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/server"
)

// delegatedCredential (RFC 9345) is an extension that only Firefox sends.
const delegatedCredential = 34

var (
	errClientLeft      = errors.New("the client did not wait for its TLS handshake")
	errNoHandshakeRoom = fmt.Errorf("the egress budget had no room for a TLS handshake within %v", server.HandshakeTimeout)
)

type handshakeReserver func(now clock.Instant, ticket *server.HandshakeTicket) bool

// isGrease is true for the extensions of RFC 8701, which Chromium and Safari send.
func isGrease(extensionType uint16) bool {
	const greaseMask, greaseBits = 0x0f0f, 0x0a0a
	return extensionType&greaseMask == greaseBits
}

// mayBeAttendeeStream reports whether hello may open an attendee's WebSocket. Firefox offers HTTP/2 for one, so its page loads
// match too. ALPN alone would also match health checks and proxies.
func mayBeAttendeeStream(hello *tls.ClientHelloInfo) bool {
	return slices.Equal(hello.SupportedCurves, native.GetAttendeeCurves()) || slices.Contains(hello.Extensions, delegatedCredential) ||
		!slices.Contains(hello.SupportedProtos, "h2") && slices.ContainsFunc(hello.Extensions, isGrease)
}

// waitForReservation returns once reserveHandshake is true. A client sends nothing after its ClientHello, so a read ends early
// only if it has closed connection.
func waitForReservation(connection net.Conn, reserveHandshake handshakeReserver) error {
	var ticket server.HandshakeTicket
	for startTime := time.Now(); !reserveHandshake(native.ReadClock(), &ticket); {
		_ = connection.SetReadDeadline(time.Now().Add(server.HandshakeRetryInterval)) // After an error, the read fails too.
		if _, err := connection.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			return errClientLeft
		}
		_ = connection.SetDeadline(time.Now().Add(readHeaderTimeout)) // The wait is no part of the handshake's timeout.
		if time.Since(startTime) >= server.HandshakeTimeout {
			return errNoHandshakeRoom
		}
	}
	return nil
}

// paceHandshakes returns a copy of tlsConfig that answers the ClientHello of an attendee's WebSocket once reserveHandshake is true.
// It returns nil for nil.
func paceHandshakes(tlsConfig *tls.Config, reserveHandshake handshakeReserver) *tls.Config {
	if tlsConfig == nil {
		return nil
	}
	paced := tlsConfig.Clone()
	paced.GetConfigForClient = func(hello *tls.ClientHelloInfo) (unchanged *tls.Config, err error) {
		if mayBeAttendeeStream(hello) {
			err = waitForReservation(hello.Conn, reserveHandshake)
		}
		if errors.Is(err, errNoHandshakeRoom) && slices.Contains(hello.SupportedProtos, "h2") {
			err = nil // It may be a page load.
		}
		return unchanged, err
	}
	return paced
}
