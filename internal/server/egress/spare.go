package egress

import "example.com/meshrelay/internal/base/clock"

// ReserveSpareBytes debits byteCount for traffic outside the cells, or returns false if audio or seeds may need those bytes.
func (pool *Pool) ReserveSpareBytes(now clock.Instant, byteCount int) bool {
	pool.lockAt(now)
	defer pool.mutex.Unlock()
	hasRoom := pool.reserves.getSpareBytes(&pool.room, AdmissionPriority) >= float64(byteCount)
	if hasRoom {
		pool.debitBytes(float64(byteCount))
	}
	return hasRoom
}
