package engine

import (
	"math/bits"
	"time"

	"example.com/meshrelay/internal/testbed/link"
)

const (
	// A bucket spans about 1 ms, and the ring about 1 s. A later event waits in the ring for more turns.
	bucketShift, bucketCount = 20, 1024
	// The current bucket is split into slots of about 4 µs, which seldom hold more than a few events.
	slotShift = 12
	slotCount = 1 << (bucketShift - slotShift)
	// blockEventCount makes a block 1 KiB long.
	blockEventCount = 31
)

// event is a packet's next stage or a Timer's expiry.
type event struct {
	at     time.Duration
	packet *link.Packet
	timer  Timer
}

// block holds unsorted events of one bucket contiguously, so that the processor prefetches them.
type block struct {
	next   *block
	events [blockEventCount]event
}

type bucket struct {
	first, last *block
	// lastCount is the number of events in last; the other blocks are full.
	lastCount int
}

// listNode is an element of a slot's sorted list.
type listNode struct {
	event
	next int32
}

// calendar is a priority queue with constant cost per event. Equal times keep the order of insertion.
type calendar struct {
	// current is the number of the bucket whose events are in slots.
	current  int64
	occupied [slotCount / 64]uint64
	nodes    []listNode
	free     *block
	// prefetchEvents is called with the events of each bucket that becomes current.
	prefetchEvents func(nodes []listNode)
	slots          [slotCount]struct{ first, last int32 }
	buckets        [bucketCount]bucket
}

// push adds an event, which is not earlier than the limit of the last pop that returned none, nor than
// the last event returned.
func (calendar *calendar) push(added event) {
	number := int64(added.at >> bucketShift)
	if number <= calendar.current {
		calendar.insertIntoSlot(added)
		return
	}
	bucket := &calendar.buckets[number%bucketCount]
	if bucket.last == nil || bucket.lastCount == blockEventCount {
		calendar.extendBucket(bucket)
	}
	bucket.last.events[bucket.lastCount] = added
	bucket.lastCount++
}

func (calendar *calendar) extendBucket(bucket *bucket) {
	added := calendar.free
	if added == nil {
		added = new(block)
	}
	calendar.free, added.next = added.next, nil
	if bucket.last == nil {
		bucket.first = added
	} else {
		bucket.last.next = added
	}
	bucket.last, bucket.lastCount = added, 0
}

func (calendar *calendar) insertIntoSlot(added event) {
	index := int32(len(calendar.nodes))
	calendar.nodes = append(calendar.nodes, listNode{event: added, next: -1})
	nodes, slotIndex := calendar.nodes, uint(added.at>>slotShift)%slotCount
	slot, word, bit := &calendar.slots[slotIndex], &calendar.occupied[slotIndex/64], uint64(1)<<(slotIndex%64)
	switch {
	case *word&bit == 0:
		*word |= bit
		slot.first, slot.last = index, index
	case nodes[slot.last].at <= added.at:
		nodes[slot.last].next, slot.last = index, index
	default:
		previous := &slot.first
		for nodes[*previous].at <= added.at {
			previous = &nodes[*previous].next
		}
		nodes[index].next, *previous = *previous, index
	}
}

// pop removes and returns the earliest event before limit, or returns nil. The result is valid until
// the next call of any method.
func (calendar *calendar) pop(limit time.Duration) *event {
	for {
		for wordIndex, word := range &calendar.occupied {
			if word == 0 {
				continue
			}
			slot := &calendar.slots[wordIndex*64+bits.TrailingZeros64(word)]
			node := &calendar.nodes[slot.first]
			if node.at >= limit {
				return nil
			}
			if slot.first = node.next; node.next < 0 {
				calendar.occupied[wordIndex] = word & (word - 1)
			}
			return &node.event
		}
		if time.Duration(calendar.current+1)<<bucketShift >= limit {
			return nil
		}
		calendar.openNextBucket()
		calendar.prefetchEvents(calendar.nodes)
	}
}

func (calendar *calendar) openNextBucket() {
	calendar.current++
	calendar.nodes = calendar.nodes[:0]
	opened := calendar.buckets[calendar.current%bucketCount]
	calendar.buckets[calendar.current%bucketCount] = bucket{}
	for block := opened.first; block != nil; {
		events := block.events[:]
		if block == opened.last {
			events = events[:opened.lastCount]
		}
		for index := range events {
			calendar.push(events[index])
		}
		// Stale pointers would keep the machines of departed nodes alive.
		clear(events)
		block, block.next, calendar.free = block.next, calendar.free, block
	}
}
