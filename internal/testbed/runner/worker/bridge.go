//go:build linux

package worker

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/driver/streamwire"
	"example.com/meshrelay/internal/testbed/provision"
)

const (
	// A bridge stops reading while its emulated connection has more than maxBridgeUnsentBytes waiting
	// for the window, so that the server sees its own queue grow.
	maxBridgeUnsentBytes = 16 << 10
	// maxBridgeOutputBytes bounds what waits for a server that does not read.
	maxBridgeOutputBytes = 512 << 10

	// The bytes of a WebSocket frame's header (RFC 6455, section 5.2).
	finalBinaryFrame, isMasked, hasTwoLengthBytes = 0x82, 0x80, 126
)

type bridgeState uint8

const (
	bridgeDialing bridgeState = iota
	bridgeOpen
	// The real connection of an ended bridge is closed. The next sweep resets the emulated one, which sends its last segments meanwhile.
	bridgeEnded
)

// streamBridge joins a TCP connection of the link model to a real WebSocket connection to the server.
type streamBridge struct {
	server *serverProxy
	key    flowKey
	state  bridgeState
	// connection is nil unless the bridge is open.
	connection *webSocket
	cancelDial context.CancelFunc
	// resumeHandshake is nil unless the emulated TLS handshake waits for the real one.
	resumeHandshake func(now time.Duration)
	// output holds the frames that are not written yet, and input the start of an incomplete one.
	output, input []byte
	// isCongested tells that the socket is not read, and isWaiting that the bridge is in waitingBridges.
	isCongested, isWaiting bool
}

// AdmitHandshake implements link.HandshakePacer. The emulated server answers a ClientHello when the real one has.
func (server *serverProxy) AdmitHandshake(_ time.Duration, _ int, port uint16, remote node.Endpoint, _ *any, retry func(now time.Duration)) bool {
	if server.loop.worker.HasReverseProxy {
		return true
	}
	target := server.getOrOpenFlow(flowKey{remote, port})
	if target == nil {
		return false
	}
	target.bridge.resumeHandshake = retry
	return target.bridge.state == bridgeOpen
}

// NoteStreamReset implements link.ResetObserver. A handshake that stayed in the server's queue would take the turn of another.
func (server *serverProxy) NoteStreamReset(port uint16, remote node.Endpoint) {
	if closed := server.flows[flowKey{remote, port}]; closed != nil {
		closed.bridge.writeLastOutput()
		server.closeFlow(closed)
	}
}

// writeLastOutput passes on the packets that preceded the end of the emulated connection, such as a goodbye.
func (bridge *streamBridge) writeLastOutput() {
	if bridge.state == bridgeOpen {
		bridge.writeSocket()
	}
}

// dialBridge returns a bridge whose real connection is opening.
func (server *serverProxy) dialBridge(key flowKey) *streamBridge {
	loop, path, tlsConfig := server.loop, streamwire.IngestStreamPath, server.loop.worker.tlsConfig
	if key.port > provision.IngestPort {
		path, tlsConfig = streamwire.GetCellStreamPath(int(key.port-provision.IngestPort-1)), loop.worker.attendeeTLSConfig
	}
	ctx, cancel := context.WithCancel(context.Background())
	bridge := &streamBridge{server: server, key: key, cancelDial: cancel}
	go func() {
		connection, err := dialWebSocket(ctx, mapToVisible(key.remote.Address).Addr(), server.process.addresses[0], path, tlsConfig)
		if errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE) || errors.Is(err, unix.EADDRINUSE) { // Other errors are the server's answer.
			loop.worker.noteProblem(fmt.Errorf("open a connection to %s: %w", server.process.name, err))
		}
		if err != nil {
			connection = nil
		}
		loop.postTask(func() { bridge.finishDial(connection) })
	}()
	return bridge
}

// finishDial takes nil after a failure.
func (bridge *streamBridge) finishDial(connection *webSocket) {
	loop := bridge.server.loop
	if bridge.connection = connection; connection == nil || bridge.state == bridgeEnded {
		bridge.endConnection()
		return
	}
	bridge.state = bridgeOpen
	loop.worker.noteProblem(loop.addReader(connection.socket.descriptor, bridge.readSocket))
	bridge.scheduleResumption()
	if bridge.resumeHandshake != nil {
		bridge.resumeHandshake(loop.now)
	}
}

func (bridge *streamBridge) endConnection() {
	if bridge.cancelDial(); bridge.connection != nil {
		bridge.server.loop.closeSocket(bridge.connection.socket.descriptor)
	}
	bridge.state, bridge.connection, bridge.output, bridge.isCongested = bridgeEnded, nil, nil, false
}

