package peerlink_test

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/store"
	"example.com/meshrelay/internal/protocol/wire"
)

const sendTime clock.Instant = 1

var endpoint = node.Endpoint{Address: netip.MustParseAddrPort("192.0.2.1:1")}

type receivedPacket struct {
	counter   uint32
	plaintext []byte
}

// loopback is the in-memory network and the handler of a table that has a session with itself.
type loopback struct {
	node.Network
	table    *session.Table
	sender   *peerlink.Sender
	link     *peerlink.Link
	queue    [][]byte
	received []receivedPacket
}

func (loop *loopback) SendPacket(_ node.Endpoint, packet []byte) {
	loop.queue = append(loop.queue, bytes.Clone(packet))
}

func (*loopback) AcceptSession(clock.Instant, node.Endpoint, [32]byte, []byte) (any, error) {
	return nil, nil
}
func (*loopback) HandleEstablished(clock.Instant, *session.Session)   {}
func (*loopback) HandleClosed(clock.Instant, *session.Session, error) {}

func (loop *loopback) HandleMessage(now clock.Instant, _ *session.Session, counter uint32, plaintext []byte) {
	loop.received = append(loop.received, receivedPacket{counter, bytes.Clone(plaintext)})
}

func (loop *loopback) deliverPackets() []receivedPacket {
	loop.sender.Flush()
	for loop.received = nil; len(loop.queue) > 0; loop.queue = loop.queue[1:] {
		loop.table.HandlePacket(sendTime, endpoint, loop.queue[0])
	}
	return loop.received
}

func newLoopback() *loopback {
	loop, entropy := &loopback{}, rand.NewChaCha8([32]byte{1})
	keypair := suite.GenerateKeypair(suite.Standard{}, entropy)
	loop.table = session.NewTable(node.Environment{Network: loop, Suite: suite.Standard{}, Entropy: entropy, Random: rand.New(entropy)}, session.Config{Keypair: keypair, Handler: loop})
	loop.link = &peerlink.Link{Session: loop.table.Dial(sendTime, session.DialRequest{RemoteKey: keypair.Public, Endpoints: []node.Endpoint{endpoint}})}
	loop.sender = peerlink.NewSender()
	loop.sender.BeginEvent(sendTime)
	loop.deliverPackets()
	return loop
}

func TestSenderPacksMessagesInOrderAndCountsWireBytes(t *testing.T) {
	loop, random := newLoopback(), rand.New(rand.NewPCG(1, 2))
	var expected, actual []byte
	for index := range 500 {
		data := bytes.Repeat([]byte{byte(index)}, random.IntN(media.MaxBodyBytes+1))
		switch key := media.ChunkKey(1<<20 + index); random.IntN(3) {
		case 0:
			peerlink.Send(loop.sender, loop.link, wire.View{Data: data})
			expected = wire.View{Data: data}.AppendTo(expected)
		case 1:
			loop.sender.SendItem(loop.link, store.GetChunkItem(key), data, wire.SeedCause)
			expected = wire.Chunk{Cause: wire.SeedCause, Key: key, Body: data}.AppendTo(expected)
		default:
			loop.sender.SendItem(loop.link, store.Item(index), data, wire.LeaseCause)
			expected = wire.Manifest{Cause: wire.LeaseCause, Encoded: data}.AppendTo(expected)
		}
	}
	packets := loop.deliverPackets()
	for _, packet := range packets {
		if len(packet.plaintext) > session.MaxPlaintextBytes {
			t.Fatalf("plaintext is %d bytes, expected at most %d", len(packet.plaintext), session.MaxPlaintextBytes)
		}
		actual = append(actual, packet.plaintext[wire.PacketHeaderBytes:]...)
	}
	if !bytes.Equal(actual, expected) || len(packets) > 400 {
		t.Errorf("%d packets carry %d bytes, expected at most 400 with the %d bytes sent", len(packets), len(actual), len(expected))
	}
	if wireBytes := int64(len(expected) + len(packets)*peerlink.PacketOverheadBytes); loop.sender.SentBytes != wireBytes {
		t.Errorf("SentBytes is %d, expected %d", loop.sender.SentBytes, wireBytes)
	}
}

func TestNackYieldsRecentLostItemsOnce(t *testing.T) {
	loop := newLoopback()
	if items := slices.Collect(loop.link.IterateLostItems(wire.Nack{Count: 255})); items != nil {
		t.Fatalf("lost items before any was sent are %v, expected none", items)
	}
	for item := range store.Item(100) {
		loop.sender.SendItem(loop.link, item, make([]byte, 500), wire.StandingCause) // Two fit a packet.
	}
	packets := loop.deliverPackets()
	var receiver peerlink.Link
	receiver.NoteReceive(sendTime, packets[39].counter)
	nack, _ := receiver.NoteReceive(sendTime, packets[42].counter)
	for _, test := range []struct {
		nack     wire.Nack
		expected []store.Item
	}{{nack, []store.Item{80, 81, 82, 83}}, {nack, nil}, {wire.Nack{FirstCounter: packets[0].counter, Count: 10}, nil}, {wire.Nack{FirstCounter: ^uint32(0), Count: 1}, nil}} {
		if items := slices.Collect(loop.link.IterateLostItems(test.nack)); !slices.Equal(items, test.expected) {
			t.Errorf("lost items of %+v are %v, expected %v", test.nack, items, test.expected)
		}
	}
}

func TestReceiverReportsEachGapOnceAndBoundsIt(t *testing.T) {
	var link peerlink.Link
	for _, step := range []struct {
		counter  uint32
		expected wire.Nack
		isNewest bool
	}{{0, wire.Nack{}, true}, {3, wire.Nack{FirstCounter: 1, Count: 2}, true}, {2, wire.Nack{}, false}, {4, wire.Nack{FirstCounter: 4}, true}, {1000, wire.Nack{FirstCounter: 968, Count: 32}, true}} {
		if nack, isNewest := link.NoteReceive(sendTime, step.counter); nack != step.expected || isNewest != step.isNewest {
			t.Errorf("counter %d: result is %+v and %t, expected %+v and %t", step.counter, nack, isNewest, step.expected, step.isNewest)
		}
	}
}
