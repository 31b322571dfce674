//go:build linux

package worker

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/driver/streamwire"
)

const (
	// receiveBufferBytes and maxReadBytes bound what is between the server's queue and the link model's.
	receiveBufferBytes, maxReadBytes = 16 << 10, 32 << 10
	// upgradeRequest has the sample key of RFC 6455.
	upgradeRequest = "GET %s HTTP/1.1\r\nHost: %v\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n" +
		"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Protocol: " + streamwire.StreamProtocol + "\r\n\r\n"
)

// polledSocket is a TCP connection that blocks until detachFromRuntime, and is then read and written by a loop. A goroutine per
// connection would cost a wakeup per message.
type polledSocket struct {
	net.Conn
	// descriptor is -1 until detachFromRuntime.
	descriptor int
	// readQuota is what Read may still return before the loop's next poll.
	readQuota int
	// output is what the kernel has not accepted yet.
	output []byte
}

// Read implements net.Conn. Instead of blocking it returns os.ErrDeadlineExceeded, after which crypto/tls can resume.
func (socket *polledSocket) Read(buffer []byte) (int, error) {
	if socket.descriptor < 0 {
		return socket.Conn.Read(buffer)
	}
	if socket.readQuota <= 0 || len(buffer) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	count, errno := transferBytes(unix.SYS_RECVFROM, socket.descriptor, buffer)
	if socket.readQuota -= count; count < len(buffer) {
		socket.readQuota = 0
	}
	switch {
	case errno == unix.EAGAIN:
		return 0, os.ErrDeadlineExceeded
	case count == 0:
		return 0, io.EOF
	default:
		return count, nil
	}
}

// Write implements net.Conn. After detachFromRuntime it only appends to output.
func (socket *polledSocket) Write(data []byte) (int, error) {
	if socket.descriptor < 0 {
		return socket.Conn.Write(data)
	}
	socket.output = append(socket.output, data...)
	return len(data), nil
}

// flushOutput returns false if the connection has failed.
func (socket *polledSocket) flushOutput() bool {
	if len(socket.output) == 0 {
		return true
	}
	count, errno := transferBytes(unix.SYS_SENDTO, socket.descriptor, socket.output)
	socket.output = slices.Delete(socket.output, 0, count)
	return errno == 0 || errno == unix.EAGAIN
}

// detachFromRuntime duplicates the descriptor, so that closing Conn removes the socket from the runtime's poller.
func (socket *polledSocket) detachFromRuntime() error {
	raw, err := socket.Conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	var duplicateError error
	err = raw.Control(func(descriptor uintptr) {
		socket.descriptor, duplicateError = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	return errors.Join(err, duplicateError)
}

// webSocket is an open connection to a server process. Its frames pass through stream, which is socket or TLS on top of that.
type webSocket struct {
	socket *polledSocket
	stream io.ReadWriter
}

// dialWebSocket connects from source to path at destination. tlsConfig is nil for a connection without TLS.
func dialWebSocket(ctx context.Context, source netip.Addr, destination netip.AddrPort, path string, tlsConfig *tls.Config) (*webSocket, error) {
	dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(source, 0)), KeepAlive: -1, Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBufferBytes) // The option is valid for every socket.
		})
	}}
	connection, err := dialer.DialContext(ctx, "tcp4", destination.String())
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	opened := &webSocket{socket: &polledSocket{Conn: connection, descriptor: -1}}
	if opened.stream = opened.socket; tlsConfig != nil {
		opened.stream = tls.Client(opened.socket, tlsConfig)
	}
	if _, err := fmt.Fprintf(opened.stream, upgradeRequest, path, destination); err != nil {
		return nil, err
	}
	// The server sends no frame before the client's first, so the reader's buffer holds only the response.
	response, err := http.ReadResponse(bufio.NewReader(opened.stream), nil)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusSwitchingProtocols {
		return nil, errors.Join(fmt.Errorf("status is %s, expected 101", response.Status), connection.Close(), response.Body.Close())
	}
	return opened, opened.socket.detachFromRuntime()
}

// appendInput appends what has arrived, up to about maxReadBytes. isOpen is false once the connection has ended.
func (connection *webSocket) appendInput(data []byte) (_ []byte, isOpen bool) {
	for connection.socket.readQuota = maxReadBytes; ; {
		data = slices.Grow(data, maxReadBytes)
		count, err := connection.stream.Read(data[len(data) : len(data)+maxReadBytes])
		if data = data[:len(data)+count]; err != nil {
			return data, errors.Is(err, os.ErrDeadlineExceeded)
		}
	}
}
