package native_test

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/coder/websocket"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/testbed/testutil"
)

// streamServer is a host that accepts the TCP fallback.
type streamServer struct {
	*testHost
	httpServer *httptest.Server
	endpoint   node.Endpoint
}

func startStreamServer(tb testing.TB, newServer func(http.Handler) *httptest.Server) *streamServer {
	tb.Helper()
	return startStreamServerWith(tb, native.HostConfig{}, newServer)
}

func startStreamServerWith(tb testing.TB, config native.HostConfig, newServer func(http.Handler) *httptest.Server) *streamServer {
	tb.Helper()
	host := startHost(tb, config)
	server := &streamServer{testHost: host, httpServer: newServer(host.Streams), endpoint: node.Endpoint{Address: host.Socket.GetAddress(), IsStream: true}}
	tb.Cleanup(server.httpServer.Close)
	return server
}

func (server *streamServer) getClientConfig(client *http.Client) native.HostConfig {
	return native.HostConfig{HTTPClient: client, GetStreamURL: func(address netip.AddrPort) (string, bool) {
		return server.httpServer.URL, address == server.endpoint.Address
	}}
}

// connectClient starts a client, and returns it with its endpoint as the server sees it.
func (server *streamServer) connectClient(t *testing.T, httpClient *http.Client) (*testHost, node.Endpoint) {
	t.Helper()
	client, packets := startHost(t, server.getClientConfig(httpClient)), makePackets(40, 0, node.MaxPacketBytes)
	client.sendPackets(server.endpoint, packets...)
	return client, server.expectPackets(t, packets...)
}

// dialRaw opens a WebSocket that the test reads and writes itself.
func (server *streamServer) dialRaw(tb testing.TB, subprotocol string) *websocket.Conn {
	tb.Helper()
	//nolint:bodyclose // The WebSocket owns the response body.
	connection, _, err := websocket.Dial(tb.Context(), server.httpServer.URL, &websocket.DialOptions{HTTPClient: server.httpServer.Client(), Subprotocols: []string{subprotocol}})
	testutil.CheckNoError(tb, err)
	tb.Cleanup(func() { _ = connection.CloseNow() })
	return connection
}

func (host *testHost) getUnsentBytes(destination node.Endpoint) (byteCount int) {
	host.Call(func(clock.Instant) { byteCount = host.GetUnsentBytes(destination) })
	return byteCount
}

var serverConstructors = map[string]func(http.Handler) *httptest.Server{
	"plain": httptest.NewServer, "TLS": newTLSServer, "TLS on another listener": httptest.NewTLSServer,
}

func newTLSServer(handler http.Handler) *httptest.Server {
	server := httptest.NewUnstartedServer(handler)
	server.Listener, server.EnableHTTP2 = native.NewStreamListener(server.Listener), true
	server.StartTLS()
	return server
}

func TestStreamCarriesPacketsBothWays(t *testing.T) {
	for name, newServer := range serverConstructors {
		t.Run(name, func(t *testing.T) {
			server := startStreamServer(t, newServer)
			client, source := server.connectClient(t, server.httpServer.Client())
			packets := makePackets(slices.Repeat([]int{node.MaxPacketBytes, 1, 700}, 150)...) // More than one message.
			server.sendPackets(source, packets...)
			if actual := client.expectPackets(t, packets...); actual != server.endpoint || !source.IsStream {
				t.Errorf("sources are %v and %v, expected %v and a stream", actual, source, server.endpoint)
			}
			for _, packet := range makePackets(0, 123, 124, 125) { // The frame header grows at 126 bytes.
				server.sendPackets(source, packet)
				client.expectPackets(t, packet)
			}
			testutil.WaitUntil(t, "no byte is unsent", func() bool { return server.getUnsentBytes(source) == 0 })
		})
	}
}

func TestStreamConnectsThroughAnHTTPProxy(t *testing.T) {
	server := startStreamServer(t, httptest.NewTLSServer)
	var tunnelCount atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodConnect || request.Host != server.httpServer.Listener.Addr().String() {
			http.Error(writer, "expected CONNECT to the test's server", http.StatusForbidden)
			return
		}
		upstream, err := net.Dial("tcp", request.Host)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadGateway)
			return
		}
		defer upstream.Close()
		downstream, _, err := http.NewResponseController(writer).Hijack()
		if err != nil {
			return
		}
		defer downstream.Close()
		tunnelCount.Add(1)
		_, _ = io.WriteString(downstream, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(downstream, upstream) }()
		_, _ = io.Copy(upstream, downstream)
	}))
	defer proxy.Close()
	proxyURL, err := url.Parse(proxy.URL)
	testutil.CheckNoError(t, err)
	trusting, _ := server.httpServer.Client().Transport.(*http.Transport)
	client, source := server.connectClient(t, &http.Client{Transport: &http.Transport{Proxy: http.ProxyURL(proxyURL), TLSClientConfig: trusting.TLSClientConfig}})
	server.sendPackets(source, makePackets(100)...)
	client.expectPackets(t, makePackets(100)...)
	if count := tunnelCount.Load(); count != 1 {
		t.Errorf("tunnel count is %d, expected 1", count)
	}
}

