package native

import (
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/driver/streamwire"
)

// maxBacklogBytes is reached only by replies to a client's pings, since packets stop at maxQueuedBytes.
const maxBacklogBytes = maxQueuedBytes + 64<<10

// maxUncheckedBytes may be written without a reading of the kernel's queue, so that most answers to reports need none.
const maxUncheckedBytes = 512

const ipv4HeaderBytes, ipv6HeaderBytes = 20, 40

var errBacklogFull = errors.New("the connection's backlog is full")

// NewStreamListener prepares the connections of listener for Streams.ServeHTTP. It is optional: beneath
// TLS, it lets a machine write to a connection without waking a goroutine.
func NewStreamListener(listener net.Listener) net.Listener { return streamListener{listener} }

type streamListener struct{ net.Listener }

func (listener streamListener) Accept() (net.Conn, error) {
	connection, err := listener.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &streamSocket{Conn: connection}, nil
}

// streamSocket is a connection whose Write never blocks after enableBacklog. It writes what the kernel
// accepts at once, and leaves the remainder to a goroutine that exists only while there is one.
type streamSocket struct {
	net.Conn
	sampler overheadSampler
	// hasUnsentBytes is false if backlog, takenBytes and kernelBytes are all empty.
	hasUnsentBytes atomic.Bool

	mutex sync.Mutex
	// kernel is nil until enableBacklog.
	kernel *kernelQueue
	// backlog holds the bytes that writeBacklog has not taken, and takenBytes counts those that it has not written.
	backlog    []byte
	takenBytes int
	hasWriter  bool
	// kernelBytes was unsent in the kernel at kernelSampleTime.
	kernelBytes      int
	kernelSampleTime time.Time
	// uncheckedBytes have been written since that sample.
	uncheckedBytes int
	// overheadBytes is the kernel's total at its last sample.
	overheadBytes int64
	ipHeaderBytes int
}

// findStreamSocket returns the streamSocket that is connection or lies beneath its TLS layers, or nil.
func findStreamSocket(connection net.Conn) *streamSocket {
	socket, _ := unwrapTLS(connection).(*streamSocket)
	return socket
}

func unwrapTLS(connection net.Conn) net.Conn {
	if tlsConnection, isTLS := connection.(*tls.Conn); isTLS {
		return unwrapTLS(tlsConnection.NetConn())
	}
	return connection
}

func (socket *streamSocket) enableBacklog() {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	socket.kernel, socket.ipHeaderBytes = newKernelQueue(socket.Conn), socket.getIPHeaderBytes()
	socket.overheadBytes, _ = socket.kernel.readOverhead(socket.ipHeaderBytes)
}

func (socket *streamSocket) getIPHeaderBytes() int {
	if address, isTCP := socket.RemoteAddr().(*net.TCPAddr); isTCP && address.IP.To4() == nil {
		return ipv6HeaderBytes
	}
	return ipv4HeaderBytes
}

// Read implements net.Conn.
func (socket *streamSocket) Read(buffer []byte) (int, error) {
	count, err := socket.Conn.Read(buffer)
	if count > 0 {
		socket.sampler.noteTransfer(count)
	}
	return count, err
}

// takeOverhead returns the wire bytes of the acknowledgments and retransmissions since its last call, as far as they are sampled.
// Its calls must be serialized. A delayed acknowledgment may count only after the next read or write.
func (socket *streamSocket) takeOverhead() int {
	if !socket.sampler.takeDueSample(getUptime) {
		return 0
	}
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	previous := socket.overheadBytes
	total, state := socket.kernel.readOverhead(socket.ipHeaderBytes)
	if socket.hasWriter {
		state = deliveryDelayed
	}
	if socket.sampler.noteState(state); state == deliveryDelayed {
		socket.sampleKernelQueue()
	}
	socket.overheadBytes = max(total, previous)
	return int(socket.overheadBytes - previous)
}

// NetConn returns the connection beneath the socket.
func (socket *streamSocket) NetConn() net.Conn { return socket.Conn }

