package datachannel

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// HeaderBytes starts each message: its kind in one byte, and a value in sequenceBits.
	HeaderBytes  = 4
	sequenceBits = 24
	sequenceMask = 1<<sequenceBits - 1
	// MaxUnfragmentedBytes is the longest message that Chromium sends in one SCTP packet.
	MaxUnfragmentedBytes = 1160
	// WireOverheadBytes is what IPv4, UDP, DTLS and SCTP add to a message, with the mean padding.
	WireOverheadBytes = 80

	// Video is dropped above maxVideoBacklogBytes for each stripe of an association, which holds its part of a key frame. Any
	// other packet may exceed that by controlBacklogBytes. The receiver then has the time to get it elsewhere. All limits are below
	// the step of Driver.GetBacklogBytes, so they bound what was sent since the queue was last empty.
	maxVideoBacklogBytes = 12_000
	controlBacklogBytes  = 12_000
	// On a LAN the receiver has no other source, and SCTP's least window passes maxLANVideoBacklogBytes in about 150 ms.
	maxLANVideoBacklogBytes = 60_000
	// A link on a LAN has lanVideoAssociationCount for video, so that one that waits for a retransmission timeout stops none.
	lanVideoAssociationCount = 2
	// After a loss, SCTP sends four packets per round trip. Above longRoundTrip that is under twice a stripe's rate, too little
	// for a key frame, so each video stripe gets two associations.
	longRoundTrip = 60 * time.Millisecond

	pingInterval = 100 * time.Millisecond
	// The jitter of Wi-Fi can double a round trip, so a link that narrowly misses a LAN's takes up to maxSampleCount.
	maxSampleCount = 6
	// The first samples include the processor queue of a page that is starting, so a link within a site repeats them at
	// resampleInterval while they exceed wire.MaxLANRoundTrip.
	resampleInterval = time.Second
	// maxPongCount bounds the packets that a neighbor can request past the pacer.
	maxPongCount = 64
	// defaultRoundTrip applies until the first ping is answered.
	defaultRoundTrip = 60 * time.Millisecond
)

// The kinds of message. The value of data is its sequence number in the association. That of a ping, which a pong
// echoes, is the time in wire.TimestampUnit.
const (
	dataKind = iota
	pingKind
	pongKind
)

// peer is a neighbor as the tracker's directives describe it.
type peer struct {
	key     [32]byte
	address netip.AddrPort
	isLocal bool
	// stripes is the union of the directives' stripes.
	stripes stripe.Mask
}

func (neighbor *peer) addDirective(directive *wire.Directive) {
	*neighbor = peer{key: directive.Key, address: directive.Address, isLocal: directive.IsLocal, stripes: neighbor.stripes | directive.Stripes}
}

func (neighbor *peer) getStripeCount() int { return bits.OnesCount16(uint16(neighbor.stripes)) }

// Link is one end of the associations to one neighbor. It implements peerlink.Session.
type Link struct {
	// Owner is the caller's state for this link. The table never reads it.
	Owner any

	table *Table
	peer
	id uint16
	// associations keeps those that have closed, so that no index is used twice. The link ends with the first one.
	associations [wire.MaxAssociationCount]*association
	// spares holds the associations that are opening to replace one of those, and those that have just been replaced.
	spares []*association
	// videoIndex is the association of the last video packet.
	videoIndex int
	// roundTrip is the least measured one, or 0.
	roundTrip                           time.Duration
	sampleCount                         int
	nextPing                            clock.Instant
	isConsumer, isEstablished, isClosed bool
}

// GetRemoteKey implements peerlink.Session.
func (link *Link) GetRemoteKey() [32]byte { return link.key }

// GetEndpoint implements peerlink.Session. It is the neighbor's address as the cell sees it.
func (link *Link) GetEndpoint() node.Endpoint { return node.Endpoint{Address: link.address} }

// GetHandshakeRoundTrip implements peerlink.Session.
func (link *Link) GetHandshakeRoundTrip() time.Duration {
	if link.roundTrip == 0 {
		return defaultRoundTrip
	}
	return link.roundTrip
}

// GetPacketFormat implements peerlink.Session.
func (*Link) GetPacketFormat() (maxPlaintextBytes, overheadBytes int) {
	return MaxUnfragmentedBytes - HeaderBytes, WireOverheadBytes + HeaderBytes
}

// SplitCounter implements peerlink.Multipath. Each association is a path.
func (*Link) SplitCounter(counter uint32) (pathIndex int, sequence uint32) {
	return int(counter >> sequenceBits), counter & sequenceMask
}

var _ peerlink.Multipath = (*Link)(nil)

// Send implements peerlink.Session. A packet that it drops consumes a counter, as a lost one does.
func (link *Link) Send(plaintext []byte, isVideo bool) (counter uint32) {
	if !link.isEstablished || link.isClosed {
		return 0
	}
	selected, reservedBytes := link.associations[0], controlBacklogBytes
	if isVideo {
		selected, reservedBytes = link.selectVideoAssociation(), 0
	}
	sequence := selected.nextSequence
	if sequence == sequenceMask {
		selected.deadline = link.table.now // The next tick closes it.
	} else {
		selected.nextSequence++
		if backlog := link.table.config.Driver.GetBacklogBytes(selected.id); backlog == 0 || backlog <= link.getVideoBacklogLimit(selected)+reservedBytes {
			link.table.sendMessage(selected, dataKind, sequence, plaintext)
		}
	}
	return uint32(selected.index)<<sequenceBits | sequence
}

