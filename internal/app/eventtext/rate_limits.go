package eventtext

import (
	"fmt"
	"maps"
	"net/http"
	"time"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/ratelimit"
)

// purgeInterval is how often full limiters are removed. They name people, so they do not stay in memory.
const purgeInterval = 10 * time.Second

// rateLimit permits burstCount requests at once, and then one in each interval.
type rateLimit struct {
	// name is the plural noun of the requests.
	name       string
	interval   time.Duration
	burstCount int
}

type limiterKey struct{ name, owner string }

// rateLimits has a limiter for each kind of request and each owner. The zero value is ready for use.
type rateLimits struct {
	limiters  map[limiterKey]ratelimit.Limiter
	purgeTime clock.Instant
}

// admitRequest returns a problem with the status 429 if owner has exceeded limit.
func (limits *rateLimits) admitRequest(now clock.Instant, limit rateLimit, owner string) error {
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
