package spool

import (
	"math/bits"
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/protocol"
)

const (
	// reorderTolerance is how far a poll may overtake a chunk, which can wait in the live pacer and
	// reach a server through a sibling.
	reorderTolerance = 120 * time.Millisecond
	// resendInterval is the time between bursts of resends.
	resendInterval = 10 * time.Millisecond

	// The resend rates are in bytes per second.
	minResendRate     = 8_000
	initialResendRate = 64_000
	maxResendRate     = 2_000_000
	// rateInterval is the time between rate changes. It spans four polls, so that the least delay in
	// it is that of a standing queue and not that of a key frame.
	rateInterval = 200 * time.Millisecond
	// Resends pause while the latest delay exceeds maxQueueDelay. Their rate halves when a whole interval's
	// delay exceeds maxStandingDelay, which drains the queue and so keeps the minimum round trip true.
	maxQueueDelay    = 15 * time.Millisecond
	maxStandingDelay = 5 * time.Millisecond
)

// resendPacer is a token bucket whose rate follows the queueing delay that polls measure.
type resendPacer struct {
	rate, tokenBytes       float64
	refillTime, changeTime clock.Instant
	minDelay, latestDelay  time.Duration
	hasSample, wasLimited  bool
}

func (pacer *resendPacer) addDelaySample(delay time.Duration) {
	pacer.latestDelay = delay
	if !pacer.hasSample || delay < pacer.minDelay {
		pacer.minDelay, pacer.hasSample = delay, true
	}
}

func (pacer *resendPacer) refillTokens(now clock.Instant) {
	if now.Sub(pacer.changeTime) >= rateInterval {
		switch {
		case pacer.rate == 0 || now.Sub(pacer.changeTime) > 5*rateInterval:
			pacer.rate = initialResendRate
		case !pacer.hasSample || pacer.minDelay > maxStandingDelay:
			pacer.rate = max(pacer.rate/2, minResendRate)
		case pacer.wasLimited && pacer.latestDelay <= maxQueueDelay:
			pacer.rate = min(pacer.rate*1.125, maxResendRate)
		}
		pacer.changeTime, pacer.hasSample, pacer.wasLimited = now, false, false
	}
	rate := pacer.rate
	if pacer.latestDelay > maxQueueDelay {
		rate = minResendRate // Yields at once, also to a key frame, without waiting for the next rate change.
	}
	pacer.tokenBytes = min(pacer.tokenBytes+rate*now.Sub(pacer.refillTime).Seconds(), rate*2*resendInterval.Seconds())
	pacer.refillTime = now
}

// consumeTokens reports whether a message may be sent now. The bucket may go into debt by one message.
func (pacer *resendPacer) consumeTokens(messageBytes int) bool {
	if pacer.tokenBytes <= 0 {
		pacer.wasLimited = true
		return false
	}
	pacer.tokenBytes -= float64(messageBytes)
	return true
}

func (spool *Spool) markMissing(now clock.Instant, server int, reply protocol.Acknowledgment) {
	for stream, counter := range reply.Missing.IterateCounters() {
		unsaved := spool.files.entries[chunkID{stream, counter}]
		if unsaved == nil || reply.SendTime < unsaved.acknowledgmentTimes[server] {
			continue
		}
		unsaved.acknowledgmentTimes[server] = 0
		if reply.SendTime.Sub(unsaved.lastSendTime) >= reorderTolerance {
			unsaved.missingServers |= 1 << server
			spool.resendTime = min(spool.resendTime, now.Add(resendInterval))
		}
	}
}

// getWritableServers returns a bit for each server that should get resends. Servers with a slow disk
// are included only if too few others are healthy.
func (spool *Spool) getWritableServers(now clock.Instant) uint8 {
	var byHealth [recording.HealthCount]uint8
	for server, state := range spool.servers {
		if spool.isReachable(now, server) {
			byHealth[state.health] |= 1 << server
		}
	}
	if healthy := byHealth[recording.Healthy]; bits.OnesCount8(healthy) >= requiredCopyCount {
		return healthy
	}
	return byHealth[recording.Healthy] | byHealth[recording.DiskSlow]
}

// resendChunks sends each missing chunk to as many servers as it needs for requiredCopyCount copies.
func (spool *Spool) resendChunks(now clock.Instant) {
	spool.resendTime = clock.Never
	spool.pacer.refillTokens(now)
	writable := spool.getWritableServers(now)
	for _, window := range [][]*entry{spool.live, spool.backlog} {
		for _, unsaved := range window {
			for !unsaved.isSaved && writable&unsaved.missingServers != 0 && bits.OnesCount8(writable&^unsaved.missingServers) < requiredCopyCount {
				if !spool.pacer.consumeTokens(len(unsaved.chunk.Body)) {
					spool.resendTime = now.Add(resendInterval)
					return
				}
				server := bits.TrailingZeros8(writable & unsaved.missingServers)
				unsaved.missingServers &^= 1 << server
				unsaved.lastSendTime = now
				spool.status.ResentChunkCount++
				spool.buffer = protocol.Resend{Chunk: unsaved.chunk}.AppendEncoding(spool.buffer[:0])
				spool.config.Send(now, server, spool.buffer)
			}
		}
	}
}