// hasEnded reports whether the real or the emulated connection has.
func (bridge *streamBridge) hasEnded() bool {
	return bridge.state == bridgeEnded || bridge.server.host.GetStreamState(bridge.key.port, bridge.key.remote) == node.StreamClosed
}

func (bridge *streamBridge) closeConnections() {
	bridge.endConnection()
	bridge.server.host.CloseStream(bridge.server.loop.now, bridge.key.port, bridge.key.remote)
}

// sendPacket sends data as one message, in a frame whose masking key is zero.
func (bridge *streamBridge) sendPacket(data []byte) {
	if bridge.state == bridgeEnded || len(bridge.output) > maxBridgeOutputBytes {
		return
	}
	if length := 2 + len(data); length < hasTwoLengthBytes {
		bridge.output = append(bridge.output, finalBinaryFrame, isMasked|byte(length))
	} else {
		bridge.output = binary.BigEndian.AppendUint16(append(bridge.output, finalBinaryFrame, isMasked|hasTwoLengthBytes), uint16(length))
	}
	bridge.output = append(binary.BigEndian.AppendUint16(append(bridge.output, 0, 0, 0, 0), uint16(len(data))), data...)
	bridge.scheduleResumption()
}

func (bridge *streamBridge) scheduleResumption() {
	if !bridge.isWaiting && bridge.state == bridgeOpen {
		bridge.isWaiting, bridge.server.waitingBridges = true, append(bridge.server.waitingBridges, bridge)
	}
}

// resumeBridges writes the bridges' output, and lets those read again whose emulated connection has room.
func (server *serverProxy) resumeBridges() {
	server.waitingBridges = slices.DeleteFunc(server.waitingBridges, func(bridge *streamBridge) bool {
		if bridge.state == bridgeOpen {
			bridge.writeSocket()
		}
		if bridge.isCongested && !bridge.isEmulatedStreamFull() {
			bridge.isCongested = false
			server.loop.worker.noteProblem(server.loop.watchDescriptor(bridge.connection.socket.descriptor, unix.EPOLLIN))
		}
		bridge.isWaiting = bridge.state == bridgeOpen && (bridge.isCongested || len(bridge.output)+len(bridge.connection.socket.output) > 0)
		return !bridge.isWaiting
	})
}

func (bridge *streamBridge) writeSocket() {
	var err error
	if len(bridge.output) > 0 && len(bridge.connection.socket.output) == 0 {
		_, err = bridge.connection.stream.Write(bridge.output)
		bridge.output = bridge.output[:0]
	}
	if err != nil || !bridge.connection.socket.flushOutput() {
		bridge.endConnection()
	}
}

func (bridge *streamBridge) isEmulatedStreamFull() bool {
	return bridge.server.host.GetUnsentBytes(bridge.key.port, bridge.key.remote) > maxBridgeUnsentBytes
}

func (bridge *streamBridge) readSocket() {
	server := bridge.server
	data, isOpen := bridge.connection.appendInput(append(server.bridgeInput[:0], bridge.input...))
	server.bridgeInput = data
	remainder, isValid := bridge.forwardFrames(data)
	if !isOpen || !isValid {
		bridge.endConnection()
		return
	}
	if bridge.input = append(bridge.input[:0], remainder...); bridge.isEmulatedStreamFull() {
		bridge.isCongested = true
		server.loop.worker.noteProblem(unix.EpollCtl(server.loop.poller, unix.EPOLL_CTL_DEL, bridge.connection.socket.descriptor, nil))
		bridge.scheduleResumption()
	}
}

// forwardFrames passes the packets of data's complete frames to the link model. isValid is false for any frame but a binary message.
func (bridge *streamBridge) forwardFrames(data []byte) (remainder []byte, isValid bool) {
	server := bridge.server
	for len(data) >= 4 { // The shortest message has one empty packet.
		if data[0] != finalBinaryFrame || data[1] > hasTwoLengthBytes {
			return nil, false
		}
		start, end := 2, 2+int(data[1])
		if data[1] == hasTwoLengthBytes {
			start, end = 4, 4+int(binary.BigEndian.Uint16(data[2:]))
		}
		if end > len(data) {
			break
		}
		if server.bridgePackets, isValid = native.SplitMessage(server.bridgePackets[:0], bridge.key.remote, data[start:end]); !isValid {
			return nil, false
		}
		now := server.loop.readClock()
		for _, packet := range server.bridgePackets {
			server.host.SendPacket(now, bridge.key.port, bridge.key.remote, packet.Data)
		}
		data = data[end:]
	}
	return data, true
}
