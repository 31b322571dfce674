package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/coder/websocket"

	"example.com/meshrelay/internal/node"
)

const (
	packetLengthBytes = 2
	// maxQueuedBytes bounds the queue of one connection. It holds a 300 kB frame with room to spare.
	maxQueuedBytes = 512 << 10
	// maxMessageBytes bounds a message, whose first packet is delivered only once its last has arrived.
	maxMessageBytes = 16000
	// streamTimeout closes a connection that accepts no write, or delivers no message, for this long.
	streamTimeout = 30 * time.Second
	// kernelSampleLifetime bounds the rate of system calls that read the kernel's queue length.
	kernelSampleLifetime = 10 * time.Millisecond
)

// stream is one WebSocket connection and its send queue.
type stream struct {
	address       netip.AddrPort
	counters      *Counters
	handlePackets func(packets []Packet)
	ctx           context.Context
	cancel        context.CancelFunc
	wakeup        chan struct{}

	// The machine's context owns these fields.
	isUnflushed      bool
	kernelBytes      int
	kernelSampleTime time.Time

	mutex sync.Mutex
	// queue holds framed packets that the writer has not taken. unwrittenBytes also counts those it has.
	queue          []byte
	unwrittenBytes int
	// socket is the TCP connection beneath TLS, and nil until the stream is connected.
	socket net.Conn
}

func newStream(address netip.AddrPort, counters *Counters, handlePackets func(packets []Packet)) *stream {
	ctx, cancel := context.WithCancel(context.Background())
	return &stream{address: address, counters: counters, handlePackets: handlePackets, ctx: ctx, cancel: cancel, wakeup: make(chan struct{}, 1)}
}

func (stream *stream) enqueuePacket(packet []byte) bool {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	framedBytes := packetLengthBytes + len(packet)
	if stream.unwrittenBytes+framedBytes > maxQueuedBytes || len(packet) > maxDatagramBytes {
		return false
	}
	stream.queue = append(binary.BigEndian.AppendUint16(stream.queue, uint16(len(packet))), packet...)
	stream.unwrittenBytes += framedBytes
	return true
}

func (stream *stream) getUnsentBytes() int {
	stream.mutex.Lock()
	unwrittenBytes, socket := stream.unwrittenBytes, stream.socket
	stream.mutex.Unlock()
	if socket != nil && time.Since(stream.kernelSampleTime) >= kernelSampleLifetime {
		stream.kernelBytes, stream.kernelSampleTime = readKernelUnsentBytes(socket), time.Now()
	}
	return unwrittenBytes + stream.kernelBytes
}

// serveConnection exchanges packets until either direction fails or the stream is canceled.
func (stream *stream) serveConnection(webSocket *websocket.Conn, connection net.Conn) {
	socket := connection
	for tlsConnection, isTLS := socket.(*tls.Conn); isTLS; tlsConnection, isTLS = socket.(*tls.Conn) {
		socket = tlsConnection.NetConn()
	}
	limitKernelQueue(socket)
	stream.mutex.Lock()
	stream.socket = socket
	stream.mutex.Unlock()

	ctx, cancel := context.WithCancel(stream.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() {
		// Closing the socket first interrupts blocked calls, and keeps TLS from waiting to send an alert.
		_ = socket.Close()
		_ = webSocket.CloseNow()
	})
	go func() {
		defer cancel()
		stream.writeMessages(ctx, webSocket, socket)
	}()
	stream.readMessages(webSocket, socket)
}

func (stream *stream) writeMessages(ctx context.Context, webSocket *websocket.Conn, socket net.Conn) {
	var taken []byte
	for {
		select {
		case <-ctx.Done():
			return
		case <-stream.wakeup:
		}
		stream.mutex.Lock()
		taken, stream.queue = stream.queue, taken[:0]
		stream.mutex.Unlock()
		for remainder := taken; len(remainder) > 0; {
			length := getMessageLength(remainder)
			if socket.SetWriteDeadline(time.Now().Add(streamTimeout)) != nil ||
				webSocket.Write(context.WithoutCancel(ctx), websocket.MessageBinary, remainder[:length]) != nil {
				return
			}
			remainder = remainder[length:]
			stream.mutex.Lock()
			stream.unwrittenBytes -= length
			stream.mutex.Unlock()
		}
	}
}

// getMessageLength returns the length of the longest run of whole packets of queue that fits a message.
func getMessageLength(queue []byte) int {
	if len(queue) <= maxMessageBytes {
		return len(queue)
	}
	length := 0
	for {
		next := length + packetLengthBytes + int(binary.BigEndian.Uint16(queue[length:]))
		if next > maxMessageBytes {
			return length
		}
		length = next
	}
}

func (stream *stream) readMessages(webSocket *websocket.Conn, socket net.Conn) {
	webSocket.SetReadLimit(maxMessageBytes)
	source := node.Endpoint{Address: stream.address, IsStream: true}
	var message bytes.Buffer
	var packets []Packet
	for socket.SetReadDeadline(time.Now().Add(streamTimeout)) == nil {
		_, reader, err := webSocket.Reader(context.Background())
		if err != nil {
			return
		}
		message.Reset()
		if _, err := message.ReadFrom(reader); err != nil {
			return
		}
		var isValid bool
		if packets, isValid = splitMessage(packets[:0], source, message.Bytes()); !isValid {
			stream.counters.MalformedPackets.Add(1)
			return
		}
		stream.counters.countReceived(packets)
		stream.handlePackets(packets)
	}
}

// splitMessage appends the packets of message, which they alias, and reports whether the framing is valid.
func splitMessage(packets []Packet, source node.Endpoint, message []byte) ([]Packet, bool) {
	for len(message) >= packetLengthBytes {
		end := packetLengthBytes + int(binary.BigEndian.Uint16(message))
		if end > min(len(message), packetLengthBytes+maxDatagramBytes) {
			break
		}
		packets = append(packets, Packet{Source: source, Data: message[packetLengthBytes:end:end]})
		message = message[end:]
	}
	return packets, len(message) == 0
}
