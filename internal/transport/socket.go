package transport

import (
	"errors"
	"fmt"
	"net"
	"net/netip"

	"example.com/meshrelay/internal/node"
)

// SocketBufferBytes holds a burst of about 1,800 packets. The kernel may grant less (net.core.rmem_max).
const SocketBufferBytes = 4 << 20

// Socket is a UDP socket. One goroutine calls Serve; calls of SendPacket and Flush must be serialized.
type Socket struct {
	Counters   Counters
	connection *net.UDPConn
}

// ListenSocket binds a UDP socket. Port 0 selects a free port. The zero address, like an unspecified
// one, selects all IPv4 and IPv6 addresses.
func ListenSocket(address netip.AddrPort) (*Socket, error) {
	connection, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, fmt.Errorf("open UDP socket: %w", err)
	}
	// A system that refuses the size keeps its default, which only tolerates smaller bursts.
	_ = connection.SetReadBuffer(SocketBufferBytes)
	_ = connection.SetWriteBuffer(SocketBufferBytes)
	return &Socket{connection: connection}, nil
}

// GetAddress returns the address to which the socket is bound.
func (socket *Socket) GetAddress() netip.AddrPort {
	return convertAddress(socket.connection.LocalAddr())
}

// Serve passes received packets to handlePackets until the socket is closed.
func (socket *Socket) Serve(handlePackets func(packets []Packet)) {
	buffer := make([]byte, maxDatagramBytes+1)
	packets := make([]Packet, 1)
	for {
		length, source, err := socket.connection.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil || length > maxDatagramBytes {
			socket.Counters.MalformedPackets.Add(1)
			continue
		}
		packets[0] = Packet{Source: node.Endpoint{Address: unmapAddress(source)}, Data: buffer[:length]}
		socket.Counters.countReceived(packets)
		handlePackets(packets)
	}
}

// SendPacket copies packet and sends it, at the latest in the next Flush.
func (socket *Socket) SendPacket(destination netip.AddrPort, packet []byte) {
	if _, err := socket.connection.WriteToUDPAddrPort(packet, destination); err != nil {
		socket.Counters.DroppedPackets.Add(1)
		return
	}
	socket.Counters.countSent(1, len(packet))
}

// Flush sends the packets that SendPacket has queued.
func (socket *Socket) Flush() {}

// Close closes the socket, which ends Serve.
func (socket *Socket) Close() error { return socket.connection.Close() }
