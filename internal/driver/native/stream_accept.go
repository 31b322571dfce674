package native

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"time"

	"github.com/coder/websocket"

	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/driver/streamwire"
)

// ServeHTTP accepts a client's connection, whose packets then have the client's TCP address as source.
func (streams *Streams) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	address, err := netip.ParseAddrPort(request.RemoteAddr)
	if err != nil {
		http.Error(writer, fmt.Sprintf("client address is %q, expected IP:PORT", request.RemoteAddr), http.StatusBadRequest)
		return
	}
	if streams.isFull() {
		writer.Header().Set("Retry-After", "5")
		http.Error(writer, fmt.Sprintf("connection count is at its limit of %d", maxStreamCount), http.StatusServiceUnavailable)
		return
	}
	hijacker := &socketHijacker{ResponseWriter: writer}
	// A page of one server connects to the others. Any origin may, since only the token in the handshake grants access.
	options := &websocket.AcceptOptions{Subprotocols: []string{streamwire.StreamProtocol}, OriginPatterns: []string{"*"}}
	webSocket, err := websocket.Accept(hijacker, request, options)
	if err != nil {
		return // Accept has written the response.
	}
	if webSocket.Subprotocol() != streamwire.StreamProtocol {
		timer := time.AfterFunc(closeTimeout, func() { _ = hijacker.socket.Close() })
		_ = webSocket.Close(websocket.StatusProtocolError, "expected subprotocol "+streamwire.StreamProtocol)
		timer.Reset(0)
		return
	}
	_ = webSocket.CloseNow() // It only releases the library's state.
	accepted := streams.addStream(unmapAddress(address), hijacker.connection)
	accepted.attachSocket(hijacker.socket, newServerWriter(hijacker.connection))
	context.AfterFunc(accepted.ctx, hijacker.socket.abort)
	go streams.readAccepted(accepted, hijacker.buffered) // Returning from the handler releases the request's memory.
}

// readAccepted delivers the packets of data and of all later bytes, until the connection ends or streams.poller takes it.
func (streams *Streams) readAccepted(accepted *stream, data []byte) {
	buffer := make([]byte, node.MaxPacketBytes)
	var readErr error
	for accepted.decoder.decodeBytes(data, accepted.deliverMessage) == nil && readErr == nil {
		if poller := streams.poller.Load(); poller != nil && accepted.hasSession.Load() && poller.adoptStream(accepted) {
			return
		}
		_ = accepted.socket.SetReadDeadline(time.Now().Add(streamTimeout)) // After an error, the read fails too.
		var count int
		count, readErr = accepted.accepted.Read(buffer)
		data = buffer[:count]
	}
	streams.removeStream(accepted)
}

// socketHijacker finds the streamSocket beneath an HTTP connection, or puts one on top of it.
type socketHijacker struct {
	http.ResponseWriter
	connection net.Conn
	socket     *streamSocket
	// buffered is what the HTTP server has read beyond the request.
	buffered []byte
}

func (hijacker *socketHijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	connection, buffers, err := http.NewResponseController(hijacker.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	if hijacker.socket = findStreamSocket(connection); hijacker.socket == nil {
		hijacker.socket = &streamSocket{Conn: connection}
		connection = hijacker.socket
	}
	hijacker.connection, hijacker.buffered = connection, make([]byte, buffers.Reader.Buffered())
	_, err = io.ReadFull(buffers, hijacker.buffered)
	return unownedConn{connection}, buffers, err
}

// unownedConn stays open when the WebSocket library, which performs only the handshake, closes it.
type unownedConn struct{ net.Conn }

func (unownedConn) Close() error { return nil }
