package session

import (
	"net/netip"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/ratelimit"
)

const (
	// The least mean interval between a server's handshakes: 500 a second for any source, and 2,000
	// more for sources that returned a cookie. Other nodes admit clientRateDivisor times fewer.
	unverifiedInterval = 2 * time.Millisecond
	verifiedInterval   = 500 * time.Microsecond
	clientRateDivisor  = 10
	// burstDuration times a rate is the burst that the rate's bucket admits.
	burstDuration = 500 * time.Millisecond
	// Once half of the verified burst is used, each host is limited to one handshake per
	// hostInterval, so that one flooding host leaves the other half to the rest. A handshake that
	// proves a subject counts against that subject instead, since a whole office can share an address.
	hostInterval    = 50 * time.Millisecond
	hostBucketCount = 1024
	// A cookie is valid in its period and the next.
	cookiePeriod = 30 * time.Second
)

// MaxServerHandshakeRate is the number of handshakes per second that one Table of a server sustains.
const MaxServerHandshakeRate = int(time.Second/unverifiedInterval + time.Second/verifiedInterval)

// handshakeLimiter bounds the processor time that initiations can consume.
type handshakeLimiter struct {
	intervalFactor       time.Duration
	unverified, verified ratelimit.Limiter
	// hosts is allocated on first use and indexed by a keyed hash of the source's network prefix, or of a subject.
	hosts *[hostBucketCount]ratelimit.Limiter
}

func newHandshakeLimiter(isServer bool) handshakeLimiter {
	if isServer {
		return handshakeLimiter{intervalFactor: 1}
	}
	return handshakeLimiter{intervalFactor: clientRateDivisor}
}

// admitInitiation reports whether request may start a handshake, and sends a cookie if one is needed.
func (table *Table) admitInitiation(now clock.Instant, request *initiation) bool {
	if table.responseCount >= maxResponses || table.slots.isFull() {
		table.counters.Overloaded++
		return false
	}
	limiter := &table.limiter
	if limiter.unverified.ConsumeTokens(now, unverifiedInterval*limiter.intervalFactor, burstDuration) {
		return true
	}
	period := uint64(now) / uint64(cookiePeriod)
	cookie := table.computeToken(typeCookie, request.source, period)
	if !request.source.IsStream && request.cookie != cookie && request.cookie != table.computeToken(typeCookie, request.source, period-1) {
		table.counters.CookieChallenges++
		table.sendRetryNotice(typeCookie, request, cookie)
		return false
	}
	interval := verifiedInterval * limiter.intervalFactor
	if limiter.verified.ConsumeTokens(now, interval, burstDuration/2) {
		return true
	}
	request.isChargedToHost = table.getHostBucket(request.source.Address.Addr()).ConsumeTokens(now, hostInterval, burstDuration)
	if request.isChargedToHost && limiter.verified.ConsumeTokens(now, interval, burstDuration) {
		return true
	}
	table.counters.Overloaded++
	return false
}

// SubjectOwner is a result of Handler.AcceptSession that names the holder of the verified credential.
type SubjectOwner interface{ GetSubject() string }

// chargeSubject moves the charge for an accepted request from its host to the subject of owner, if that is within the same rate.
func (table *Table) chargeSubject(now clock.Instant, request *initiation, owner any) {
	named, hasSubject := owner.(SubjectOwner)
	if !hasSubject || !request.isChargedToHost {
		return
	}
	if table.limiter.hosts[table.computeMAC(nil, []byte(named.GetSubject()))%hostBucketCount].ConsumeTokens(now, hostInterval, burstDuration) {
		table.getHostBucket(request.source.Address.Addr()).RefundTokens(hostInterval)
	}
}

func (table *Table) getHostBucket(address netip.Addr) *ratelimit.Limiter {
	if table.limiter.hosts == nil {
		table.limiter.hosts = new([hostBucketCount]ratelimit.Limiter)
	}
	const ipv6HostPrefixBits = 64 // One IPv6 host can use every address of its subnet.
	host := netip.PrefixFrom(address, min(address.BitLen(), ipv6HostPrefixBits)).Masked().Addr()
	return &table.limiter.hosts[table.computeToken(0, node.Endpoint{Address: netip.AddrPortFrom(host, 0)}, 0)%hostBucketCount]
}
