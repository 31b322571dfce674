package native_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/coder/websocket"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/driver/connlimit"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/driver/streamwire"
	"example.com/meshrelay/internal/testbed/testutil"
)

var sessionPacket = bytes.Repeat([]byte{0x80}, 100)

func startPolledServer(t *testing.T, interval time.Duration, newServer func(http.Handler) *httptest.Server) *streamServer {
	t.Helper()
	server := startStreamServerWith(t, native.HostConfig{PollInterval: interval, PollsStreams: true}, newServer)
	if !server.IsPolling() {
		t.Skip("net.core.rmem_max is too small for a polled socket")
	}
	return server
}

// startSession has the poller adopt the connection of source, from which sendPacket sends the packet {7}.
func (server *streamServer) startSession(t *testing.T, source node.Endpoint, sendPacket func()) {
	t.Helper()
	polledCount := server.Streams.GetPolledCount()
	server.sendPackets(source, sessionPacket)
	sendPacket()
	testutil.WaitUntil(t, "the connection is polled", func() bool { return server.Streams.GetPolledCount() > polledCount })
	server.Post(func(clock.Instant) {})
	server.expectPackets(t, []byte{7})
}

func (server *streamServer) connectPolledClient(t *testing.T) (*testHost, node.Endpoint) {
	t.Helper()
	client, source := server.connectClient(t, server.httpServer.Client())
	server.startSession(t, source, func() { client.sendPackets(server.endpoint, []byte{7}) })
	client.expectPackets(t, sessionPacket)
	return client, source
}

func TestPolledStreamCarriesBurstsBothWaysToASlowReader(t *testing.T) {
	for _, name := range []string{"plain", "TLS"} {
		t.Run(name, func(t *testing.T) {
			server := startPolledServer(t, time.Millisecond, serverConstructors[name])
			client, source := server.connectPolledClient(t)
			packets := makePackets(slices.Repeat([]int{node.MaxPacketBytes, 1, 700}, 150)...)
			client.sendPackets(server.endpoint, packets...)
			if actual := server.expectPackets(t, packets...); actual != source {
				t.Errorf("source is %v, expected %v", actual, source)
			}
			batchCount := 0
			client.Call(func(clock.Instant) { // The client reads nothing while its machine is busy.
				for ; server.getUnsentBytes(source) < 200<<10; batchCount++ {
					server.sendPackets(source, packets[:30]...)
				}
			})
			for range batchCount {
				client.expectPackets(t, packets[:30]...)
			}
		})
	}
}

func TestPolledStreamWakesTheLoopAfterALargePacket(t *testing.T) {
	server := startPolledServer(t, 1000*time.Hour, newTLSServer)
	client, _ := server.connectPolledClient(t)
	train := makePackets(node.MaxPacketBytes)
	client.sendPackets(server.endpoint, train...)
	testutil.WaitUntil(t, "a poll reads the first packet", func() bool { return server.Call(func(clock.Instant) {}) && len(server.received) > 0 })
	server.expectPackets(t, train...)
	client.sendPackets(server.endpoint, train...)
	server.expectPackets(t, train...)
}

func TestEndOfAPolledStreamReleasesItsConnection(t *testing.T) {
	for name, endStream := range map[string]func(server *streamServer, client *websocket.Conn, source node.Endpoint) error{
		"close frame": func(_ *streamServer, client *websocket.Conn, _ node.Endpoint) error {
			return client.Close(websocket.StatusGoingAway, "")
		},
		"closed socket": func(_ *streamServer, client *websocket.Conn, _ node.Endpoint) error { return client.CloseNow() },
		"invalid message": func(_ *streamServer, client *websocket.Conn, _ node.Endpoint) error {
			if err := client.Write(t.Context(), websocket.MessageBinary, []byte{0, 9, 7}); err != nil {
				return err
			}
			for {
				if _, _, err := client.Read(t.Context()); websocket.CloseStatus(err) == websocket.StatusInvalidFramePayloadData {
					return nil
				} else if err != nil {
					return fmt.Errorf("read without the expected close code 1007: %w", err)
				}
			}
		},
		"CloseStream": func(server *streamServer, _ *websocket.Conn, source node.Endpoint) error {
			server.Call(func(clock.Instant) { server.CloseStream(source) })
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			limiter := connlimit.NewLimiter(16)
			listener, err := limiter.Listen(t.Context(), "127.0.0.1:0")
			testutil.CheckNoError(t, err)
			server := startPolledServer(t, time.Millisecond, func(handler http.Handler) *httptest.Server {
				limited := &httptest.Server{Listener: native.NewStreamListener(listener), Config: &http.Server{Handler: handler, ReadHeaderTimeout: testutil.Timeout}}
				limited.StartTLS()
				return limited
			})
			client := server.dialRaw(t, streamwire.StreamProtocol)
			sendPacket := func() { testutil.CheckNoError(t, client.Write(t.Context(), websocket.MessageBinary, []byte{0, 1, 7})) }
			sendPacket()
			source := server.expectPackets(t, []byte{7})
			server.startSession(t, source, sendPacket)
			testutil.CheckNoError(t, endStream(server, client, source))
			testutil.WaitUntil(t, "no connection is left", func() bool {
				return server.Streams.GetPolledCount()+server.Streams.GetConnectionCount()+limiter.GetStatistics().OpenCount == 0
			})
		})
	}
}

func TestPolledStreamDatesAPacketByItsArrival(t *testing.T) {
	server := startPolledServer(t, 1000*time.Hour, newTLSServer)
	client, _ := server.connectPolledClient(t)
	// The kernel enables timestamps asynchronously.
	testutil.WaitUntil(t, "a packet is dated before its poll", func() bool {
		release := holdMachine(t, server.Host)
		sendTime := native.ReadClock()
		client.sendPackets(server.endpoint, []byte{7})
		time.Sleep(20 * time.Millisecond)
		releaseTime := native.ReadClock()
		release()
		var arrival clock.Instant
		server.Call(func(clock.Instant) { arrival = server.machine.lastArrival })
		return sendTime <= arrival && arrival < releaseTime
	})
}

// With a poll interval of 1000 hours, only Post and Call cause polls.
func TestPollYieldsToAPostedTaskAndReportsTheBacklog(t *testing.T) {
	const clientCount = 48
	server := startPolledServer(t, 1000*time.Hour, newTLSServer)
	var clients []*testHost
	for range clientCount {
		client, _ := server.connectPolledClient(t)
		clients = append(clients, client)
	}
	hasInputBacklog := server.GetEnvironment().HasInputBacklog
	testutil.WaitUntil(t, "a task precedes some packets, and sees the backlog", func() bool {
		for _, client := range clients {
			client.sendPackets(server.endpoint, []byte{7})
		}
		hasYielded := make(chan bool, 1)
		server.Post(func(clock.Instant) { hasYielded <- len(server.received) < clientCount && hasInputBacklog() })
		result := <-hasYielded
		testutil.WaitUntil(t, "the polls read all packets", func() bool { return server.Call(func(clock.Instant) {}) && len(server.received) == clientCount })
		for range clientCount {
			server.expectPackets(t, []byte{7})
		}
		return result
	})
	testutil.WaitUntil(t, "the backlog ends", func() bool { return !hasInputBacklog() })
}

func TestLongBatchCountsAsInputBacklog(t *testing.T) {
	server := startPolledServer(t, 1000*time.Hour, newTLSServer)
	server.Call(func(clock.Instant) {
		testutil.WaitUntil(t, "the batch counts as a backlog", server.GetEnvironment().HasInputBacklog)
	})
}
