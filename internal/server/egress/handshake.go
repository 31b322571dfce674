package egress

import (
	"net/netip"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// The handshakes of one slot may take handshakeSpareShare of what the admissions leave, since a join costs several times
	// its handshake, over several slots. They are debited only once a client has proved its token. So clients without one can
	// delay other handshakes, and take nothing from the media.
	handshakeSpareShare = 0.08
	// A returning attendee keeps its links, and so costs little more than its handshakes.
	returningSpareShare = 0.3
	// Up to failoverFloorShare of the server's part of the floor, they do not wait for the admissions.
	failoverFloorShare = 0.2
	// ticketTimeout spans several polls of a driver.
	ticketTimeout = 3 * SlotDuration
	// HandshakeTimeout is the longest dial timeout of an attendee.
	HandshakeTimeout = 15 * time.Second
	// A ticket returns to the end of the queue after maxTicketWait, which leaves its client time for the remaining round trips. In a
	// longer queue, every grant would go to a client that is about to leave, or has left.
	maxTicketWait = HandshakeTimeout - 2*time.Second
)

// HandshakeTicket is one connection's position in the queue of handshakes. The zero value has none yet.
type HandshakeTicket struct {
	// Source is the client's address, which the owner sets before the first ReserveHandshake.
	Source              netip.Addr
	queueTime, lastPoll clock.Instant
	isQueued, isGranted bool
}

// handshakeQueue grants handshakes first come, first served, except for those of attendees that have lost their connection.
type handshakeQueue struct {
	tickets []*HandshakeTicket
	// grantedBytes is the sum of the grants in the slot at slotIndex.
	grantedBytes float64
	// returnBytes is the part of it that has passed the queue.
	returnBytes float64
	slotIndex   int64
}

// expireTickets removes the tickets of closed connections and those past maxTicketWait, once in a slot.
func (queue *handshakeQueue) expireTickets(now clock.Instant) {
	if slotIndex := int64(now) / int64(SlotDuration); slotIndex > queue.slotIndex {
		queue.slotIndex, queue.grantedBytes, queue.returnBytes = slotIndex, 0, 0
		queue.tickets = slices.DeleteFunc(queue.tickets, func(ticket *HandshakeTicket) bool {
			ticket.isQueued = !ticket.isGranted && now.Sub(ticket.lastPoll) < ticketTimeout && now.Sub(ticket.queueTime) < maxTicketWait
			return !ticket.isQueued
		})
	}
}

// pollTicket queues ticket if it is new, and grants the oldest tickets byteCount each until the grants of this slot reach roomBytes.
func (queue *handshakeQueue) pollTicket(now clock.Instant, ticket *HandshakeTicket, byteCount, roomBytes float64) bool {
	ticket.lastPoll = now
	queue.expireTickets(now)
	if !ticket.isQueued && !ticket.isGranted {
		ticket.isQueued, ticket.queueTime, queue.tickets = true, now, append(queue.tickets, ticket)
	}
	for len(queue.tickets) > 0 && queue.grantedBytes < roomBytes {
		if !queue.tickets[0].isGranted {
			queue.grantedBytes += byteCount
		}
		queue.tickets[0].isGranted, queue.tickets = true, queue.tickets[1:]
	}
	return ticket.isGranted
}

// grantReturn grants ticket byteCount ahead of the queue, until such grants of this slot reach roomBytes.
func (queue *handshakeQueue) grantReturn(ticket *HandshakeTicket, byteCount, roomBytes float64) bool {
	if queue.returnBytes < roomBytes {
		ticket.isGranted, queue.grantedBytes, queue.returnBytes = true, queue.grantedBytes+byteCount, queue.returnBytes+byteCount
	}
	return ticket.isGranted
}

// isSilentAddress reports whether any cell has address in CellUsage.SilentAddresses.
func (pool *Pool) isSilentAddress(address netip.Addr) bool {
	for index := range pool.cells {
		if pool.cells[index].SilentAddresses[address] {
			return true
		}
	}
	return false
}

// ReserveHandshake reports whether the TLS handshake of ticket, which costs byteCount, may be answered now. The caller
// repeats the call at least once in a SlotDuration until it may, or the ticket loses its position.
func (pool *Pool) ReserveHandshake(now clock.Instant, ticket *HandshakeTicket, byteCount int) bool {
	pool.lockAt(now)
	defer pool.mutex.Unlock()
	floorBytes := floorBytesPerSecond * SlotDuration.Seconds() / float64(pool.config.ServerCount)
	spareBytes := pool.reserves.getSpareBytes(&pool.room, AdmissionPriority)
	spareShare := handshakeSpareShare
	if pool.isAwaitingReturns && pool.reserves.seedBytes > 0 || pool.isAdmittingAudioOnly {
		spareShare = returningSpareShare
	}
	failoverBytes := spareBytes
	isBurst := float64(len(pool.handshakes.tickets)*byteCount) > failoverFloorShare*floorBytes*float64(windowSlotCount)
	if isBurst && !pool.room.hasCredit && !pool.isAwaitingReturns {
		failoverBytes -= pool.backlogBytes // The newcomers would only wait again, for their admission.
	}
	if pool.isInterrupted {
		failoverBytes = pool.reserves.getSpareBytes(&pool.room, ControlPriority) // Members of the failed server may have no audio without a session.
	}
	roomBytes := max(min(failoverFloorShare*floorBytes, failoverBytes), (spareBytes-pool.backlogBytes)*spareShare)
	if pool.isBeforeGoLive {
		roomBytes = max(roomBytes, spareBytes*returningSpareShare) // Each session raises the floor, and the groups split before most links exist.
	}
	roomBytes = min(roomBytes, float64(pool.getMaxHandshakeCount()*byteCount))
	// Only a session debits a handshake, so the answers of a server that accepts none would exceed the cap.
	if pool.isYielding || isBurst && pool.cells[0].IsCutOff {
		roomBytes = 0
	}
	if pool.handshakes.pollTicket(now, ticket, float64(byteCount), roomBytes) {
		return true
	}
	if pool.isYielding || !pool.isSilentAddress(ticket.Source) {
		return false
	}
	return pool.handshakes.grantReturn(ticket, float64(byteCount), min(failoverFloorShare*floorBytes, pool.reserves.getSpareBytes(&pool.room, PlannedPriority)))
}

// getQueueWeight returns the claim of the waiting connections to the region's income. They may be a group that moves here, but
// nothing has authenticated them, so it is at most maxQueueWeightShare of the siblings' weight.
func (pool *Pool) getQueueWeight() (weight float64) {
	const maxQueueWeightShare = 0.1
	for index := range pool.siblings {
		weight += maxQueueWeightShare * pool.siblings[index].accepted.usage.Weight
	}
	if pool.isYielding {
		weight *= maxQueueWeightShare // It pays only for the answers to STUN.
	}
	return min(weight, float64(len(pool.handshakes.tickets)))
}
