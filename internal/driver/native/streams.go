package native

import (
	"cmp"
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/driver/connlimit"
	"example.com/meshrelay/internal/driver/streamwire"
	"example.com/meshrelay/internal/link/session"
)

const (
	// maxStreamCount bounds the connections of one machine, and with it their memory.
	maxStreamCount = 16384
	// flushGroupLength writes take up to a millisecond, against which the wakeup of a thread is small.
	flushGroupLength = 32
	// maxOwnWriteCount writes delay a machine that has time for them by about one poll interval. A saturated one makes only
	// minOwnWriteCount, which take as long as waking a thread.
	minOwnWriteCount, maxOwnWriteCount = 2, 128
	// closeTimeout bounds the close handshake with a refused client.
	closeTimeout = 5 * time.Second
	// dialTimeout covers TCP, a proxy, TLS and the WebSocket handshake on a slow link.
	dialTimeout = 10 * time.Second
	// redialDelay bounds the rate of connection attempts to a server that refuses them.
	redialDelay = 250 * time.Millisecond
)

// StreamConfig configures Streams.
type StreamConfig struct {
	// HandlePackets receives the packets of one message. Each connection calls it from its own goroutine, until it is polled.
	HandlePackets func(packets []Packet)
	// GetURL returns the WebSocket URL of the machine with a UDP address. If it is nil, no connection
	// is opened and packets go only to clients of ServeHTTP.
	GetURL func(address netip.AddrPort) (url string, isKnown bool)
	// HTTPClient supplies the *http.Transport whose dialer, proxy and TLS settings open connections. If
	// it is nil, http.DefaultClient does, which honors HTTPS_PROXY.
	HTTPClient *http.Client
	// IsAttendee makes each TLS handshake offer GetAttendeeCurves.
	IsAttendee bool
	// Logger may be nil.
	Logger *slog.Logger
}

// Streams is the TCP fallback of one machine: its WebSocket connections, by remote address. Calls of
// SendPacket, Flush, GetUnsentBytes and CloseStream must be serialized; none of them blocks.
type Streams struct {
	Counters Counters
	config   StreamConfig
	// unflushed lists the streams with packets queued since the last Flush.
	unflushed []*stream
	// isSaturated belongs to the machine's context. It is true while the machine has no time for writes.
	isSaturated bool
	// poller is nil if every connection has a goroutine.
	poller atomic.Pointer[streamPoller]

	mutex    sync.Mutex
	streams  map[netip.AddrPort]*stream
	isClosed bool
	maxCount int
	// anonymous holds each accepted *stream without a session, the oldest first. At maxCount, a new stream evicts it.
	anonymous list.List
}

// NewStreams returns a set of no connections.
func NewStreams(config StreamConfig) *Streams {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	return &Streams{config: config, maxCount: maxStreamCount, streams: make(map[netip.AddrPort]*stream)}
}

// SendPacket queues packet for the next Flush, and opens the connection if GetURL knows destination.
// It drops the packet if there is no connection or the connection's queue is full.
func (streams *Streams) SendPacket(destination netip.AddrPort, packet []byte) {
	target := streams.getStream(destination)
	if target == nil {
		target = streams.openStream(destination)
	}
	if target == nil || !target.enqueuePacket(packet) {
		streams.Counters.DroppedPackets.Add(1)
		return
	}
	streams.Counters.countSent(1, len(packet))
	if _, isTransport := session.PeekPlaintext(packet); isTransport && !target.hasSession.Load() {
		streams.protectStream(target)
	}
	if !target.isUnflushed {
		target.isUnflushed = true
		streams.unflushed = append(streams.unflushed, target)
	}
}

// protectStream exempts target from eviction, here and at the process's connection limit.
func (streams *Streams) protectStream(target *stream) {
	connlimit.Find(target.accepted).Protect()
	target.hasSession.Store(true)
	streams.mutex.Lock()
	defer streams.mutex.Unlock()
	streams.removeAnonymous(target)
}

