package egress

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
)

// 3,000 clients dial again after each timeout, and the queue grants 50 a second.
func TestOverloadedQueueGrantsHandshakesThatCanComplete(t *testing.T) {
	const clientCount, grantsPerSlot, slotCount, completionTime = 3000, 5, 400, 500 * time.Millisecond
	type dial struct {
		ticket    HandshakeTicket
		startTime clock.Instant
	}
	var queue handshakeQueue
	dials, completedCount := make([]*dial, clientCount), 0
	for index := range dials {
		dials[index] = &dial{startTime: clock.Instant(HandshakeTimeout) * clock.Instant(index) / clientCount}
	}
	for slot := 1; slot <= slotCount; slot++ {
		now := clock.Instant(slot) * clock.Instant(SlotDuration)
		for index, pending := range dials {
			switch {
			case pending == nil || now < pending.startTime:
			case now.Sub(pending.startTime) >= HandshakeTimeout:
				dials[index] = &dial{startTime: now}
			case queue.pollTicket(now, &pending.ticket, 1, grantsPerSlot) && now.Add(completionTime).Sub(pending.startTime) < HandshakeTimeout:
				dials[index], completedCount = nil, completedCount+1
			}
		}
	}
	if expected := grantsPerSlot * slotCount * 95 / 100; completedCount < expected {
		t.Errorf("%d handshakes completed, expected at least %d of the %d grants", completedCount, expected, grantsPerSlot*slotCount)
	}
}
