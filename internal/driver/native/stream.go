package native

import (
	"bytes"
	"container/list"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/driver/streamwire"
)

const (
	// frameHeaderBytes is the longest header of a server's WebSocket frame of at most streamwire.MaxMessageBytes.
	frameHeaderBytes = 4
	// maxQueuedBytes bounds the queue of one connection. It holds a 300 kB frame with room to spare.
	maxQueuedBytes = 512 << 10
	// maxPooledQueueBytes holds a key frame at the usual bit rates.
	maxPooledQueueBytes = 128 << 10
	// streamTimeout closes a connection that accepts no write, or delivers no message, for this long.
	streamTimeout = 30 * time.Second
	// kernelSampleLifetime bounds the rate of system calls that read the kernel's queue length.
	kernelSampleLifetime = 10 * time.Millisecond
)

// CongestionControl is the TCP algorithm that a stream selects on Linux. CUBIC, the usual default, cannot carry a
// meeting over a path that loses 0.5%. See journal/decisions/tcp-model.md.
const CongestionControl = "bbr"

var errInvalidMessage = errors.New("the WebSocket message is no sequence of packets")

// stream is one WebSocket connection and the packets that wait for its next flush.
type stream struct {
	address       netip.AddrPort
	counters      *Counters
	handlePackets func(packets []Packet)
	ctx           context.Context
	cancel        context.CancelFunc
	// isUnflushed belongs to the machine's context.
	isUnflushed bool
	// hasSession is true once the machine has sent a packet of an authenticated session.
	hasSession atomic.Bool
	// accepted is the client's connection, or nil. Streams.mutex guards anonymousElement, its entry in Streams.anonymous.
	accepted         net.Conn
	anonymousElement *list.Element
	// The next fields belong to the reader: a goroutine, or a streamPoller. age is Packet.age for the bytes being decoded.
	age     time.Duration
	decoder frameDecoder
	packets []Packet
	// maxPacketBytes is the longest packet since the reader last reset it.
	maxPacketBytes int
	// hasEnded is true while a connection that this machine opened stays registered for redialDelay.
	hasEnded atomic.Bool

	// socket and writeMessage are set once, before isConnected.
	writeMessage messageWriter
	socket       *streamSocket
	isConnected  atomic.Bool
	// queuedBytes counts queue and the buffer that the writer has taken from it.
	queuedBytes atomic.Int64

	// mutex guards the next fields, and is never held during a write.
	mutex sync.Mutex
	// queue is nil, or holds frameHeaderBytes of room and then each packet after its length.
	queue *[]byte
	// hasWriter is true from claimWriter to the end of writeQueue.
	hasWriter bool
}

// queueBuffers holds the values of stream.queue. An idle connection then has none, and a busy one gets one that is in the cache.
var queueBuffers = sync.Pool{New: func() any { return new(make([]byte, frameHeaderBytes)) }}

func newStream(address netip.AddrPort, counters *Counters, handlePackets func(packets []Packet)) *stream {
	ctx, cancel := context.WithCancel(context.Background())
	return &stream{address: address, counters: counters, handlePackets: handlePackets, ctx: ctx, cancel: cancel}
}

func (stream *stream) enqueuePacket(packet []byte) bool {
	addedBytes := streamwire.PacketLengthBytes + len(packet)
	totalBytes := int(stream.queuedBytes.Load()) + addedBytes
	if stream.isConnected.Load() {
		totalBytes += stream.socket.getBacklogBytes()
	}
	if totalBytes > maxQueuedBytes || len(packet) > maxDatagramBytes {
		return false
	}
	stream.queuedBytes.Add(int64(addedBytes))
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	if stream.queue == nil {
		stream.queue, _ = queueBuffers.Get().(*[]byte)
	}
	*stream.queue = streamwire.AppendPacket(*stream.queue, packet)
	return true
}

func (stream *stream) getUnsentBytes() int {
	if !stream.isConnected.Load() {
		return int(stream.queuedBytes.Load())
	}
	return int(stream.queuedBytes.Load()) + stream.socket.getUnsentBytes()
}

func (stream *stream) getState() node.StreamState {
	switch {
	case stream.hasEnded.Load():
		return node.StreamClosed
	case !stream.isConnected.Load():
		return node.StreamConnecting
	default:
		return node.StreamOpen
	}
}

func (stream *stream) takeOverhead() int {
	if !stream.isConnected.Load() {
		return 0
	}
	return stream.socket.takeOverhead()
}

// claimWriter reports whether the caller must call writeQueue. Otherwise the current writer or attachSocket writes the queue.
func (stream *stream) claimWriter() bool {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	if stream.hasWriter || !stream.isConnected.Load() {
		return false
	}
	stream.hasWriter = true
	return true
}

// takeQueue returns the queue, or nil, which ends the caller's claim.
func (stream *stream) takeQueue() (taken *[]byte) {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	taken, stream.queue, stream.hasWriter = stream.queue, nil, stream.queue != nil
	return taken
}

