package session_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/link/session"
)

func TestReplayWindowMatchesModel(t *testing.T) {
	network, client, server := newPair()
	initiator, _ := connectHosts(t, client, server)
	network.history = nil
	for counter := range uint32(5000) {
		assertEqual(t, "counter", client.table.Send(initiator, []byte(strconv.Itoa(int(counter)))), counter)
	}
	random := rand.New(rand.NewPCG(1, 1))
	isDelivered, highest := map[int]bool{}, 0
	for highest < 4700 {
		counter := max(0, highest-random.IntN(140))
		if random.IntN(100) == 0 {
			counter = highest + random.IntN(200)
		}
		expected := !isDelivered[counter] && highest-counter < 128
		server.messages = nil
		network.deliverPacket(network.history[counter])
		assertEqual(t, "delivery of counter "+strconv.Itoa(counter), len(server.messages) == 1, expected)
		isDelivered[counter], highest = true, max(highest, counter)
	}
}

func TestEveryAlteredBitIsRejected(t *testing.T) {
	for _, primitives := range testSuites {
		network := newNetwork(primitives)
		client, server := network.addHost("192.0.2.1:1000", false), network.addHost("192.0.2.2:2000", true)
		initiator, _ := connectHosts(t, client, server)
		client.table.Send(initiator, []byte("chunk"))
		packet := network.getLastPacket()
		for bit := range 8 * len(packet.data) {
			packet.data[bit/8] ^= 1 << (bit % 8)
			network.deliverPacket(packet)
			packet.data[bit/8] ^= 1 << (bit % 8)
		}
		counters := server.table.GetCounters()
		assertEqual(t, "dropped packet count", int(counters.Malformed+counters.UnknownSession+counters.FailedAuthentication), 8*len(packet.data))
		network.deliverPacket(packet)
		assertEqual(t, "message count", len(server.messages), 1)
	}
}

func TestStaleIndexSelectsNoSession(t *testing.T) {
	network, client, server := newPair()
	beforeReuse, responder := connectHosts(t, client, server)
	server.table.Close(responder)
	beforeRestart, _ := connectHosts(t, client, server)
	client.table.Send(beforeReuse, nil)
	network.advanceTime(network.delay)
	assertEqual(t, "unknown session count after slot reuse", server.table.GetCounters().UnknownSession, 1)

	network.advanceTime(time.Minute)
	server.startTable(99, true)
	connectHosts(t, client, server)
	client.table.Send(beforeRestart, nil)
	network.advanceTime(network.delay)
	assertEqual(t, "unknown session count after restart", server.table.GetCounters().UnknownSession, 1)
	assertEqual(t, "message count", len(server.messages), 0)
}

func TestNonceExhaustionClosesSession(t *testing.T) {
	network, client, server := newPair()
	initiator, _ := connectHosts(t, client, server)
	initiator.SetSendCounter(math.MaxUint32 - 1)
	for range 3 {
		client.table.Send(initiator, nil)
	}
	network.advanceTime(time.Second)
	assertEqual(t, "message count", len(server.messages), 1)
	if initiator.IsEstablished() || len(client.closeErrors) != 1 || !errors.Is(client.closeErrors[0], session.ErrNonceExhausted) {
		t.Fatalf("close errors are %v, expected ErrNonceExhausted", client.closeErrors)
	}
}

// A driver delivers longer datagrams than a table can send, and a handler may pass on what it receives.
func TestAuthenticOversizedPacketIsRejected(t *testing.T) {
	network, client, server := newPair()
	initiator, _ := connectHosts(t, client, server)
	client.table.Send(initiator, make([]byte, session.MaxPlaintextBytes))
	packet := network.getLastPacket()
	packet.data = slices.Insert(slices.Clone(packet.data), len(packet.data)/2, 0)
	// The stand-in's tag ends with a checksum of the plaintext, which does not depend on the key.
	plaintext, _ := session.PeekPlaintext(packet.data)
	binary.BigEndian.PutUint32(packet.data[len(packet.data)-crc32.Size:], crc32.Checksum(plaintext, crc32.MakeTable(crc32.Castagnoli)))
	network.deliverPacket(packet)
	assertEqual(t, "message count", len(server.messages), 0)
	assertEqual(t, "malformed packet count", server.table.GetCounters().Malformed, 1)
}

