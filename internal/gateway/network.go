package gateway

import (
	"net"

	piontransport "github.com/pion/transport/v5"
	"github.com/pion/transport/v5/stdnet"

	"example.com/meshrelay/internal/transport"
)

// sessionNetwork opens the sockets of a session that does not use the gateway's shared ones.
type sessionNetwork struct{ *stdnet.Net }

// ListenUDP enlarges the receive buffer. Linux's default holds about 90 packets, and an encoder that
// does not pace sends a 300 kB frame as one burst of 250.
func (sessionNetwork) ListenUDP(protocol string, address *net.UDPAddr) (piontransport.UDPConn, error) {
	socket, err := net.ListenUDP(protocol, address)
	if err != nil {
		return nil, err
	}
	_ = socket.SetReadBuffer(socketBufferBytes) // Retransmissions make up for a smaller one.
	return batchingSocket{UDPConn: socket, writer: transport.NewPacketWriter(socket)}, nil
}

// batchingSocket sends the packets of a frame with one system call.
type batchingSocket struct {
	piontransport.UDPConn
	writer *transport.PacketWriter
}

func (socket batchingSocket) WriteTo(packet []byte, destination net.Addr) (int, error) {
	return socket.writer.WriteTo(packet, destination)
}

func (socket batchingSocket) Close() error {
	socket.writer.StopWriting()
	return socket.UDPConn.Close()
}