// removeAnonymous needs the mutex.
func (streams *Streams) removeAnonymous(target *stream) {
	if target.anonymousElement != nil {
		streams.anonymous.Remove(target.anonymousElement)
		target.anonymousElement = nil
	}
}

func (streams *Streams) isFull() bool {
	streams.mutex.Lock()
	defer streams.mutex.Unlock()
	return len(streams.streams)-streams.anonymous.Len() >= streams.maxCount
}

// Flush writes the queued packets, with one system call per connection. The caller makes those that it has time for.
// Goroutines make the others, so that the number of connections is bounded by all processors and not by the machine's one.
func (streams *Streams) Flush() {
	claimed := slices.DeleteFunc(streams.unflushed, func(target *stream) bool {
		target.isUnflushed = false
		return !target.claimWriter()
	})
	ownCount := min(len(claimed), maxOwnWriteCount)
	if streams.isSaturated && ownCount > minOwnWriteCount {
		ownCount = 0
	}
	for group := range slices.Chunk(slices.Clone(claimed[ownCount:]), flushGroupLength) {
		go writeQueues(group)
	}
	writeQueues(claimed[:ownCount])
	clear(claimed)
	streams.unflushed = claimed[:0]
}

func writeQueues(claimed []*stream) {
	for _, target := range claimed {
		target.writeQueue()
	}
}

// GetUnsentBytes returns the bytes for destination that are queued in this process or, on Linux,
// unsent in the kernel.
func (streams *Streams) GetUnsentBytes(destination netip.AddrPort) int {
	if target := streams.getStream(destination); target != nil {
		return target.getUnsentBytes()
	}
	return 0
}

// TakeOverhead is node.Environment.TakeStreamOverhead. Only Linux reports any.
func (streams *Streams) TakeOverhead(destination node.Endpoint) int {
	if target := streams.getStream(destination.Address); target != nil && destination.IsStream {
		return target.takeOverhead()
	}
	return 0
}

// GetQuietTime is node.Environment.GetStreamQuietTime.
func (streams *Streams) GetQuietTime(destination node.Endpoint) time.Duration {
	target := streams.getStream(destination.Address)
	if target == nil || !target.isConnected.Load() || target.queuedBytes.Load() > 0 || target.socket.hasUnsentBytes.Load() {
		return 0
	}
	return target.socket.sampler.getQuietTime(getUptime)
}

// GetState is node.Environment.GetStreamState.
func (streams *Streams) GetState(destination node.Endpoint) node.StreamState {
	if target := streams.getStream(destination.Address); target != nil {
		return target.getState()
	}
	return node.StreamClosed
}

// CloseStream closes the connection to destination and discards its queue.
func (streams *Streams) CloseStream(destination netip.AddrPort) {
	if target := streams.getStream(destination); target != nil {
		streams.removeStream(target)
	}
}

// GetConnectionCount returns the number of connections, including those being opened.
func (streams *Streams) GetConnectionCount() int {
	streams.mutex.Lock()
	defer streams.mutex.Unlock()
	return len(streams.streams)
}

// Close closes all connections and refuses new ones.
func (streams *Streams) Close() {
	streams.mutex.Lock()
	defer streams.mutex.Unlock()
	streams.isClosed = true
	for _, target := range streams.streams {
		target.cancel()
	}
	clear(streams.streams)
	if poller := streams.poller.Load(); poller != nil {
		poller.closePoller()
	}
}

