package native

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/driver/connlimit"
)

// maxPolledReadBytes bounds what one connection delivers in a poll. It is 65 Mbit/s at an interval of 8 ms.
const maxPolledReadBytes = 64 << 10

// polledConn is a TCP connection outside the runtime's poller, which would wake a thread for each segment. Read never blocks, and
// returns os.ErrDeadlineExceeded instead, after which crypto/tls can resume.
type polledConn struct {
	// Conn is the original connection, whose descriptor is closed. It still has the addresses, and counts at the connection limit.
	net.Conn
	poller     *streamPoller
	stream     *stream
	descriptor guardedDescriptor
	writable   chan struct{}
	closeOnce  sync.Once

	// The remaining fields belong to the machine's context. quotaBytes may still be read in this poll.
	quotaBytes           int
	lastRead, timedUntil clock.Instant
}

// segmentReceiver holds the arguments and results of recvmsg(2) on a TCP socket.
type segmentReceiver struct {
	header  unix.Msghdr
	vector  unix.Iovec
	control struct {
		unix.Cmsghdr
		arrival unix.Timespec
	}
	count uintptr
	errno unix.Errno
	// callKernel is allocated once.
	callKernel func(descriptor uintptr)
	// age is how long the last segment of the last read had waited.
	age time.Duration
}

func (receiver *segmentReceiver) receiveBytes(socket *guardedDescriptor, buffer []byte) (int, error) {
	if receiver.callKernel == nil {
		receiver.header.Iov, receiver.header.Iovlen, receiver.header.Control = &receiver.vector, 1, (*byte)(unsafe.Pointer(&receiver.control))
		receiver.callKernel = func(descriptor uintptr) {
			receiver.count, _, receiver.errno = unix.RawSyscall(unix.SYS_RECVMSG, descriptor, uintptr(unsafe.Pointer(&receiver.header)), unix.MSG_DONTWAIT)
		}
	}
	receiver.vector.Base, receiver.control.Type = &buffer[0], 0
	receiver.vector.SetLen(len(buffer))
	receiver.header.SetControllen(int(unsafe.Sizeof(receiver.control)))
	if err := socket.Control(receiver.callKernel); err != nil {
		return 0, err
	}
	if receiver.errno != 0 {
		return 0, receiver.errno
	}
	if receiver.age = 0; receiver.control.Type == unix.SCM_TIMESTAMPNS {
		receiver.age = max(0, time.Since(time.Unix(receiver.control.arrival.Unix())))
	}
	return int(receiver.count), nil
}

// newPolledConn replaces the descriptor of accepted's socket with one that poller watches. On failure that socket is unchanged.
func newPolledConn(poller *streamPoller, accepted *stream) (*polledConn, error) {
	original, isTCP := accepted.socket.Conn.(*net.TCPConn)
	if limited := connlimit.Find(accepted.socket.Conn); limited != nil {
		original = limited.TCPConn
	} else if !isTCP {
		return nil, errors.ErrUnsupported
	}
	descriptor, err := duplicateDescriptor(original)
	if err != nil {
		return nil, err
	}
	connection := &polledConn{
		Conn: accepted.socket.Conn, poller: poller, stream: accepted, descriptor: guardedDescriptor{number: int32(descriptor)},
		writable: make(chan struct{}, 1), lastRead: ReadClock(),
	}
	// EPOLLOUT causes a first read, of what crypto/tls has buffered.
	if err := poller.all.changeWatch(unix.EPOLL_CTL_ADD, &connection.descriptor, unix.EPOLLIN|unix.EPOLLOUT); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	_ = original.Close()                                                        // The duplicate keeps the socket open.
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) // Without it, packets are dated by their poll.
	return connection, nil
}

// Read implements net.Conn.
func (connection *polledConn) Read(buffer []byte) (int, error) {
	if connection.quotaBytes <= 0 || len(buffer) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	count, err := connection.poller.segments.receiveBytes(&connection.descriptor, buffer)
	switch {
	case errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR):
		return 0, os.ErrDeadlineExceeded
	case err != nil:
		return 0, err
	case count == 0:
		return 0, io.EOF
	case count < len(buffer):
		connection.quotaBytes = 0 // The socket is empty.
	default:
		connection.quotaBytes -= count
	}
	return count, nil
}

// Write implements net.Conn. It fails once the kernel has accepted nothing for streamTimeout.
func (connection *polledConn) Write(data []byte) (writtenBytes int, err error) {
	for {
		var count int
		if closeErr := connection.descriptor.Control(func(descriptor uintptr) {
			count, err = unix.SendmsgN(int(descriptor), data[writtenBytes:], nil, nil, unix.MSG_NOSIGNAL)
		}); closeErr != nil || err != nil && !errors.Is(err, unix.EAGAIN) {
			return writtenBytes, errors.Join(closeErr, err)
		}
		if writtenBytes += max(count, 0); writtenBytes == len(data) {
			return writtenBytes, nil
		}
		if err := connection.poller.all.changeWatch(unix.EPOLL_CTL_MOD, &connection.descriptor, unix.EPOLLIN|unix.EPOLLOUT); err != nil {
			return writtenBytes, err
		}
		select {
		case <-connection.writable:
		case <-time.After(streamTimeout):
			return writtenBytes, os.ErrDeadlineExceeded
		}
	}
}

func (connection *polledConn) resumeWriter() {
	_ = connection.poller.all.changeWatch(unix.EPOLL_CTL_MOD, &connection.descriptor, unix.EPOLLIN) // It fails only after Close.
	signalWakeup(connection.writable)
}

// SetWriteDeadline has no effect, since Write has its own timeout.
func (*polledConn) SetWriteDeadline(time.Time) error { return nil }

// Close implements net.Conn.
func (connection *polledConn) Close() error {
	connection.closeOnce.Do(func() { connection.poller.removeConnection(connection) })
	defer signalWakeup(connection.writable)
	_ = connection.Conn.Close() // It reports the closed original descriptor.
	return connection.descriptor.closeDescriptor()
}
