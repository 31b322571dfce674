package gateway

import (
	"net"
	"net/netip"
	"sync"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/driver/connlimit"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/link/stun"
)

// pion matches a client's checks to a candidate by their local address. The shared sockets may be bound to all
// addresses, to serve one that the host gets later, so these types report the candidate's address instead.

type sharedPacketConn struct {
	*native.PacketConn
	candidateIP netip.Addr
	gateway     *Gateway
}

func (connection sharedPacketConn) WriteTo(packet []byte, destination net.Addr) (int, error) {
	deadline := connection.gateway.tracks.notePacket(packet, nil)
	for range getExtraCopyCount(packet) {
		_, _ = connection.WriteBefore(packet, destination, deadline) // The next call reports an error.
	}
	return connection.WriteBefore(packet, destination, deadline)
}

func (connection sharedPacketConn) LocalAddr() net.Addr {
	return net.UDPAddrFromAddrPort(replaceIP(connection.PacketConn.LocalAddr(), connection.candidateIP))
}

// ReadFrom answers the probes of doctors and other servers, which pion would drop, and the checks of a
// new session from the address of an old one.
func (connection sharedPacketConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for {
		length, source, err := connection.PacketConn.ReadFrom(buffer)
		address, isUDP := source.(*net.UDPAddr)
		if err != nil || !isUDP {
			return length, source, err
		}
		if !stun.IsProbe(buffer[:length]) {
			if check := connection.gateway.addresses.handlePacket(buffer[:length], address.AddrPort()); check != nil {
				_, _ = connection.WriteTo(check, source) // The client repeats.
			}
			return length, source, nil
		}
		_, _ = connection.WriteTo(stun.AppendResponse(nil, buffer[:length], address.AddrPort()), source) // The prober repeats.
	}
}

type sharedListener struct {
	net.Listener
	candidateIP netip.Addr
	tracks      *trackRegistry
}

func (listener sharedListener) Addr() net.Addr {
	return net.TCPAddrFromAddrPort(replaceIP(listener.Listener.Addr(), listener.candidateIP))
}

func (listener sharedListener) Accept() (net.Conn, error) {
	connection, err := listener.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &sharedConn{QueuedConn: native.NewQueuedConn(connection), localAddress: listener.Addr(), tracks: listener.tracks}, nil
}

type sharedConn struct {
	*native.QueuedConn
	localAddress net.Addr
	tracks       *trackRegistry
	protectOnce  sync.Once

	mutex sync.Mutex
	// One audio packet at a time is watched until TCP has sent it. watchedDeadline is its deadline, or 0, and
	// followingBytes were written after it.
	watchedDeadline clock.Instant
	followingBytes  int
}

func (connection *sharedConn) LocalAddr() net.Addr { return connection.localAddress }

// Write protects the connection from eviction. pion writes only to a client that has named a session.
// data is one packet after its length (RFC 4571). Audio is dropped while earlier audio is unsent past its deadline.
func (connection *sharedConn) Write(data []byte) (int, error) {
	connection.protectOnce.Do(func() { connlimit.Find(connection.Conn).Protect() })
	const lengthBytes = 2
	deadline := connection.tracks.notePacket(data[min(lengthBytes, len(data)):], connection)
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if deadline != clock.Never {
		if connection.watchedDeadline == 0 || connection.GetUnsentBytes() <= connection.followingBytes {
			connection.watchedDeadline, connection.followingBytes = deadline, -len(data)
		}
		if native.ReadClock() > connection.watchedDeadline {
			connection.followingBytes = max(connection.followingBytes, 0)
			return len(data), nil
		}
	}
	writtenBytes, err := connection.QueuedConn.Write(data)
	connection.followingBytes = max(connection.followingBytes+writtenBytes, 0)
	return writtenBytes, err
}

// replaceIP returns the port of a socket's address with ip.
func replaceIP(address net.Addr, ip netip.Addr) netip.AddrPort {
	return netip.AddrPortFrom(ip, netip.MustParseAddrPort(address.String()).Port())
}
