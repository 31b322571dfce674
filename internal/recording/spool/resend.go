package spool

import (
	"iter"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/protocol"
)

const (
	// reorderTolerance is how far a poll may overtake a chunk, which can wait in the live pacer and
	// reach a server through a sibling.
	reorderTolerance = 120 * time.Millisecond
	// resendInterval is the time between bursts of resends.
	resendInterval = 10 * time.Millisecond
)

func (spool *Spool) markMissing(now clock.Instant, server int, reply protocol.Acknowledgment) {
	for stream, counter := range reply.Missing.IterateCounters() {
		unsaved := spool.files.entries[chunkID{stream, counter}]
		if unsaved == nil || reply.SendTime < unsaved.getAcknowledgmentTime(server) {
			continue
		}
		unsaved.setAcknowledgmentTime(server, 0)
		if reply.SendTime.Sub(unsaved.lastSendTime) >= reorderTolerance {
			unsaved.missingServers.Add(uint8(server))
			spool.resendTime = min(spool.resendTime, now.Add(resendInterval))
		}
	}
}

// getWritableServers returns the servers that should get resends. They are of the fallback region if that can store more copies.
func (spool *Spool) getWritableServers(now clock.Instant) deployment.ServerSet {
	own, fallback := spool.selectWritableServers(now, ^spool.fallbackServers), spool.selectWritableServers(now, spool.fallbackServers)
	if own.CountServers() < min(fallback.CountServers(), requiredCopyCount) {
		return fallback
	}
	return own
}

// selectWritableServers returns those of candidates that take chunks. Servers with a slow disk
// are included only if too few others are healthy.
func (spool *Spool) selectWritableServers(now clock.Instant, candidates deployment.ServerSet) deployment.ServerSet {
	var byHealth [recording.HealthCount]deployment.ServerSet
	for server, state := range spool.servers {
		if spool.isReachable(now, server) && candidates.Contains(uint8(server)) {
			byHealth[state.health].Add(uint8(server))
		}
	}
	if healthy := byHealth[recording.Healthy]; healthy.CountServers() >= requiredCopyCount {
		return healthy
	}
	return byHealth[recording.Healthy] | byHealth[recording.DiskSlow]
}

// resendChunks sends each missing chunk to as many servers as it needs for requiredCopyCount copies. It takes the live chunks
// from the newest, which can still be saved within liveWindow, and then the backlog from the oldest.
func (spool *Spool) resendChunks(now clock.Instant) {
	spool.resendTime = clock.Never
	spool.pacer.refillTokens(now, spool.config.IsLiveWaiting != nil && spool.config.IsLiveWaiting(), minResendRate/float64(spool.getRateDivisor()))
	writable := spool.getWritableServers(now)
	for _, window := range [...]iter.Seq2[int, *entry]{slices.Backward(spool.live), slices.All(spool.backlog)} {
		for _, unsaved := range window {
			for !unsaved.isSaved && writable&unsaved.missingServers != 0 &&
				(writable&^unsaved.missingServers).CountServers() < requiredCopyCount {
				if !spool.pacer.consumeTokens(len(unsaved.chunk.Body)) {
					spool.resendTime = now.Add(resendInterval)
					return
				}
				server := int((writable & unsaved.missingServers).GetFirst())
				unsaved.missingServers.Remove(uint8(server))
				unsaved.lastSendTime = now
				spool.status.ResentChunkCount++
				spool.buffer = protocol.Resend{Chunk: unsaved.chunk}.AppendEncoding(spool.buffer[:0])
				spool.config.Send(now, server, spool.buffer)
			}
		}
	}
}