// selectVideoAssociation takes turns among the open associations with the least backlog. It spares that of the manifests.
func (link *Link) selectVideoAssociation() *association {
	best, leastBacklog := link.associations[0], -1
	for offset := 1; offset <= len(link.associations) && leastBacklog != 0; offset++ {
		candidate := link.associations[(link.videoIndex+offset)%len(link.associations)]
		if candidate == nil || candidate.state != openState || candidate.index == 0 && link.stripes&stripe.Manifests != 0 {
			continue
		}
		if backlog := link.table.config.Driver.GetBacklogBytes(candidate.id); leastBacklog < 0 || backlog < leastBacklog {
			best, leastBacklog = candidate, backlog
		}
	}
	link.videoIndex = best.index
	return best
}

// Close implements peerlink.Session.
func (link *Link) Close() {
	link.isClosed = true
	for _, member := range slices.Concat(link.associations[:], link.spares) {
		link.table.closeAssociation(member)
	}
	link.table.links = slices.DeleteFunc(link.table.links, func(other *Link) bool { return other == link })
}

// isOnLAN is true for a link within a site until a longer round trip has been measured.
func (link *Link) isOnLAN() bool { return link.isLocal && link.roundTrip <= wire.MaxLANRoundTrip }

// getAssociationCount returns how many associations the link's stripes need. On a LAN, the video stripes share two.
func (link *Link) getAssociationCount() int {
	count := link.countAssociations(link.roundTrip)
	if !link.isOnLAN() {
		return count
	}
	if link.stripes&stripe.Manifests == 0 {
		return min(count, lanVideoAssociationCount)
	}
	return min(count, 1+lanVideoAssociationCount)
}

// countAssociations returns how many associations the link's stripes need at roundTrip outside a LAN.
func (link *Link) countAssociations(roundTrip time.Duration) int {
	count := link.getStripeCount()
	if roundTrip > longRoundTrip {
		count += bits.OnesCount16(uint16(link.stripes &^ stripe.Manifests))
	}
	return min(count, wire.MaxAssociationCount)
}

func (link *Link) getVideoBacklogLimit(selected *association) int {
	if selected.index == 0 && link.stripes&stripe.Manifests != 0 {
		return maxVideoBacklogBytes // More would delay the manifests, and then have them dropped.
	}
	stripeBytes := maxVideoBacklogBytes
	if link.isOnLAN() {
		stripeBytes = maxLANVideoBacklogBytes
	}
	return max(stripeBytes, stripeBytes*link.getStripeCount()/max(link.getAssociationCount(), 1))
}

func (link *Link) sendPing(through *association) {
	now := link.table.now
	link.nextPing = now.Add(pingInterval)
	link.table.sendMessage(through, pingKind, getPingValue(now), nil)
}

func getPingValue(now clock.Instant) uint32 {
	return uint32(now/clock.Instant(wire.TimestampUnit)) & sequenceMask
}

func (link *Link) establishLink() {
	if !link.isEstablished {
		link.isEstablished, link.associations[0].deadline = true, clock.Never
		link.table.config.Handler.HandleLinkEstablished(link)
	}
}

func (table *Table) sendMessage(through *association, kind, value uint32, plaintext []byte) {
	table.buffer = append(binary.BigEndian.AppendUint32(table.buffer[:0], kind<<sequenceBits|value), plaintext...)
	table.config.Driver.SendMessage(through.id, table.buffer)
}

// HandleAssociationOpen is the method of Events. A link within a site is established only with its round trip, by which
// the mesh tells a LAN from a VPN.
func (table *Table) HandleAssociationOpen(id AssociationID) {
	opened := table.associations[id]
	if opened == nil || opened.state != connectingState {
		return
	}
	opened.state = openState
	link := opened.link
	if opened != link.associations[opened.index] {
		link.finishReplacement(opened)
		return
	}
	if opened.index == 0 || link.isLocal {
		link.sendPing(opened)
	}
	if opened.index > 0 {
		opened.deadline = clock.Never
	} else if !link.isLocal {
		link.establishLink()
	}
}

// handlePong takes a sample of the round trip. A consumer waits for all associations of its dial, or for superviseLink,
// since the supplier answers its first request with more video than the association of the manifests holds.
func (link *Link) handlePong(value uint32) {
	sample := time.Duration((getPingValue(link.table.now)-value)&sequenceMask) * wire.TimestampUnit
	link.roundTrip = min(max(sample, wire.TimestampUnit), cmp.Or(link.roundTrip, DialTimeout))
	isOpening := func(member *association) bool { return member != nil && member.state < openState }
	link.sampleCount++
	switch {
	case link.associations[0].state != openState:
	case link.isLocal && !link.isOnLAN() && link.roundTrip < 2*wire.MaxLANRoundTrip && link.sampleCount < maxSampleCount:
		link.sendPing(link.associations[0])
	case !link.isConsumer || !slices.ContainsFunc(link.associations[:], isOpening):
		link.establishLink()
	}
}

// HandleAssociationMessage is the method of Events.
func (table *Table) HandleAssociationMessage(id AssociationID, message []byte) {
	table.HandleAssociationOpen(id) // A stack may deliver the two events in either order.
	source := table.associations[id]
	if source == nil || source.state != openState || len(message) < HeaderBytes || len(message) > HeaderBytes+node.MaxPacketBytes {
		return
	}
	link, value := source.link, binary.BigEndian.Uint32(message)&sequenceMask
	if message[0] == dataKind && !link.isConsumer && link.roundTrip != 0 && source.index == 0 {
		link.establishLink() // The consumer has finished its own samples.
	}
	switch kind := message[0]; {
	case kind == dataKind && link.isEstablished:
		table.config.Handler.HandleLinkMessage(link, uint32(source.index)<<sequenceBits|value, message[HeaderBytes:])
	case kind == pingKind && source.pongCount < maxPongCount:
		source.pongCount++
		table.sendMessage(source, pongKind, value, nil)
	case kind == pongKind:
		link.handlePong(value)
	}
}
