package transport

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// sendLinger is how long a written packet waits for others to share its system call.
	sendLinger = time.Millisecond
	// maxLingeringBytes and receiveQueueLength bound the two queues of a PacketConn.
	maxLingeringBytes  = 8 << 20
	receiveQueueLength = 4096
)

// PacketConn is a net.PacketConn on a Socket, for libraries that write one packet at a time from many
// goroutines. One goroutine sends their packets in batches. Writes never block, and there are no deadlines.
type PacketConn struct {
	socket    *Socket
	received  chan Packet
	wakeup    chan struct{}
	closed    chan struct{}
	finished  chan struct{}
	closeOnce sync.Once

	mutex sync.Mutex
	queue packetQueue
}

// packetQueue holds the bytes of its packets back to back in data.
type packetQueue struct {
	data    []byte
	packets []queuedDatagram
}

type queuedDatagram struct {
	destination netip.AddrPort
	length      int
}

// ListenPacketConn is ListenSocket for a PacketConn.
func ListenPacketConn(address netip.AddrPort) (*PacketConn, error) {
	socket, err := ListenSocket(address)
	if err != nil {
		return nil, err
	}
	connection := &PacketConn{
		socket: socket, received: make(chan Packet, receiveQueueLength),
		wakeup: make(chan struct{}, 1), closed: make(chan struct{}), finished: make(chan struct{}),
	}
	go socket.Serve(connection.queueReceived)
	go connection.sendBatches()
	return connection, nil
}

func (connection *PacketConn) queueReceived(packets []Packet) {
	for _, packet := range packets {
		select {
		case connection.received <- Packet{Source: packet.Source, Data: bytes.Clone(packet.Data)}:
		case <-connection.closed:
		}
	}
}

// ReadFrom implements net.PacketConn.
func (connection *PacketConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	select {
	case packet := <-connection.received:
		return copy(buffer, packet.Data), net.UDPAddrFromAddrPort(packet.Source.Address), nil
	case <-connection.closed:
		return 0, nil, net.ErrClosed
	}
}

// WriteTo implements net.PacketConn. Like a full link, a full queue drops the packet without an error.
func (connection *PacketConn) WriteTo(packet []byte, destination net.Addr) (int, error) {
	if len(packet) > maxDatagramBytes {
		return 0, fmt.Errorf("packet is %d bytes, expected at most %d", len(packet), maxDatagramBytes)
	}
	select {
	case <-connection.closed:
		return 0, net.ErrClosed
	default:
	}
	datagram := queuedDatagram{destination: convertAddress(destination), length: len(packet)}
	connection.mutex.Lock()
	queue := &connection.queue
	isFirst := len(queue.packets) == 0
	if len(queue.data)+len(packet) <= maxLingeringBytes {
		queue.data, queue.packets = append(queue.data, packet...), append(queue.packets, datagram)
	}
	connection.mutex.Unlock()
	if isFirst {
		signalWakeup(connection.wakeup)
	}
	return len(packet), nil
}

func (connection *PacketConn) sendBatches() {
	defer close(connection.finished)
	var taken packetQueue
	for isClosed := false; !isClosed; {
		select {
		case <-connection.wakeup:
			time.Sleep(sendLinger)
		case <-connection.closed:
			isClosed = true
		}
		connection.mutex.Lock()
		taken, connection.queue = connection.queue, packetQueue{data: taken.data[:0], packets: taken.packets[:0]}
		connection.mutex.Unlock()
		data := taken.data
		for _, packet := range taken.packets {
			connection.socket.SendPacket(packet.destination, data[:packet.length])
			data = data[packet.length:]
		}
		connection.socket.Flush()
	}
}

// Close sends the queued packets and closes the socket.
func (connection *PacketConn) Close() error {
	connection.closeOnce.Do(func() { close(connection.closed) })
	<-connection.finished
	return connection.socket.Close()
}

// LocalAddr implements net.PacketConn.
func (connection *PacketConn) LocalAddr() net.Addr {
	return net.UDPAddrFromAddrPort(connection.socket.GetAddress())
}

// SetDeadline implements net.PacketConn. It is not supported.
func (*PacketConn) SetDeadline(time.Time) error { return errors.ErrUnsupported }

// SetReadDeadline implements net.PacketConn. It is not supported.
func (*PacketConn) SetReadDeadline(time.Time) error { return errors.ErrUnsupported }

// SetWriteDeadline implements net.PacketConn. Since writes never block, it has nothing to do.
func (*PacketConn) SetWriteDeadline(time.Time) error { return nil }
