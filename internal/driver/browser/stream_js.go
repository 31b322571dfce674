package browser

import (
	"net/netip"
	"strings"
	"syscall/js"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/driver/streamwire"
)

const (
	maxSendBytes = streamwire.MaxMessageBytes
	// maxBufferedBytes bounds what waits in a WebSocket. It holds a packet train.
	maxBufferedBytes = 256 << 10
	// redialDelay bounds the rate of connection attempts to a server that refuses them.
	redialDelay = 250 * time.Millisecond
)

// stream is one WebSocket and the message that waits for its next flush.
type stream struct {
	host     *Host
	socket   js.Value
	listener js.Func
	isOpen   bool
	// closeTime is when the connection failed or ended, or 0.
	closeTime clock.Instant
	queue     []byte
}

// SendPacket implements node.Network.
func (host *Host) SendPacket(destination node.Endpoint, packet []byte) {
	if !destination.IsStream {
		return
	}
	target := host.streams[destination.Address]
	if target == nil || target.closeTime != 0 && host.Clock.Read().Sub(target.closeTime) >= redialDelay {
		host.CloseStream(destination)
		target = host.openStream(destination.Address)
	}
	if target != nil {
		target.enqueuePacket(packet)
	}
}

// GetUnsentBytes implements node.Network.
func (host *Host) GetUnsentBytes(destination node.Endpoint) int {
	target := host.streams[destination.Address]
	if !destination.IsStream || target == nil {
		return 0
	}
	return len(target.queue) + target.socket.Get("bufferedAmount").Int()
}

func (host *Host) getStreamState(destination node.Endpoint) node.StreamState {
	switch target := host.streams[destination.Address]; {
	case target == nil || target.closeTime != 0:
		return node.StreamClosed
	case target.isOpen:
		return node.StreamOpen
	default:
		return node.StreamConnecting
	}
}

// CloseStream implements node.Network. The browser still sends what an open connection has queued, such as a Goodbye.
func (host *Host) CloseStream(destination node.Endpoint) {
	target := host.streams[destination.Address]
	if !destination.IsStream || target == nil {
		return
	}
	delete(host.streams, destination.Address)
	target.flushQueue()
	target.setListener(js.Null())
	target.listener.Release()
	target.socket.Call("close")
}

// openStream starts to connect to the machine at address. It returns nil if no server has that address.
// server_sockets.js defines the function that it calls.
func (host *Host) openStream(address netip.AddrPort) *stream {
	url, isKnown := streamwire.GetStreamURL(host.servers, address)
	if !isKnown {
		return nil
	}
	opened := &stream{host: host, socket: js.Global().Call("openMeshrelaySocket", "ws"+strings.TrimPrefix(url, "http"), streamwire.StreamProtocol)}
	opened.listener = js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		host.Call(func(now clock.Instant) {
			opened.handleEvent(now, node.Endpoint{Address: address, IsStream: true}, arguments[0])
		})
		return nil
	})
	opened.socket.Set("binaryType", "arraybuffer")
	opened.setListener(opened.listener.Value)
	host.streams[address] = opened
	return opened
}

func (stream *stream) setListener(listener js.Value) {
	for _, property := range [...]string{"onopen", "onmessage", "onclose"} {
		stream.socket.Set(property, listener)
	}
}

func (stream *stream) handleEvent(now clock.Instant, source node.Endpoint, event js.Value) {
	switch data := event.Get("data"); {
	case data.Type() == js.TypeObject:
		packet, rest, isFound := streamwire.CutPacket(stream.host.readBytes(js.Global().Get("Uint8Array").New(data)))
		for ; isFound; packet, rest, isFound = streamwire.CutPacket(rest) {
			stream.host.machine.HandlePacket(now, source, packet)
		}
	case event.Get("type").String() == "open":
		stream.isOpen = true
	case event.Get("type").String() == "close":
		stream.isOpen, stream.closeTime = false, now
	}
}

// enqueuePacket drops packet if a connection that is not open has a full message. On an open one, a message holds at most
// one full packet: the cell times the packets of a train, and receives those of one message together.
func (stream *stream) enqueuePacket(packet []byte) {
	if len(stream.queue)+len(packet) > node.MaxPacketBytes {
		stream.flushQueue()
	}
	if len(stream.queue)+streamwire.PacketLengthBytes+len(packet) <= streamwire.MaxMessageBytes {
		stream.queue = streamwire.AppendPacket(stream.queue, packet)
	}
}

func (stream *stream) flushQueue() {
	if !stream.isOpen || len(stream.queue) == 0 {
		return
	}
	if stream.socket.Get("bufferedAmount").Int() < maxBufferedBytes {
		stream.socket.Call("send", stream.host.writeBytes(stream.queue))
	}
	stream.queue = stream.queue[:0]
}
