//go:build linux

package worker

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/driver/streamwire"
)

const (
	// A bridge stops reading while its emulated connection has more than maxBridgeUnsentBytes waiting
	// for the window, so that the server sees its own queue grow. The other two bound what is in between.
	maxBridgeUnsentBytes     = 16 << 10
	bridgeReceiveBufferBytes = 16 << 10
	bridgeReadBytes          = 32 << 10
	// maxBridgeOutputBytes bounds what waits for a server that does not read.
	maxBridgeOutputBytes = 512 << 10
	// bridgeRedialDelay bounds the rate of connection attempts to a server that refuses them.
	bridgeRedialDelay = 250 * time.Millisecond

	// The bytes of a WebSocket frame's header (RFC 6455, section 5.2).
	finalBinaryFrame, isMasked, hasTwoLengthBytes = 0x82, 0x80, 126
	// upgradeRequest has the sample key of that RFC.
	upgradeRequest = "GET %s HTTP/1.1\r\nHost: %v\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n" +
		"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Protocol: " + streamwire.StreamProtocol + "\r\n\r\n"
)

// streamBridge joins a TCP connection of the link model to a real WebSocket connection to the server.
// Its loop reads and writes the socket, since a goroutine per connection costs a wakeup per message.
type streamBridge struct {
	server *serverProxy
	key    flowKey
	path   string
	// socket is -1 without a connection. The next packet from redialTime on opens one.
	socket     int
	redialTime time.Duration
	// request is the unsent part of the HTTP request, and output holds the frames that follow its response.
	request, output []byte
	// input is the start of an incomplete response or frame.
	input      []byte
	isUpgraded bool
	// isCongested tells that the socket is not read, and isWaiting that the bridge is in waitingBridges.
	isCongested, isWaiting bool
}

func newStreamBridge(server *serverProxy, key flowKey, machineIndex int) *streamBridge {
	bridge := &streamBridge{server: server, key: key, socket: -1, path: streamwire.IngestStreamPath}
	if machineIndex > 0 {
		bridge.path = streamwire.GetCellStreamPath(machineIndex - 1)
	}
	return bridge
}

func (bridge *streamBridge) openConnection() error {
	destination := bridge.server.process.addresses[0]
	socket, err := openStreamSocket()
	if err != nil {
		return err
	}
	bridge.socket, bridge.request = socket, fmt.Appendf(nil, upgradeRequest, bridge.path, destination)
	err = errors.Join(
		unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUF, bridgeReceiveBufferBytes),
		unix.Bind(socket, convertToSocketAddress(netip.AddrPortFrom(mapToVisible(bridge.key.remote.Address).Addr(), 0))),
	)
	_ = unix.Connect(socket, convertToSocketAddress(destination)) // The first read or write reports a failure.
	return errors.Join(err, bridge.server.loop.addReader(socket, bridge.readSocket))
}

// dropConnection ends the real connection. The emulated one stays.
func (bridge *streamBridge) dropConnection() {
	if bridge.socket >= 0 {
		bridge.server.loop.closeSocket(bridge.socket)
	}
	*bridge = streamBridge{
		server: bridge.server, key: bridge.key, path: bridge.path, socket: -1,
		redialTime: bridge.server.loop.now + bridgeRedialDelay, isWaiting: bridge.isWaiting,
	}
}

func (bridge *streamBridge) closeConnection() {
	bridge.dropConnection()
	bridge.server.host.CloseStream(bridge.server.loop.now, bridge.key.port, bridge.key.remote)
}

// sendPacket sends data as one message, in a frame whose masking key is zero.
func (bridge *streamBridge) sendPacket(data []byte) {
	if bridge.socket < 0 && bridge.server.loop.now >= bridge.redialTime {
		if err := bridge.openConnection(); err != nil {
			bridge.server.loop.worker.noteProblem(fmt.Errorf("open a connection to %s: %w", bridge.server.process.name, err))
			bridge.dropConnection()
		}
	}
	if bridge.socket < 0 || len(bridge.output) > maxBridgeOutputBytes {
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
	if !bridge.isWaiting {
		bridge.isWaiting, bridge.server.waitingBridges = true, append(bridge.server.waitingBridges, bridge)
	}
}

// resumeBridges writes the bridges' output, and lets those read again whose emulated connection has room.
func (server *serverProxy) resumeBridges() {
	server.waitingBridges = slices.DeleteFunc(server.waitingBridges, func(bridge *streamBridge) bool {
		bridge.writeSocket()
		if bridge.isCongested && !bridge.isEmulatedStreamFull() {
			bridge.isCongested = false
			server.loop.worker.noteProblem(server.loop.watchDescriptor(bridge.socket, unix.EPOLLIN))
		}
		bridge.isWaiting = bridge.isCongested || len(bridge.output) > 0
		return !bridge.isWaiting
	})
}

func (bridge *streamBridge) writeSocket() {
	pending := &bridge.request
	if bridge.isUpgraded {
		pending = &bridge.output
	}
	if len(*pending) == 0 {
		return
	}
	if count, errno := transferBytes(unix.SYS_SENDTO, bridge.socket, *pending); errno == 0 {
		*pending = slices.Delete(*pending, 0, count)
	} else if errno != unix.EAGAIN {
		bridge.dropConnection()
	}
}

func (bridge *streamBridge) isEmulatedStreamFull() bool {
	return bridge.server.host.GetUnsentBytes(bridge.key.port, bridge.key.remote) > maxBridgeUnsentBytes
}

func (bridge *streamBridge) readSocket() {
	server := bridge.server
	data := slices.Grow(append(server.bridgeInput[:0], bridge.input...), bridgeReadBytes)
	server.bridgeInput = data
	count, errno := transferBytes(unix.SYS_RECVFROM, bridge.socket, data[len(data):len(data)+bridgeReadBytes])
	if errno == unix.EAGAIN {
		return
	}
	remainder, isValid := bridge.forwardFrames(data[:len(data)+count])
	if count == 0 || !isValid {
		bridge.dropConnection()
		return
	}
	if bridge.input = append(bridge.input[:0], remainder...); bridge.isEmulatedStreamFull() {
		bridge.isCongested = true
		server.loop.worker.noteProblem(unix.EpollCtl(server.loop.poller, unix.EPOLL_CTL_DEL, bridge.socket, nil))
		bridge.scheduleResumption()
	}
}

// forwardFrames passes the packets of data's complete frames to the link model. isValid is false for a
// refused upgrade, and for any frame but a binary message.
func (bridge *streamBridge) forwardFrames(data []byte) (remainder []byte, isValid bool) {
	if !bridge.isUpgraded {
		response, frames, isComplete := bytes.Cut(data, []byte("\r\n\r\n"))
		if bridge.isUpgraded = isComplete && bytes.HasPrefix(response, []byte("HTTP/1.1 101 ")); !bridge.isUpgraded {
			return data, !isComplete
		}
		data = frames
	}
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
