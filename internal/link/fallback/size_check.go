package fallback

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// controlProbeCount unpadded replies have more wire bytes than one of ProbeBytes. So a queue, a policer or a server's rate
	// limit that passes all of them had room for the padded probe that preceded them.
	controlProbeCount = 8
	// minFailedRoundCount makes a verdict from random loss less likely than 1 in 100,000.
	minFailedRoundCount = 4
	// handshakeTimeout exceeds a busy server's delay of a handshake.
	handshakeTimeout = 3 * time.Second
)

// PathState is what the owner observes on UDP, after a server has answered a probe.
type PathState uint8

// The states. Unknown also covers a path without a probe reply.
const (
	Unknown PathState = iota
	Dialing
	Established
	Lossy
)

// sizeCheck detects a path that drops every datagram of ProbeBytes. It probes only a suspect path, since replies are egress.
type sizeCheck struct {
	hasPassed, hadSession bool
	// dialStart is the first time in state Dialing, or 0.
	dialStart, roundEnd          clock.Instant
	roundDuration                time.Duration
	replyCount, failedRoundCount int
}

func (check *sizeCheck) isSuspect(now clock.Instant, state PathState) bool {
	if check.hadSession = check.hadSession || state >= Established; state == Dialing && check.dialStart == 0 {
		check.dialStart = now
	}
	return state == Lossy || check.failedRoundCount > 0 || state == Dialing && !check.hadSession && now.Sub(check.dialStart) >= handshakeTimeout
}

// IsCheckingSize reports whether CheckDatagramSize has sent a padded probe, and NoteLargeDatagram has not followed.
func (selector *Selector) IsCheckingSize() bool { return selector.size.roundEnd != 0 }

// NoteLargeDatagram records that a server's datagram of at least ProbeBytes has arrived.
func (selector *Selector) NoteLargeDatagram() { selector.size = sizeCheck{hasPassed: true} }

// CheckDatagramSize calls sendProbe with the length of each due probe, where 0 means no padding. Update acts on the result.
func (selector *Selector) CheckDatagramSize(now clock.Instant, state PathState, sendProbe func(length int)) {
	check := &selector.size
	if selector.isStream || check.hasPassed || check.failedRoundCount >= minFailedRoundCount || !check.isSuspect(now, state) || now < check.roundEnd {
		return
	}
	isFirstRound := check.roundDuration == 0
	if !isFirstRound && check.replyCount >= controlProbeCount {
		check.failedRoundCount, check.roundDuration = check.failedRoundCount+1, 0
	}
	check.roundDuration = min(max(2*check.roundDuration, replyTimeout), maxTestInterval)
	check.roundEnd, check.replyCount = now.Add(check.roundDuration), 0
	if sendProbe(ProbeBytes); !isFirstRound {
		for range controlProbeCount {
			sendProbe(0)
		}
	}
}
