// Package peerlink packs wire messages into the packets of a session, and remembers which media each
// packet carried so that a receiver can request a lost packet by its counter.
package peerlink

import (
	"iter"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/store"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// KeepaliveInterval is the longest silence on a link with granted stripes while media flows.
	KeepaliveInterval = 50 * time.Millisecond
	// LeaseDuration is how long a standing request lasts without renewal.
	LeaseDuration = 2200 * time.Millisecond

	// historyLength covers 250 ms of all stripes, or 2 s of one.
	historyLength = 64
	// maxNackCount bounds one Nack. A longer gap is an outage, which deadline rescue handles.
	maxNackCount = 32
)

type sentItem struct {
	counter uint32
	item    store.Item
}

// Link is the state of one session's packets in both directions.
type Link struct {
	Session Session
	// LastSend and LastReceive are the local times of the latest packets.
	LastSend, LastReceive clock.Instant
	// SentBytes counts the plaintext of all packets sent.
	SentBytes int64

	// nextSequence is the number that the next packet should have. A Multipath uses pathSequences instead.
	nextSequence uint32
	sentCount    uint32
	// history is allocated with the first media item, so links that carry only control stay small.
	history       *[historyLength]sentItem
	pathSequences *[MaxPathCount]uint32
}

// NoteReceive records a received packet. isNewest is false if a later packet has already arrived.
// nack.Count is the number of packets that it passed over.
func (link *Link) NoteReceive(now clock.Instant, counter uint32) (nack wire.Nack, isNewest bool) {
	link.LastReceive = now
	sequence, nextSequence := counter, &link.nextSequence
	if paths, isMultipath := link.Session.(Multipath); isMultipath {
		if link.pathSequences == nil {
			link.pathSequences = new([MaxPathCount]uint32)
		}
		pathIndex, pathSequence := paths.SplitCounter(counter)
		sequence, nextSequence = pathSequence, &link.pathSequences[pathIndex]
	}
	if sequence < *nextSequence {
		return wire.Nack{}, false
	}
	lostCount := min(sequence-*nextSequence, maxNackCount)
	*nextSequence = sequence + 1
	return wire.Nack{FirstCounter: counter - lostCount, Count: uint8(lostCount)}, true
}

// IterateLostItems yields, once, each item that the packets named by nack carried.
func (link *Link) IterateLostItems(nack wire.Nack) iter.Seq[store.Item] {
	return func(yield func(store.Item) bool) {
		var lost [historyLength]store.Item
		lostCount := 0
		for index := link.sentCount - min(link.sentCount, historyLength); index != link.sentCount; index++ {
			if sent := &link.history[index%historyLength]; sent.counter-nack.FirstCounter < uint32(nack.Count) && sent.counter != ^uint32(0) {
				lost[lostCount], sent.counter = sent.item, ^uint32(0)
				lostCount++
			}
		}
		for _, item := range lost[:lostCount] {
			if !yield(item) {
				return
			}
		}
	}
}

func (link *Link) recordItem(counter uint32, item store.Item) {
	if link.history == nil {
		link.history = new([historyLength]sentItem)
	}
	link.history[link.sentCount%historyLength] = sentItem{counter: counter, item: item}
	link.sentCount++
}