// writeQueue writes without blocking until the queue is empty.
func (stream *stream) writeQueue() {
	for taken := stream.takeQueue(); taken != nil; taken = stream.takeQueue() {
		for remainder := *taken; len(remainder) > frameHeaderBytes; {
			length := getMessageLength(remainder[frameHeaderBytes:])
			if stream.writeMessage(remainder[:frameHeaderBytes+length]) != nil {
				stream.socket.abort() // The reader then fails, and ends the stream.
				break
			}
			remainder = remainder[length:] // The end of this message is the room for the next header.
		}
		stream.queuedBytes.Add(int64(frameHeaderBytes - len(*taken)))
		if *taken = (*taken)[:frameHeaderBytes]; cap(*taken) <= maxPooledQueueBytes {
			queueBuffers.Put(taken)
		}
	}
}

// messageWriter sends message[frameHeaderBytes:] as one WebSocket message. It may overwrite the bytes before.
type messageWriter func(message []byte) error

// newServerWriter writes each message as one unmasked frame (RFC 6455, section 5.2), with its header
// in place. The library's buffer would add a copy and split the frame into two system calls. The
// control frames are single writes too, so frames never interleave.
func newServerWriter(connection net.Conn) messageWriter {
	const finalBinaryFrame = finalBit | binaryOpcode
	return func(message []byte) error {
		if length := len(message) - frameHeaderBytes; length < hasTwoLengthBytes {
			message = message[2:]
			message[0], message[1] = finalBinaryFrame, byte(length)
		} else {
			message[0], message[1] = finalBinaryFrame, hasTwoLengthBytes
			binary.BigEndian.PutUint16(message[2:], uint16(length))
		}
		_, err := connection.Write(message)
		return err
	}
}

func newClientWriter(webSocket *websocket.Conn) messageWriter {
	return func(message []byte) error {
		return webSocket.Write(context.Background(), websocket.MessageBinary, message[frameHeaderBytes:])
	}
}

// serveConnection exchanges packets with a server until either direction fails or the stream is canceled.
func (stream *stream) serveConnection(webSocket *websocket.Conn, socket *streamSocket, writeMessage messageWriter) {
	defer webSocket.CloseNow()
	defer socket.Close()
	stream.attachSocket(socket, writeMessage)
	defer context.AfterFunc(stream.ctx, socket.abort)()
	stream.readMessages(webSocket, socket)
}

// attachSocket sends the queued packets, and all later ones, with writeMessage.
func (stream *stream) attachSocket(socket *streamSocket, writeMessage messageWriter) {
	socket.enableBacklog()
	stream.socket, stream.writeMessage = socket, writeMessage
	if stream.isConnected.Store(true); stream.claimWriter() {
		stream.writeQueue()
	}
}

// getMessageLength returns the length of the longest run of whole packets of queue that fits a message.
func getMessageLength(queue []byte) int {
	if len(queue) <= streamwire.MaxMessageBytes {
		return len(queue)
	}
	length := 0
	for {
		next := length + streamwire.PacketLengthBytes + int(binary.BigEndian.Uint16(queue[length:]))
		if next > streamwire.MaxMessageBytes {
			return length
		}
		length = next
	}
}

func (stream *stream) readMessages(webSocket *websocket.Conn, socket net.Conn) {
	webSocket.SetReadLimit(streamwire.MaxMessageBytes)
	var message bytes.Buffer
	for socket.SetReadDeadline(time.Now().Add(streamTimeout)) == nil {
		_, reader, err := webSocket.Reader(context.Background())
		if err != nil {
			return
		}
		message.Reset()
		if _, err := message.ReadFrom(reader); err != nil || stream.deliverMessage(message.Bytes()) != nil {
			return
		}
	}
}

func (stream *stream) deliverMessage(message []byte) error {
	var isValid bool
	if stream.packets, isValid = SplitMessage(stream.packets[:0], node.Endpoint{Address: stream.address, IsStream: true}, message); !isValid {
		stream.counters.MalformedPackets.Add(1)
		return errInvalidMessage
	}
	for index := range stream.packets {
		stream.packets[index].age, stream.maxPacketBytes = stream.age, max(stream.maxPacketBytes, len(stream.packets[index].Data))
	}
	stream.counters.countReceived(stream.packets)
	stream.handlePackets(stream.packets)
	return nil
}

// SplitMessage appends the packets of a WebSocket message, which they alias, and reports whether the framing is valid.
func SplitMessage(packets []Packet, source node.Endpoint, message []byte) ([]Packet, bool) {
	for {
		packet, rest, isFound := streamwire.CutPacket(message)
		if !isFound || len(packet) > maxDatagramBytes {
			return packets, len(message) == 0
		}
		packets, message = append(packets, Packet{Source: source, Data: packet}), rest
	}
}
