package egress

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// A handshake's bytes are reserved for handshakeSlotCount slots, in which a client with a token has them debited.
	// So clients without one can delay other handshakes, and take nothing from the media.
	handshakeSlotCount = 4
	// Handshakes may always take handshakeFloorShare of the server's part of the floor, since a failover cannot wait.
	handshakeFloorShare = 0.4
)

// ReserveHandshake reports whether a TLS handshake of byteCount may be answered now.
func (pool *Pool) ReserveHandshake(now clock.Instant, byteCount int) bool {
	pool.lockAt(now)
	defer pool.mutex.Unlock()
	pool.handshakeBytes.advanceSlots(now, 0)
	reservedBytes := float64(byteCount)
	for age := range handshakeSlotCount {
		reservedBytes += *pool.handshakeBytes.getSlot(age)
	}
	floorBytes := floorBytesPerSecond * (time.Duration(handshakeSlotCount) * SlotDuration).Seconds() / float64(pool.config.ServerCount)
	if reservedBytes > max(pool.room.capBytes, handshakeFloorShare*floorBytes) {
		return false
	}
	*pool.handshakeBytes.getSlot(0) += float64(byteCount)
	return true
}