// directLink keeps only the last packet, so that it allocates nothing.
type directLink struct {
	testHost
	packet []byte
}

func (link *directLink) SendPacket(_ node.Endpoint, packet []byte) {
	link.packet = append(link.packet[:0], packet...)
}

func (*directLink) HandleMessage(clock.Instant, *session.Session, uint32, []byte) {}

// newTransfer returns a function that sends and receives one packet of maximum length.
func newTransfer(tb testing.TB, primitives suite.Suite) func() {
	tb.Helper()
	link, endpoint := &directLink{}, parseEndpoint("192.0.2.1:1")
	env := newEnvironment(link, primitives, 1)
	keypair := suite.GenerateKeypair(primitives, env.Entropy)
	table := session.NewTable(env, session.Config{Keypair: keypair, Handler: link})
	initiator := table.Dial(1, session.DialRequest{RemoteKey: keypair.Public, Endpoints: []node.Endpoint{endpoint}})
	for range 3 {
		table.HandlePacket(1, endpoint, bytes.Clone(link.packet))
	}
	if len(link.established) != 2 {
		tb.Fatalf("established count is %d, expected 2", len(link.established))
	}
	plaintext := make([]byte, session.MaxPlaintextBytes)
	return func() {
		table.Send(initiator, plaintext)
		table.HandlePacket(1, endpoint, link.packet)
	}
}

func TestTransportDoesNotAllocate(t *testing.T) {
	for name, primitives := range testSuites {
		assertEqual(t, name+" allocations per packet", testing.AllocsPerRun(1000, newTransfer(t, primitives)), 0)
	}
}

func BenchmarkTransport(b *testing.B) {
	for name, primitives := range testSuites {
		b.Run(name, func(b *testing.B) {
			transfer := newTransfer(b, primitives)
			for b.Loop() {
				transfer()
			}
		})
	}
}

func BenchmarkAcceptInitiation(b *testing.B) {
	for name, primitives := range testSuites {
		b.Run(name, func(b *testing.B) {
			network := newNetwork(primitives)
			client, server := network.addHost("192.0.2.1:1000", false), network.addHost("192.0.2.2:2000", true)
			client.dialHost(server)
			for b.Loop() {
				network.queue, network.history = nil, network.history[:1]
				network.now = network.now.Add(time.Minute)
				server.table.HandleTimeout(network.now)
				network.deliverPacket(network.history[0])
			}
		})
	}
}

func FuzzHandlePacket(f *testing.F) {
	// Each run has an established session, a half-open session and a dial, with the same indices.
	prepare := func(tb testing.TB) (*testNetwork, *testHost, *testHost) {
		network, client, server := newPair()
		initiator, _ := connectHosts(tb, client, server)
		client.dialHost(server)
		client.table.SendProbe(server.endpoint)
		server.table.Punch(network.now, client.keypair.Public, []node.Endpoint{client.endpoint}, time.Second)
		network.advanceTime(network.delay)
		client.table.Send(initiator, []byte("chunk"))
		return network, client, server
	}
	seedNetwork, _, _ := prepare(f)
	for _, packet := range seedNetwork.history {
		f.Add(packet.data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		network, client, server := prepare(t)
		stranger := parseEndpoint("198.51.100.7:7")
		network.deliverPacket(datagram{source: stranger, destination: server.endpoint, data: data})
		network.deliverPacket(datagram{source: server.endpoint, destination: client.endpoint, data: data})
		network.advanceTime(time.Minute)
		if sent := network.countBytesTo(stranger); sent > len(data) {
			t.Fatalf("unverified address received %d bytes, expected at most %d", sent, len(data))
		}
		assertEqual(t, "endpoint", server.established[0].GetEndpoint(), client.endpoint)
	})
}
