package egress

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// ShareDuration is how long a full share lets an attendee that has lost every supplier lease all stripes. The bytes of that time
	// are the depthBytes of every method of Share.
	ShareDuration = 2 * time.Second
	// shareRefillSeconds gives a tenth of a full stream.
	shareRefillSeconds = 20
	// maxShareWeight bounds how much descendants multiply a share.
	maxShareWeight = 8
)

// Share is one attendee's token bucket for rescues and leases. The zero value is full.
type Share struct {
	spentBytes float64
	lastRefill clock.Instant
}

// SpendBytes charges byteCount, divided by the number of attendees that the bytes feed. It charges nothing
// and returns false if the share is exhausted.
func (share *Share) SpendBytes(now clock.Instant, depthBytes, byteCount, weight int) bool {
	share.refillTokens(now, depthBytes)
	cost := float64(byteCount) / float64(min(max(weight, 1), maxShareWeight))
	if share.spentBytes+cost > float64(depthBytes) {
		return false
	}
	share.spentBytes += cost
	return true
}

// AddRequest charges byteCount even if the request is refused, and returns how much of the share is
// spent, from 0 to 1. So an attendee that keeps asking stays near 1.
func (share *Share) AddRequest(now clock.Instant, depthBytes, byteCount int) (spentFraction float64) {
	share.refillTokens(now, depthBytes)
	share.spentBytes = min(share.spentBytes+float64(byteCount), float64(depthBytes))
	return share.spentBytes / float64(depthBytes)
}

// GetSpentFraction returns how much of the share is spent, from 0 to 1.
func (share *Share) GetSpentFraction(now clock.Instant, depthBytes int) float64 {
	share.refillTokens(now, depthBytes)
	return share.spentBytes / float64(depthBytes)
}

func (share *Share) refillTokens(now clock.Instant, depthBytes int) {
	share.spentBytes = max(0, share.spentBytes-float64(depthBytes)/shareRefillSeconds*now.Sub(share.lastRefill).Seconds())
	share.lastRefill = now
}