// Write implements net.Conn.
func (socket *streamSocket) Write(data []byte) (int, error) {
	socket.mutex.Lock()
	if socket.kernel == nil {
		socket.mutex.Unlock()
		return socket.Conn.Write(data)
	}
	defer socket.mutex.Unlock()
	if socket.takenBytes+len(socket.backlog)+len(data) > maxBacklogBytes {
		return 0, errBacklogFull
	}
	socket.sampler.noteTransfer(len(data))
	remainder := data
	if !socket.hasWriter && len(data) > 0 {
		remainder = data[socket.kernel.writeAvailable(data):]
		if socket.uncheckedBytes += len(data); socket.uncheckedBytes >= maxUncheckedBytes || socket.kernelBytes > 0 {
			socket.sampleKernelQueue()
		}
	}
	if socket.backlog = append(socket.backlog, remainder...); len(remainder) > 0 && !socket.hasWriter {
		socket.hasWriter = true
		socket.hasUnsentBytes.Store(true)
		go socket.writeBacklog()
	}
	return len(data), nil
}

// Close closes the innermost connection, which interrupts blocked calls and sends no TLS alert.
func (socket *streamSocket) Close() error { return unwrapTLS(socket.Conn).Close() }

// abort is Close that also discards what the kernel has not delivered.
func (socket *streamSocket) abort() {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	socket.kernel.discardOnClose()
	_ = socket.Close()
}

// CloseWrite lets the HTTP server deliver a refusal to a client that is still sending.
func (socket *streamSocket) CloseWrite() error {
	if closer, isCloser := socket.Conn.(interface{ CloseWrite() error }); isCloser {
		return closer.CloseWrite()
	}
	return errors.ErrUnsupported
}

// sampleKernelQueue needs the mutex. It is cheapest right after a write, while the socket is in the cache.
func (socket *streamSocket) sampleKernelQueue() {
	if socket.kernelBytes, socket.uncheckedBytes = socket.kernel.readUnsentBytes(), 0; socket.kernelBytes > 0 {
		socket.kernelSampleTime = time.Now()
	}
	socket.hasUnsentBytes.Store(socket.kernelBytes > 0 || socket.hasWriter)
}

// writeBacklog writes until the backlog is empty. It closes the connection on failure.
func (socket *streamSocket) writeBacklog() {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	for len(socket.backlog) > 0 {
		socket.takenBytes = min(len(socket.backlog), streamwire.MaxMessageBytes)
		taken := socket.backlog[:socket.takenBytes]
		socket.backlog = socket.backlog[socket.takenBytes:]
		socket.mutex.Unlock()
		err := socket.writeWithTimeout(taken)
		socket.mutex.Lock()
		socket.takenBytes = 0
		socket.sampleKernelQueue()
		if err != nil {
			_ = socket.Close() // The reader then fails, and ends the stream.
			break
		}
	}
	socket.backlog, socket.hasWriter = nil, false
	socket.hasUnsentBytes.Store(socket.kernelBytes > 0)
}

func (socket *streamSocket) writeWithTimeout(data []byte) error {
	if err := socket.SetWriteDeadline(time.Now().Add(streamTimeout)); err != nil {
		return err
	}
	_, err := socket.Conn.Write(data)
	return err
}

// getBacklogBytes returns the bytes that the kernel has not accepted.
func (socket *streamSocket) getBacklogBytes() int {
	if !socket.hasUnsentBytes.Load() {
		return 0
	}
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	return socket.takenBytes + len(socket.backlog)
}

// getUnsentBytes returns the backlog and the bytes that the kernel has not transmitted.
func (socket *streamSocket) getUnsentBytes() int {
	if !socket.hasUnsentBytes.Load() {
		return 0
	}
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	if socket.kernelBytes > 0 && time.Since(socket.kernelSampleTime) >= kernelSampleLifetime {
		socket.sampleKernelQueue()
	}
	return socket.takenBytes + len(socket.backlog) + socket.kernelBytes
}
