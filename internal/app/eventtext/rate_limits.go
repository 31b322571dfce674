package eventtext

import (
	"fmt"
	"maps"
	"net/http"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/ratelimit"
)

// purgeInterval is how often full limiters are removed.
const purgeInterval = 10 * time.Second

// rateLimit permits burstCount requests at once, and then one in each interval.
type rateLimit struct {
	// name is the plural noun of the requests.
	name       string
	interval   time.Duration
	burstCount int
}

type limiterKey struct{ name, owner string }

// rateLimits has a limiter for each kind of request and each owner. It is safe for concurrent use, and the zero value is ready.
type rateLimits struct {
	mutex     sync.Mutex
	limiters  map[limiterKey]ratelimit.Limiter
	purgeTime clock.Instant
}

// admitRequest returns a problem with the status 429 if owner has exceeded limit.
func (limits *rateLimits) admitRequest(now clock.Instant, limit rateLimit, owner string) error {
	limits.mutex.Lock()
	defer limits.mutex.Unlock()
	if limits.limiters == nil {
		limits.limiters = map[limiterKey]ratelimit.Limiter{}
	}
	if now.Sub(limits.purgeTime) > purgeInterval {
		limits.purgeTime = now
		maps.DeleteFunc(limits.limiters, func(_ limiterKey, limiter ratelimit.Limiter) bool { return clock.Instant(limiter) <= now })
	}
	key := limiterKey{limit.name, owner}
	limiter := limits.limiters[key]
	if !limiter.ConsumeTokens(now, limit.interval, time.Duration(limit.burstCount-1)*limit.interval+1) {
		detail := fmt.Sprintf("too many %s were sent, expected at most %d at once and then one every %v", limit.name, limit.burstCount, limit.interval)
		return &httpapi.Problem{Status: http.StatusTooManyRequests, Detail: detail, RetryAfter: limit.interval}
	}
	limits.limiters[key] = limiter
	return nil
}

// refundRequest reverses an admitRequest for a request that the server has refused through no fault of owner.
func (limits *rateLimits) refundRequest(limit rateLimit, owner string) {
	limits.mutex.Lock()
	defer limits.mutex.Unlock()
	key := limiterKey{limit.name, owner}
	limiter := limits.limiters[key]
	limiter.RefundTokens(limit.interval)
	limits.limiters[key] = limiter
}