// openStream starts to connect to the machine at address. It returns nil if the machine has no URL.
func (streams *Streams) openStream(address netip.AddrPort) *stream {
	if streams.config.GetURL == nil {
		return nil
	}
	url, isKnown := streams.config.GetURL(address)
	if !isKnown {
		return nil
	}
	opened := streams.addStream(address, nil)
	go func() {
		defer streams.removeStream(opened)
		if webSocket, socket, err := dialWebSocket(opened.ctx, streams.config.HTTPClient, url, streams.config.IsAttendee); err == nil {
			opened.serveConnection(webSocket, socket, newClientWriter(webSocket))
		} else {
			streams.config.Logger.Debug("TCP fallback failed to connect", "url", url, "error", err)
		}
		opened.hasEnded.Store(true)
		select {
		case <-opened.ctx.Done():
		case <-time.After(redialDelay):
		}
	}()
	return opened
}

// GetAttendeeCurves returns the key exchanges that an attendee's agent offers: all of crypto/tls but SecP384r1MLKEM1024. By that
// list a server recognizes and paces these handshakes. net/http removes every ALPN name from the handshake of a WebSocket.
func GetAttendeeCurves() []tls.CurveID {
	return []tls.CurveID{tls.X25519MLKEM768, tls.SecP256r1MLKEM768, tls.X25519, tls.CurveP256, tls.CurveP384, tls.CurveP521}
}

// dialWebSocket connects with a copy of client's transport that puts a streamSocket beneath TLS.
func dialWebSocket(ctx context.Context, client *http.Client, url string, isAttendee bool) (*websocket.Conn, *streamSocket, error) {
	transport, isCopyable := cmp.Or(cmp.Or(client, http.DefaultClient).Transport, http.DefaultTransport).(*http.Transport)
	if !isCopyable {
		return nil, nil, errors.New("the HTTP client's transport is not an *http.Transport")
	}
	dial := transport.DialContext
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	transport = transport.Clone()
	if isAttendee {
		transport.TLSClientConfig = cmp.Or(transport.TLSClientConfig, &tls.Config{MinVersion: tls.VersionTLS12})
		transport.TLSClientConfig.CurvePreferences = GetAttendeeCurves()
	}
	defer transport.CloseIdleConnections()
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &streamSocket{Conn: connection}, nil
	}
	var socket *streamSocket
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { socket = findStreamSocket(info.Conn) }}
	ctx, cancel := context.WithTimeout(httptrace.WithClientTrace(ctx, trace), dialTimeout)
	defer cancel()
	//nolint:bodyclose // The WebSocket owns the response body.
	webSocket, _, err := websocket.Dial(ctx, url, &websocket.DialOptions{HTTPClient: &http.Client{Transport: transport}, Subprotocols: []string{streamwire.StreamProtocol}})
	return webSocket, socket, err
}

func (streams *Streams) getStream(address netip.AddrPort) *stream {
	streams.mutex.Lock()
	defer streams.mutex.Unlock()
	return streams.streams[address]
}

// addStream registers a stream for address and ends any earlier one. After Close, the stream is
// canceled from the start. accepted is nil for a stream that this machine opens.
func (streams *Streams) addStream(address netip.AddrPort, accepted net.Conn) *stream {
	added := newStream(address, &streams.Counters, streams.config.HandlePackets)
	added.accepted, added.decoder.replies = accepted, accepted
	streams.mutex.Lock()
	defer streams.mutex.Unlock()
	if streams.isClosed {
		added.cancel()
		return added
	}
	if replaced := streams.streams[address]; replaced != nil {
		replaced.cancel()
		streams.removeAnonymous(replaced)
	}
	streams.streams[address] = added
	if accepted == nil {
		return added
	}
	added.anonymousElement = streams.anonymous.PushBack(added)
	if len(streams.streams) > streams.maxCount {
		evicted, _ := streams.anonymous.Front().Value.(*stream)
		evicted.cancel()
		streams.removeAnonymous(evicted)
		delete(streams.streams, evicted.address)
	}
	return added
}

func (streams *Streams) removeStream(removed *stream) {
	removed.cancel()
	streams.mutex.Lock()
	defer streams.mutex.Unlock()
	streams.removeAnonymous(removed)
	if streams.streams[removed.address] == removed {
		delete(streams.streams, removed.address)
	}
}
