//go:build linux

package worker

import (
	"bytes"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/transport"
)

const (
	// A bridge stops reading while its emulated connection has more than maxBridgeUnsentBytes waiting
	// for the window, so that the server sees its own queue grow. The other two bound what is in between.
	maxBridgeUnsentBytes     = 16 << 10
	maxBridgeMessageCount    = 16
	bridgeReceiveBufferBytes = 16 << 10
)

// streamBridge joins a TCP connection of the link model to a real WebSocket connection to the server.
type streamBridge struct {
	server  *serverProxy
	key     flowKey
	streams *transport.Streams
	// credits has one element for each message that was read and not released. heldCount of them wait for
	// the emulated connection to drain.
	credits   chan struct{}
	heldCount int
	closed    chan struct{}
}

func newStreamBridge(server *serverProxy, key flowKey, machineIndex int) *streamBridge {
	bridge := &streamBridge{server: server, key: key, credits: make(chan struct{}, maxBridgeMessageCount), closed: make(chan struct{})}
	url := "http://" + server.process.addresses[0].String() + transport.IngestStreamPath
	if machineIndex > 0 {
		url = "http://" + server.process.addresses[0].String() + transport.GetCellStreamPath(machineIndex-1)
	}
	dialer := &net.Dialer{
		LocalAddr: &net.TCPAddr{IP: mapToVisible(key.remote.Address).Addr().AsSlice()},
		Control: func(_, _ string, connection syscall.RawConn) error {
			return connection.Control(func(descriptor uintptr) {
				server.loop.worker.noteProblem(unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, bridgeReceiveBufferBytes))
			})
		},
	}
	bridge.streams = transport.NewStreams(transport.StreamConfig{
		HandlePackets: bridge.forwardMessage,
		GetURL:        func(netip.AddrPort) (string, bool) { return url, true },
		HTTPClient:    &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext}},
	})
	return bridge
}

func (bridge *streamBridge) sendPacket(data []byte) {
	bridge.streams.SendPacket(bridge.server.process.addresses[0], data)
	bridge.streams.Flush()
}

// forwardMessage runs on the goroutine that reads the real connection.
func (bridge *streamBridge) forwardMessage(packets []transport.Packet) {
	select {
	case bridge.credits <- struct{}{}:
	case <-bridge.closed:
		return
	}
	copies := make([][]byte, len(packets))
	for index, packet := range packets {
		copies[index] = bytes.Clone(packet.Data)
	}
	server := bridge.server
	server.loop.postTask(func() {
		for _, data := range copies {
			server.host.SendPacket(server.loop.now, bridge.key.port, bridge.key.remote, data)
		}
		if bridge.heldCount++; bridge.heldCount == 1 && !bridge.releaseCredits() {
			server.congestedBridges = append(server.congestedBridges, bridge)
		}
	})
}

// releaseCredits lets the reader go on unless the emulated connection is full.
func (bridge *streamBridge) releaseCredits() (isReleased bool) {
	if bridge.server.host.GetUnsentBytes(bridge.key.port, bridge.key.remote) > maxBridgeUnsentBytes {
		return false
	}
	for ; bridge.heldCount > 0; bridge.heldCount-- {
		<-bridge.credits
	}
	return true
}

func (server *serverProxy) resumeBridges() {
	server.congestedBridges = slices.DeleteFunc(server.congestedBridges, (*streamBridge).releaseCredits)
}

func (bridge *streamBridge) closeConnection() {
	close(bridge.closed)
	bridge.streams.Close()
	bridge.server.host.CloseStream(bridge.server.loop.now, bridge.key.port, bridge.key.remote)
}
