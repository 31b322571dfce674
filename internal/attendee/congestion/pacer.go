package congestion

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

// The pacer sends until the link holds maxBurst of data, and wakes when minBurst is left. The gap
// batches timers; minBurst keeps the link busy through a late wake-up.
const (
	maxBurst = 10 * time.Millisecond
	minBurst = 3 * time.Millisecond
)

// maxBacklog exceeds maxBurst plus the time of one packet at minRate, so paced packets alone never reach it.
const maxBacklog = 120 * time.Millisecond

// Pacer models the link's queue. The zero value is an empty queue.
type Pacer struct {
	busyUntil clock.Instant
}

// CanSend reports whether the link's queue is short enough for another packet.
func (pacer *Pacer) CanSend(now clock.Instant) bool { return pacer.busyUntil.Sub(now) < maxBurst }

// GetBacklog returns the time that the link needs for what has been added.
func (pacer *Pacer) GetBacklog(now clock.Instant) time.Duration {
	return max(pacer.busyUntil.Sub(now), 0)
}

// GetWakeTime returns when a sender with backlog should try again.
func (pacer *Pacer) GetWakeTime() clock.Instant { return pacer.busyUntil.Add(-minBurst) }

// LimitBacklog discards the backlog above maxBacklog. Trains and control packets are counted but not paced, so at a rate far below
// the link's they would otherwise stop all paced packets for seconds, also after the rate has risen.
func (pacer *Pacer) LimitBacklog(now clock.Instant) {
	pacer.busyUntil = min(pacer.busyUntil, now.Add(maxBacklog))
}

// AddBytes counts byteCount sent on a link of rate.
func (pacer *Pacer) AddBytes(now clock.Instant, byteCount, rate int) {
	pacer.busyUntil = max(pacer.busyUntil, now).Add(time.Duration(byteCount) * time.Second / time.Duration(rate))
}