func TestBlockedReaderDelaysNobodyAndItsQueueIsBounded(t *testing.T) {
	for name, newServer := range serverConstructors {
		t.Run(name, func(t *testing.T) {
			server := startStreamServer(t, newServer)
			healthy, healthySource := server.connectClient(t, server.httpServer.Client())
			blocked := server.dialRaw(t, "meshrelay.v1")
			testutil.CheckNoError(t, blocked.Write(t.Context(), websocket.MessageBinary, []byte{0, 1, 7}))
			blockedSource := server.expectPackets(t, []byte{7})

			packets := makePackets(slices.Repeat([]int{1200}, 100)...)
			for range 200 { // 24 MB, which exceeds every kernel buffer.
				server.sendPackets(blockedSource, packets...)
				server.sendPackets(healthySource, packets...)
				healthy.expectPackets(t, packets...)
			}
			if unsentBytes := server.getUnsentBytes(blockedSource); unsentBytes < 400<<10 || unsentBytes > 1<<20 {
				t.Errorf("unsent bytes of the blocked reader are %d, expected 400 KiB to 1 MiB", unsentBytes)
			}
			if server.Streams.Counters.DroppedPackets.Load() == 0 {
				t.Error("dropped packet count is 0, expected the blocked reader's overflow")
			}
			server.Call(func(clock.Instant) { server.CloseStream(blockedSource) })
			if count, unsentBytes := server.Streams.GetConnectionCount(), server.getUnsentBytes(blockedSource); count != 1 || unsentBytes != 0 {
				t.Errorf("after CloseStream there are %d connections and %d unsent bytes, expected 1 and 0", count, unsentBytes)
			}
		})
	}
}

func TestSlowReaderReceivesEveryAcceptedPacketIntact(t *testing.T) {
	for name, newServer := range serverConstructors {
		t.Run(name, func(t *testing.T) {
			server := startStreamServer(t, newServer)
			client, source := server.connectClient(t, server.httpServer.Client())
			packets := makePackets(slices.Repeat([]int{1200, 333}, 10)...)
			batchCount := 0
			client.Call(func(clock.Instant) { // The client reads nothing while its machine is busy.
				for ; server.getUnsentBytes(source) < 200<<10; batchCount++ {
					server.sendPackets(source, packets...)
				}
			})
			for range batchCount {
				client.expectPackets(t, packets...)
			}
		})
	}
}

func TestServerAnswersPingsBetweenMessages(t *testing.T) {
	server := startStreamServer(t, newTLSServer)
	connection := server.dialRaw(t, "meshrelay.v1")
	testutil.CheckNoError(t, connection.Write(t.Context(), websocket.MessageBinary, []byte{0, 1, 7}))
	source := server.expectPackets(t, []byte{7})
	for range 100 {
		pingErr := make(chan error)
		go func() {
			err := connection.Ping(t.Context())
			server.sendPackets(source, []byte{9})
			pingErr <- err
		}()
		server.sendPackets(source, []byte{9})
		for range 2 {
			if _, message, err := connection.Read(t.Context()); !slices.Equal(message, []byte{0, 1, 9}) {
				t.Fatalf("message is %x with error %v, expected 000109", message, err)
			}
		}
		testutil.CheckNoError(t, <-pingErr)
	}
}

func TestClientReconnectsAfterTheServerClosesItsStream(t *testing.T) {
	server := startStreamServer(t, httptest.NewServer)
	client, firstSource := server.connectClient(t, nil)
	server.Call(func(clock.Instant) { server.CloseStream(firstSource) })
	testutil.WaitUntil(t, "a packet arrives on a new connection", func() bool {
		client.sendPackets(server.endpoint, []byte{1})
		return len(server.received) > 0 && (<-server.received).Source != firstSource
	})
}

func TestPacketToAnUnknownStreamIsDropped(t *testing.T) {
	server := startStreamServer(t, httptest.NewServer)
	client := startHost(t, server.getClientConfig(nil))
	for _, host := range []*testHost{server.testHost, client} {
		host.sendPackets(node.Endpoint{Address: client.Socket.GetAddress(), IsStream: true}, []byte{1})
		if dropped, connections := host.Streams.Counters.DroppedPackets.Load(), host.Streams.GetConnectionCount(); dropped != 1 || connections != 0 {
			t.Errorf("there are %d dropped packets and %d connections, expected 1 and 0", dropped, connections)
		}
	}
}

func TestServerClosesAStreamOfAnotherVersion(t *testing.T) {
	_, _, err := startStreamServer(t, httptest.NewServer).dialRaw(t, "meshrelay.v0").Read(t.Context())
	testutil.CheckError(t, err, "expected subprotocol meshrelay.v1")
}

func TestServerClosesAStreamWithAnInvalidMessage(t *testing.T) {
	for name, message := range map[string][]byte{
		"truncated length":  {0, 1, 7, 0},
		"truncated packet":  {0, 9, 7},
		"oversized packet":  append([]byte{0x10, 0}, make([]byte, 0x1000)...),
		"oversized message": make([]byte, 1<<16),
	} {
		t.Run(name, func(t *testing.T) {
			server := startStreamServer(t, httptest.NewServer)
			connection := server.dialRaw(t, "meshrelay.v1")
			_ = connection.Write(t.Context(), websocket.MessageBinary, message) // The server may close before the end.
			if _, _, err := connection.Read(t.Context()); err == nil || len(server.received) > 0 {
				t.Errorf("read error is %v and %d packets were delivered, expected a closed connection and none", err, len(server.received))
			}
		})
	}
}
