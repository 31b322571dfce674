package session_test

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/testbed/standin"
)

type datagram struct {
	source, destination node.Endpoint
	data                []byte
	arrivalTime         clock.Instant
}

// testNetwork delivers packets among hosts after a constant delay, on a virtual clock.
type testNetwork struct {
	primitives suite.Suite
	now        clock.Instant
	delay      time.Duration
	hosts      []*testHost
	queue      []datagram
	history    []datagram
	// filter may rewrite a packet when it is sent, and returns false to drop it.
	filter func(packet *datagram) bool
}

// testHost implements node.Network and session.Handler, and records the table's callbacks.
type testHost struct {
	node.Network
	network  *testNetwork
	endpoint node.Endpoint
	keypair  suite.Keypair
	table    *session.Table

	refusal                  error
	onEstablished, onMessage func(*session.Session)
	credentials, messages    []string
	established              []*session.Session
	closeErrors              []error
	observed                 []netip.AddrPort
}

func newNetwork(primitives suite.Suite) *testNetwork {
	return &testNetwork{primitives: primitives, now: clock.Instant(time.Hour), delay: 10 * time.Millisecond}
}

func parseEndpoint(text string) node.Endpoint {
	return node.Endpoint{Address: netip.MustParseAddrPort(text)}
}

// newPair returns a network with a client and a server that use the stand-in suite.
func newPair() (network *testNetwork, client, server *testHost) {
	network = newNetwork(standin.Suite{})
	return network, network.addHost("192.0.2.1:1000", false), network.addHost("192.0.2.2:2000", true)
}

func newEnvironment(network node.Network, primitives suite.Suite, seed byte) node.Environment {
	entropy := rand.NewChaCha8([32]byte{seed})
	return node.Environment{Network: network, Suite: primitives, Entropy: entropy, Random: rand.New(entropy)}
}

func (network *testNetwork) addHost(address string, isServer bool) *testHost {
	host := &testHost{network: network, endpoint: parseEndpoint(address)}
	network.hosts = append(network.hosts, host)
	seed := byte(len(network.hosts))
	host.keypair = suite.GenerateKeypair(network.primitives, rand.NewChaCha8([32]byte{0, seed}))
	host.startTable(seed, isServer)
	return host
}

func (host *testHost) startTable(seed byte, isServer bool) {
	host.table = session.NewTable(newEnvironment(host, host.network.primitives, seed), session.Config{
		Keypair: host.keypair, Handler: host, IsServer: isServer,
		HandleProbeReply: func(_ clock.Instant, _ node.Endpoint, observed netip.AddrPort, _ session.ProbeHint) {
			host.observed = append(host.observed, observed)
		},
	})
}

func (network *testNetwork) advanceTime(duration time.Duration) {
	endTime := network.now.Add(duration)
	for {
		next := clock.Never
		if len(network.queue) > 0 {
			next = network.queue[0].arrivalTime
		}
		for _, host := range network.hosts {
			next = min(next, host.table.GetNextDeadline())
		}
		if next > endTime {
			network.now = endTime
			return
		}
		network.now = max(network.now, next)
		for len(network.queue) > 0 && network.queue[0].arrivalTime <= network.now {
			packet := network.queue[0]
			network.queue = network.queue[1:]
			network.deliverPacket(packet)
		}
		for _, host := range network.hosts {
			host.table.HandleTimeout(network.now)
		}
	}
}

func (network *testNetwork) deliverPacket(packet datagram) {
	for _, host := range network.hosts {
		if host.endpoint == packet.destination {
			host.table.HandlePacket(network.now, packet.source, bytes.Clone(packet.data))
		}
	}
}

func (network *testNetwork) countBytesTo(destination node.Endpoint) (byteCount int) {
	for _, packet := range network.history {
		if packet.destination == destination {
			byteCount += len(packet.data)
		}
	}
	return byteCount
}

func (network *testNetwork) getLastPacket() datagram { return network.history[len(network.history)-1] }

func (host *testHost) SendPacket(destination node.Endpoint, data []byte) {
	network := host.network
	packet := datagram{source: host.endpoint, destination: destination, data: bytes.Clone(data), arrivalTime: network.now.Add(network.delay)}
	network.history = append(network.history, packet)
	if network.filter == nil || network.filter(&packet) {
		index := len(network.queue)
		for index > 0 && network.queue[index-1].arrivalTime > packet.arrivalTime {
			index--
		}
		network.queue = slices.Insert(network.queue, index, packet)
	}
}

func (host *testHost) dialHost(remote *testHost, endpoints ...node.Endpoint) *session.Session {
	if len(endpoints) == 0 {
		endpoints = []node.Endpoint{remote.endpoint}
	}
	return host.table.Dial(host.network.now, session.DialRequest{RemoteKey: remote.keypair.Public, Endpoints: endpoints, Credential: []byte("token")})
}

// connectHosts returns both ends of a new established session.
func connectHosts(tb testing.TB, client, server *testHost) (initiator, responder *session.Session) {
	tb.Helper()
	previousCount := len(server.established)
	initiator = client.dialHost(server)
	client.network.advanceTime(4 * client.network.delay)
	if !initiator.IsEstablished() || len(server.established) != previousCount+1 {
		tb.Fatalf("handshake failed: client %+v, server %+v", client.table.GetCounters(), server.table.GetCounters())
	}
	return initiator, server.established[previousCount]
}

func (host *testHost) AcceptSession(_ clock.Instant, _ node.Endpoint, _ [32]byte, credential []byte) (any, error) {
	host.credentials = append(host.credentials, string(credential))
	return "owner", host.refusal
}

func (host *testHost) HandleEstablished(_ clock.Instant, established *session.Session) {
	host.established = append(host.established, established)
	if host.onEstablished != nil {
		host.onEstablished(established)
	}
}

func (host *testHost) HandleMessage(_ clock.Instant, receiver *session.Session, _ uint32, plaintext []byte) {
	host.messages = append(host.messages, string(plaintext))
	if host.onMessage != nil {
		host.onMessage(receiver)
	}
}

func (host *testHost) HandleClosed(_ clock.Instant, _ *session.Session, err error) {
	host.closeErrors = append(host.closeErrors, err)
}

func assertEqual[Value comparable](t *testing.T, name string, actual, expected Value) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}
