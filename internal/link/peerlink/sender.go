package peerlink

import (
	"slices"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/store"
	"example.com/meshrelay/internal/protocol/wire"
)

// PacketOverheadBytes is what the IPv4, UDP, session and packet headers add to a packet's messages.
const PacketOverheadBytes = 28 + session.OverheadBytes + wire.PacketHeaderBytes

// Sender assembles the packets of one machine. Consecutive messages to one link share a packet. The
// owner calls BeginEvent when an event starts and Flush when it ends.
type Sender struct {
	now    clock.Instant
	link   *Link
	buffer []byte
	// maxBytes and overheadBytes are the packet format of link.
	maxBytes, overheadBytes int
	items                   []store.Item
	// These are true if the open packet carries a Parity, the filler of a Padding, or a message of SendBulk.
	hasParity, hasFiller, hasBulk bool
	// SentBytes counts every packet with its headers.
	SentBytes int64
}

// NewSender returns a sender without an open packet.
func NewSender() *Sender {
	return &Sender{buffer: make([]byte, 0, session.MaxPlaintextBytes)}
}

// BeginEvent sets the send time of the following packets.
func (sender *Sender) BeginEvent(now clock.Instant) { sender.now = now }

// Send adds message to the packet for link.
func Send[M wire.Message](sender *Sender, link *Link, message M) {
	sender.selectLink(link)
	start := len(sender.buffer)
	sender.buffer = message.AppendTo(sender.buffer)
	if len(sender.buffer) > sender.maxBytes && start > wire.PacketHeaderBytes {
		overflow := sender.buffer[start:]
		sender.buffer = sender.buffer[:start]
		sender.Flush()
		sender.selectLink(link)
		sender.buffer = append(sender.buffer, overflow...)
	}
}

// SendItem sends a manifest or a chunk whose bytes are data, and remembers it for a Nack.
func (sender *Sender) SendItem(link *Link, item store.Item, data []byte, cause wire.Cause) {
	if sender.GetFreeBytes(link) < GetItemBytes(item, data) {
		sender.Flush()
	}
	sender.selectLink(link)
	if item.IsManifest() {
		sender.buffer = wire.Manifest{Cause: cause, Encoded: data}.AppendTo(sender.buffer)
	} else {
		sender.buffer = wire.Chunk{Cause: cause, Key: item.GetKey(), Body: data}.AppendTo(sender.buffer)
	}
	sender.items = append(sender.items, item)
}

// SendParity sends parity, which counts as media but is not resent after a Nack.
func (sender *Sender) SendParity(link *Link, parity wire.Parity) {
	Send(sender, link, parity)
	sender.hasParity = true
}

// GetItemBytes returns the length of the message that carries data.
func GetItemBytes(item store.Item, data []byte) int {
	if item.IsManifest() {
		return len(data) + 3
	}
	return len(data) + 7
}

// GetWireBytes returns the length on the wire of a packet that carries only data.
func GetWireBytes(item store.Item, data []byte) int {
	return GetItemBytes(item, data) + PacketOverheadBytes
}

// GetFreeBytes returns the room left in the open packet for link, and 0 if there is none.
func (sender *Sender) GetFreeBytes(link *Link) int {
	if sender.link != link {
		return 0
	}
	return sender.maxBytes - len(sender.buffer)
}

// IsSendingMedia tells a node.Network whether the packet that Flush is passing to it carries an item, a parity or bulk media.
func (sender *Sender) IsSendingMedia() bool {
	return sender.link == nil && (len(sender.items) > 0 || sender.hasParity || sender.hasBulk)
}

func (sender *Sender) selectLink(link *Link) {
	if sender.link != link {
		sender.Flush()
		sender.link, sender.buffer = link, wire.AppendPacketHeader(sender.buffer[:0], sender.now)
		sender.maxBytes, sender.overheadBytes = link.Session.GetPacketFormat()
	}
}

// Flush sends the open packet, if any.
func (sender *Sender) Flush() {
	link := sender.link
	if link == nil {
		return
	}
	sender.link, link.LastSend = nil, sender.now
	sender.SentBytes += int64(len(sender.buffer) + sender.overheadBytes)
	link.SentBytes += int64(len(sender.buffer))
	isVideo := (len(sender.items) > 0 || sender.hasFiller || sender.hasBulk) && !slices.ContainsFunc(sender.items, store.Item.IsManifest)
	counter := link.Session.Send(sender.buffer, isVideo)
	for _, item := range sender.items {
		link.recordItem(counter, item)
	}
	sender.items, sender.hasParity, sender.hasFiller, sender.hasBulk = sender.items[:0], false, false, false
}
