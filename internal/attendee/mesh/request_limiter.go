package mesh

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/ratelimit"
	"example.com/meshrelay/internal/protocol/media/stripe"
)

const (
	// requestBurstCount packets repair one loss, and repeat a request for it.
	requestBurstCount = 3
	// Each mesh level below an attendee divides its interval by 1<<requestShiftPerLevel, since its rescue serves that subtree.
	requestShiftPerLevel = 1
)

// requestLimiter bounds the rate of the packets with requests for rescues. All requests of one event share a packet. The zero value is open.
type requestLimiter struct {
	tokens      ratelimit.Limiter
	lastRequest clock.Instant
	// lastInterval is the cost of one packet in tokens.
	lastInterval time.Duration
}

func (limiter *requestLimiter) isOpen(now clock.Instant, interval time.Duration) bool {
	limiter.setInterval(now, interval)
	return now == limiter.lastRequest || limiter.tokens.HasTokens(now, (requestBurstCount-1)*interval+1)
}

// setInterval keeps the debt as a number of packets.
func (limiter *requestLimiter) setInterval(now clock.Instant, interval time.Duration) {
	if debt := clock.Instant(limiter.tokens).Sub(now); debt > 0 && interval != limiter.lastInterval {
		limiter.tokens = ratelimit.Limiter(now.Add(time.Duration(float64(debt) * float64(interval) / float64(limiter.lastInterval))))
	}
	limiter.lastInterval = interval
}

func (limiter *requestLimiter) addRequest(now clock.Instant, interval time.Duration) {
	if now != limiter.lastRequest {
		limiter.setInterval(now, interval)
		limiter.tokens.DebitTokens(now, interval)
		limiter.lastRequest = now
	}
}

// getRequestLimiter returns the limiter for the stripe at index, and its interval. Requests for video take no tokens from audio.
func (suppliers *supplierSet) getRequestLimiter(index int) (limiter *requestLimiter, interval time.Duration) {
	if index <= stripe.SecondBase {
		return &suppliers.audioRequests, suppliers.serverLimits.RequestInterval >> (requestShiftPerLevel * suppliers.consumers.getHeight(^stripe.Mask(0)))
	}
	return &suppliers.videoRequests, suppliers.serverLimits.RequestInterval >> (requestShiftPerLevel * suppliers.consumers.getHeight(stripe.GetMask(index)))
}

func (suppliers *supplierSet) hasRequestToken(index int) bool {
	limiter, interval := suppliers.getRequestLimiter(index)
	return limiter.isOpen(suppliers.now, interval)
}

func (suppliers *supplierSet) takeRequestToken(index int) {
	limiter, interval := suppliers.getRequestLimiter(index)
	limiter.addRequest(suppliers.now, interval)
}
