package daemon

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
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

// handshakeDelays tells whether a handshake has had to wait within the last second. It is safe for concurrent use.
type handshakeDelays struct{ endTime atomic.Int64 }

func (delays *handshakeDelays) wrapReserver(reserveHandshake handshakeReserver) handshakeReserver {
	return func(now clock.Instant, ticket *server.HandshakeTicket) bool {
		isGranted := reserveHandshake(now, ticket)
		if !isGranted {
			delays.endTime.Store(int64(now.Add(time.Second)))
		}
		return isGranted
	}
}

func (delays *handshakeDelays) isDelaying() bool {
	return int64(native.ReadClock()) < delays.endTime.Load()
}

// isGrease is true for the extensions of RFC 8701, which Chromium and Safari send.
func isGrease(extensionType uint16) bool {
	const greaseMask, greaseBits = 0x0f0f, 0x0a0a
	return extensionType&greaseMask == greaseBits
}

// mayBeAttendeeStream reports whether hello may open an attendee's WebSocket. No connection that offers HTTP/2 carries one: Firefox
// opens a second without it. ALPN alone would also match health checks and proxies.
func mayBeAttendeeStream(hello *tls.ClientHelloInfo) bool {
	isBrowser := slices.Contains(hello.Extensions, delegatedCredential) || slices.ContainsFunc(hello.Extensions, isGrease)
	return slices.Equal(hello.SupportedCurves, native.GetAttendeeCurves()) || isBrowser && !slices.Contains(hello.SupportedProtos, "h2")
}

// handshakePacer polls the tickets of all waiting connections from one goroutine. With a timer each, 3,000 of them take most of a core.
type handshakePacer struct {
	reserveHandshake handshakeReserver

	mutex sync.Mutex
	// pollTickets runs while waiters is not empty.
	waiters []*handshakeWaiter
}

// handshakeWaiter is guarded by the mutex of its pacer.
type handshakeWaiter struct {
	connection         net.Conn
	ticket             server.HandshakeTicket
	isGranted, hasLeft bool
}

func (pacer *handshakePacer) pollTickets() {
	for hasWaiters := true; hasWaiters; {
		time.Sleep(server.HandshakeRetryInterval)
		pacer.mutex.Lock()
		now := native.ReadClock()
		pacer.waiters = slices.DeleteFunc(pacer.waiters, func(waiter *handshakeWaiter) bool {
			if waiter.isGranted = !waiter.hasLeft && pacer.reserveHandshake(now, &waiter.ticket); waiter.isGranted {
				_ = waiter.connection.SetReadDeadline(time.Now()) // After an error, the read fails too.
			}
			return waiter.isGranted || waiter.hasLeft
		})
		hasWaiters = len(pacer.waiters) > 0
		pacer.mutex.Unlock()
	}
}

// waitForReservation returns once reserveHandshake is true. A client sends nothing after its ClientHello, so a read ends
// before its deadline only if it has closed connection.
func (pacer *handshakePacer) waitForReservation(connection net.Conn) error {
	source, _ := netip.ParseAddrPort(connection.RemoteAddr().String()) // Without an address, the connection waits like a newcomer's.
	waiter := &handshakeWaiter{connection: connection, ticket: server.NewHandshakeTicket(source.Addr())}
	if pacer.reserveHandshake(native.ReadClock(), &waiter.ticket) {
		return nil
	}
	_ = connection.SetReadDeadline(time.Now().Add(server.HandshakeTimeout)) // After an error, the read fails too.
	pacer.mutex.Lock()
	if pacer.waiters = append(pacer.waiters, waiter); len(pacer.waiters) == 1 {
		go pacer.pollTickets()
	}
	pacer.mutex.Unlock()
	_, err := connection.Read(make([]byte, 1))
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	switch waiter.hasLeft = true; {
	case !errors.Is(err, os.ErrDeadlineExceeded):
		return errClientLeft
	case !waiter.isGranted:
		return errNoHandshakeRoom
	}
	return connection.SetDeadline(time.Now().Add(readHeaderTimeout)) // The wait is no part of the handshake's timeout.
}

// paceHandshakes returns a copy of tlsConfig that answers the ClientHello of an attendee's WebSocket once reserveHandshake is true.
// It returns nil for nil.
func paceHandshakes(tlsConfig *tls.Config, reserveHandshake handshakeReserver) *tls.Config {
	if tlsConfig == nil {
		return nil
	}
	paced, pacer := tlsConfig.Clone(), &handshakePacer{reserveHandshake: reserveHandshake}
	paced.GetConfigForClient = func(hello *tls.ClientHelloInfo) (unchanged *tls.Config, err error) {
		if mayBeAttendeeStream(hello) {
			err = pacer.waitForReservation(hello.Conn)
		}
		return unchanged, err
	}
	return paced
}
