package native

import (
	"errors"
	"fmt"
	"net"
	"net/netip"

	"example.com/meshrelay/internal/base/node"
)

// SocketBufferBytes holds a burst of about 1,800 packets. The kernel may grant less (net.core.rmem_max).
const SocketBufferBytes = 4 << 20

// Socket is a UDP socket. One goroutine calls Serve; calls of SendPacket and Flush must be serialized.
type Socket struct {
	Counters Counters
	address  netip.AddrPort
	packetIO
}

// packetSender is the output of a socket. Calls of its methods must be serialized.
type packetSender interface {
	// SendPacket copies packet and sends it, at the latest in the next Flush. Packets to one
	// destination keep their order. A packet that the kernel refuses is dropped and counted.
	SendPacket(destination netip.AddrPort, packet []byte)
	// Flush sends the packets that SendPacket has queued.
	Flush()
}

// packetIO is the part of a Socket that depends on the system.
type packetIO interface {
	packetSender
	// Serve passes received packets to handlePackets until the socket is closed.
	Serve(handlePackets func(packets []Packet))
	// EnablePacketAges makes the kernel timestamp received packets, and reports whether it can.
	EnablePacketAges() bool
	// enablePolling replaces Serve by the result, which is invalid after Close. It returns nil if the
	// socket cannot be polled.
	enablePolling() polledReceiver
	// enableReplySources makes each packet leave from the local address that its destination last sent to.
	enableReplySources()
	// Close closes the socket, which ends Serve.
	Close() error
}

// ListenSocket binds a UDP socket. Port 0 selects a free port. The zero address, like an unspecified
// one, selects all IPv4 and IPv6 addresses.
func ListenSocket(address netip.AddrPort) (*Socket, error) { return listenSocket(address, newPacketIO) }

// ListenServerSocket is ListenSocket for a socket whose clients select the address. On Linux it replies from the
// address that was asked, also if the host gets that address later. An agent's packets must follow its routes instead.
func ListenServerSocket(address netip.AddrPort) (*Socket, error) {
	socket, err := ListenSocket(address)
	if err == nil && socket.address.Addr().IsUnspecified() {
		socket.enableReplySources()
	}
	return socket, err
}

func listenSocket(address netip.AddrPort, newIO func(*net.UDPConn, *Counters) packetIO) (*Socket, error) {
	connection, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, fmt.Errorf("open UDP socket: %w", err)
	}
	// A system that refuses the size keeps its default, which only tolerates smaller bursts.
	_ = connection.SetReadBuffer(SocketBufferBytes)
	_ = connection.SetWriteBuffer(SocketBufferBytes)
	socket := &Socket{address: convertAddress(connection.LocalAddr())}
	socket.packetIO = newIO(connection, &socket.Counters)
	return socket, nil
}

// GetAddress returns the address to which the socket is bound.
func (socket *Socket) GetAddress() netip.AddrPort { return socket.address }

// portableIO makes one system call per packet.
type portableIO struct {
	connection *net.UDPConn
	counters   *Counters
}

func newPortableIO(connection *net.UDPConn, counters *Counters) packetIO {
	return portableIO{connection: connection, counters: counters}
}

func (socket portableIO) Serve(handlePackets func(packets []Packet)) {
	buffer := make([]byte, maxDatagramBytes+1)
	packets := make([]Packet, 1)
	for {
		length, source, err := socket.connection.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil || length > maxDatagramBytes {
			socket.counters.MalformedPackets.Add(1)
			continue
		}
		packets[0] = Packet{Source: node.Endpoint{Address: unmapAddress(source)}, Data: buffer[:length]}
		socket.counters.countReceived(packets)
		handlePackets(packets)
	}
}

func (socket portableIO) SendPacket(destination netip.AddrPort, packet []byte) {
	if _, err := socket.connection.WriteToUDPAddrPort(packet, destination); err != nil {
		socket.counters.DroppedPackets.Add(1)
		return
	}
	socket.counters.countSent(1, len(packet))
}

func (portableIO) Flush() {}

func (portableIO) enableReplySources() {}

func (portableIO) EnablePacketAges() bool { return false }

func (portableIO) enablePolling() polledReceiver { return nil }

func (socket portableIO) Close() error { return socket.connection.Close() }
