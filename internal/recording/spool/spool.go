// Package spool is the speaker's half of the recording. It performs no I/O.
//
// A chunk is unsaved from AddChunk until two servers of one region have acknowledged it within
// protocol.AcknowledgmentLifetime. Meanwhile it is written to the speaker's disk, and resent to servers
// that report it missing. Chunks of the last liveWindow come first; older ones are the backlog, of which
// only the oldest files are in memory.
//
// The caller's duties:
//
//  1. Call AddChunk for every chunk, with or without a session.
//  2. Keep a session to every server of the region, and carry messages both ways.
//  3. Call HandleTimeout at GetNextDeadline.
package spool

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/protocol"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
)

const (
	// requiredCopyCount is the number of servers whose acknowledgments make a chunk saved.
	requiredCopyCount = 2
	// pollInterval adds 25 ms on average to the time until a chunk is saved.
	pollInterval  = 50 * time.Millisecond
	narrowDivisor = 4
	// idlePollInterval keeps the servers' health current while every chunk is saved.
	idlePollInterval = 200 * time.Millisecond
	// savedReportInterval is the time between polls that tell the servers which chunks are saved, and repeat the closing records.
	savedReportInterval = time.Second
	// serverTimeout is the silence after which a server no longer counts as a holder of any chunk.
	serverTimeout = 500 * time.Millisecond
	// liveWindow is the age up to which a chunk has priority over the backlog.
	liveWindow = 2 * time.Second
	// maxWindowChunkCount bounds the live chunks and the backlog chunks that one poll covers.
	maxWindowChunkCount = 2048
)

// Config connects a Spool to its speaker. Servers are named by an index below ServerCount.
type Config struct {
	Meeting     string
	Speaker     media.SpeakerID
	ServerCount int
	// Send delivers message to the server's Store.HandleSpeakerMessage, or drops it if there is no
	// session. It must not retain message.
	Send func(now clock.Instant, server int, message []byte)
	// IsLiveWaiting reports whether live media is waiting for the uplink, in which case resends yield. It may be nil.
	IsLiveWaiting func() bool
	// IsUplinkNarrow reports whether the uplink has little room beside audio. Polls and yielding resends then take
	// 1/narrowDivisor of their rates. It may be nil.
	IsUplinkNarrow func() bool
	// GetInput describes the program's source. If it is nil, the spool keeps no recording.ClosingRecord.
	GetInput func(now clock.Instant) Input
	// GetPreviousEpoch, beside GetInput, returns the last epoch of the previous start on this disk, or 0. isKnown is false while that is being read.
	GetPreviousEpoch func() (epoch media.Epoch, isKnown bool)
	// HasEarlierLoss is true if an earlier start had chunks that reached no disk.
	HasEarlierLoss bool
	// NoteAcknowledgment reports that a server holds the chunks durably. It may be nil.
	NoteAcknowledgment func(now clock.Instant, server int, stream media.StreamID, firstCounter, endCounter uint32)
	// NoteChunksSaved reports chunks that two servers have acknowledged. It may be nil.
	NoteChunksSaved func(now clock.Instant, stream media.StreamID, firstCounter, endCounter uint32)
}

// Status is what a speaker's page shows about the recording.
type Status struct {
	// SavedUpTo is the capture time before which every added chunk is saved. It is 0 while chunks of an
	// earlier start are unsaved, and after a chunk was discarded or a file was found damaged.
	SavedUpTo clock.Instant
	// Lag is the time since the oldest unsaved chunk was captured, or 0 if all are saved.
	Lag time.Duration
	// UnsavedBytes is the size of the chunks that wait for acknowledgments.
	UnsavedBytes int64
	// MaxUnwrittenBytes is an upper bound on the part of UnsavedBytes that is only in memory.
	MaxUnwrittenBytes int64
	// HasUnwrittenOnAirMedia is true if some of that part can have been on air.
	HasUnwrittenOnAirMedia bool
	// SavedChunkCount, ResentChunkCount and DiscardedChunkCount count since the start.
	SavedChunkCount, ResentChunkCount, DiscardedChunkCount, MalformedMessageCount uint64
	// HasOverflowed is true once chunks were discarded at the limit of the spool's memory or files.
	HasOverflowed bool
	// DamagedFileCount is the number of the spool's files that were damaged, torn or unreadable. How many
	// chunks they lost is unknown.
	DamagedFileCount int
	// IsAirStatePending is true until two servers have stored each recording.ClosingRecord in its current state.
	IsAirStatePending bool
	// HasAbandonedSource is true if another program of this speaker has stopped on air, and its spool has not reached the servers.
	HasAbandonedSource bool
	// Servers has the health of each server of the region that takes the chunks.
	Servers []recording.Health
	// DiskError is the last failure of the speaker's own disk, or empty.
	DiskError string
}

// CanLoseOnAirMedia reports whether media that can have been on air is discarded, or only in memory because of a failed write.
// A later start must then get Config.HasEarlierLoss.
func (status *Status) CanLoseOnAirMedia() bool {
	return status.DiscardedChunkCount > 0 || status.DiskError != "" && status.HasUnwrittenOnAirMedia
}

// CanSave reports whether enough servers are healthy for the unsaved chunks to become saved.
func (status *Status) CanSave() bool {
	healthyCount := 0
	for _, health := range status.Servers {
		if health == recording.Healthy {
			healthyCount++
		}
	}
	return healthyCount >= requiredCopyCount
}

type chunkID struct {
	stream  media.StreamID
	counter uint32
}

// entry is an unsaved chunk in memory.
type entry struct {
	chunk media.Chunk
	file  *file
	// addTime and captureTime are 0 for a chunk that was read from the disk.
	addTime, captureTime, lastSendTime clock.Instant
	// acknowledgmentTimes has, per server, the send time of the latest poll that found the chunk durable.
	acknowledgmentTimes []clock.Instant
	// missingServers has each server that reported the chunk missing since it was last sent there.
	missingServers     deployment.ServerSet
	isWritten, isSaved bool
	// isDeferred is true if the only server that takes chunks has this one, so that the backlog goes on with later ones.
	isDeferred bool
}

type serverState struct {
	health    recording.Health
	replyTime clock.Instant
	// abandonedSourceTime is since when every reply has had an AbandonedEpoch of another disk, or 0.
	abandonedSourceTime clock.Instant
}

// Spool tracks a speaker's chunks until they are saved.
type Spool struct {
	config       Config
	files        fileQueue
	pacer        resendPacer
	closings     closingLog
	closingFiles closingFiles
	servers      []serverState
	// live and backlog are the entries that the latest polls covered, oldest first.
	live, backlog                             []*entry
	nextPollTime, resendTime, savedReportTime clock.Instant
	status                                    Status
	buffer                                    []byte
	// writableServers is getWritableServers at the latest poll. needsRecheck is true if it has changed since chunks were deferred.
	writableServers deployment.ServerSet
	needsRecheck    bool
	fallbackServers deployment.ServerSet
	// savedInFallback has those of files.saved that the fallback region has acknowledged.
	savedInFallback ranges.Set
}

// New returns a spool, and starts loading the unsaved chunks of earlier starts from env.Disk. Without a
// disk it keeps unsaved chunks in memory only.
func New(now clock.Instant, env node.Environment, config Config) *Spool {
	spool := &Spool{config: config, servers: make([]serverState, config.ServerCount), nextPollTime: now, resendTime: clock.Never}
	owner := fmt.Sprintf("%016x-%04x-", uint64(segment.GetMeetingID(config.Meeting)), uint16(config.Speaker))
	spool.closingFiles = closingFiles{env: env, speaker: config.Speaker, namePrefix: ClosingFileNamePrefix + owner}
	spool.files.startListing(env, "spool-"+owner, spool.closingFiles.loadFile)
	return spool
}

// GrowServers raises Config.ServerCount to serverCount.
func (spool *Spool) GrowServers(serverCount int) {
	spool.servers = append(spool.servers, make([]serverState, max(serverCount-len(spool.servers), 0))...)
}

// SetFallbackServers names the servers that belong to the speaker's fallback region.
func (spool *Spool) SetFallbackServers(servers deployment.ServerSet) { spool.fallbackServers = servers }

func (spool *Spool) countOwnServers() int {
	return len(spool.servers) - spool.fallbackServers.CountServers()
}

// getRegionServers returns a set that has the servers of the region of server and no other. Both copies of a chunk must be in one
// region, because each region repairs and seals its recording alone.
func (spool *Spool) getRegionServers(server int) deployment.ServerSet {
	if spool.fallbackServers.Contains(uint8(server)) {
		return spool.fallbackServers
	}
	return ^spool.fallbackServers
}

// AddChunk tracks a chunk that the caller sends live. The spool retains chunk.Body.
func (spool *Spool) AddChunk(now clock.Instant, chunk media.Chunk, captureTime clock.Instant) {
	if !segment.IsStorable(chunk) {
		spool.files.discardedCount++
		return
	}
	spool.files.addChunk(now, chunk, captureTime)
	if spool.config.GetInput != nil {
		spool.recordChunk(now, chunk)
	}
	spool.nextPollTime = min(spool.nextPollTime, now.Add(spool.getPollInterval()))
}

func (spool *Spool) getRateDivisor() int {
	if spool.config.IsUplinkNarrow != nil && spool.config.IsUplinkNarrow() {
		return narrowDivisor
	}
	return 1
}

func (spool *Spool) getPollInterval() time.Duration {
	return pollInterval * time.Duration(spool.getRateDivisor())
}

// NoteUnsentBytes reports that added chunks of byteCount are above the live rate limit, so that only resends carry them.
func (spool *Spool) NoteUnsentBytes(byteCount int) { spool.pacer.unsentBytes += byteCount }

// HandleMessage processes a reply of a server's Store. It does not retain message.
func (spool *Spool) HandleMessage(now clock.Instant, server int, message []byte) {
	parsed, _ := protocol.ParseMessage(message)
	reply, isValid := parsed.(protocol.Acknowledgment)
	if !isValid || reply.SendTime <= 0 || reply.SendTime > now || uint(server) >= uint(len(spool.servers)) ||
		max(reply.Durable.GetCounterCount(), reply.Missing.GetCounterCount()) > maxWindowChunkCount {
		spool.status.MalformedMessageCount++
		return
	}
	if now.Sub(reply.SendTime) > protocol.AcknowledgmentLifetime {
		return
	}
	state := serverState{health: reply.Health, replyTime: now}
	if epoch := reply.AbandonedEpoch; epoch != 0 && spool.closings.isLoaded && spool.closings.findRecord(epoch) == nil {
		state.abandonedSourceTime = cmp.Or(spool.servers[server].abandonedSourceTime, now)
	}
	spool.servers[server] = state
	if isFallback := spool.fallbackServers.Contains(uint8(server)); isFallback != spool.pacer.isFallback && reply.SendTime > spool.pacer.latestSendTime {
		spool.pacer = resendPacer{isFallback: isFallback} // The longer route is no queue.
	}
	spool.pacer.addReply(now, reply.SendTime)
	spool.markRecordsDurable(server, reply.DurableRecords)
	if reply.Health == recording.Deleted {
		spool.discardIfDeleted(now)
		return
	}
	spool.markMissing(now, server, reply)
	spool.markDurable(now, server, reply)
}

// discardIfDeleted discards the unsaved chunks once no reachable server records the meeting. One server's word
// is not enough: it may have been down while the meeting was held again.
func (spool *Spool) discardIfDeleted(now clock.Instant) {
	deletedCount := 0
	for server, state := range spool.servers {
		switch {
		case !spool.isReachable(now, server):
		case state.health == recording.Deleted:
			deletedCount++
		default:
			return
		}
	}
	if deletedCount >= min(requiredCopyCount, spool.countOwnServers()) {
		spool.files.discardAll()
	}
}

func (spool *Spool) markDurable(now clock.Instant, server int, reply protocol.Acknowledgment) {
	var saved ranges.Set
	for stream, counter := range reply.Durable.IterateCounters() {
		unsaved := spool.files.entries[chunkID{stream, counter}]
		if unsaved == nil {
			continue
		}
		unsaved.setAcknowledgmentTime(server, max(unsaved.getAcknowledgmentTime(server), reply.SendTime))
		unsaved.missingServers.Remove(uint8(server))
		unsaved.isDeferred = unsaved.isDeferred || spool.writableServers == deployment.NewServerSet(uint8(server))
		copyCount := 0
		for index := range spool.servers {
			if unsaved.isAcknowledged(now, index) && spool.getRegionServers(server).Contains(uint8(index)) {
				copyCount++
			}
		}
		if copyCount >= requiredCopyCount {
			spool.files.markSaved(unsaved)
			saved.AddCounter(stream, counter)
		}
	}
	if spool.fallbackServers.Contains(uint8(server)) {
		spool.savedInFallback.AddSet(saved)
	}
	spool.status.SavedChunkCount += saved.GetCounterCount()
	if note := spool.config.NoteAcknowledgment; note != nil {
		for _, part := range reply.Durable {
			note(now, server, part.Stream, part.First, part.End)
		}
	}
	if note := spool.config.NoteChunksSaved; note != nil {
		for _, part := range saved {
			note(now, part.Stream, part.First, part.End)
		}
	}
}

func (unsaved *entry) getAcknowledgmentTime(server int) clock.Instant {
	if server >= len(unsaved.acknowledgmentTimes) {
		return 0
	}
	return unsaved.acknowledgmentTimes[server]
}

func (unsaved *entry) setAcknowledgmentTime(server int, sendTime clock.Instant) {
	unsaved.acknowledgmentTimes = append(unsaved.acknowledgmentTimes, make([]clock.Instant, max(server+1-len(unsaved.acknowledgmentTimes), 0))...)
	unsaved.acknowledgmentTimes[server] = sendTime
}

func (unsaved *entry) isAcknowledged(now clock.Instant, server int) bool {
	sendTime := unsaved.getAcknowledgmentTime(server)
	return sendTime != 0 && now.Sub(sendTime) <= protocol.AcknowledgmentLifetime
}

func (spool *Spool) isReachable(now clock.Instant, server int) bool {
	replyTime := spool.servers[server].replyTime
	return replyTime != 0 && now.Sub(replyTime) <= serverTimeout
}

// HandleTimeout processes every timer whose deadline is at or before now.
func (spool *Spool) HandleTimeout(now clock.Instant) {
	if now >= spool.getPollTime() {
		spool.recheckDeferredChunks(now)
		spool.files.maintainFiles(now)
		if spool.config.GetInput != nil {
			spool.maintainRecords(now)
		}
		spool.pollServers(now)
	}
	if now >= spool.resendTime {
		spool.resendChunks(now)
	}
}

// recheckDeferredChunks returns the deferred chunks to the backlog once a second server takes chunks. If the only server was
// unreachable or is another, it may lack them, and they follow the rest of the backlog.
func (spool *Spool) recheckDeferredChunks(now clock.Instant) {
	writable := spool.getWritableServers(now)
	spool.needsRecheck = spool.needsRecheck || writable != spool.writableServers && spool.writableServers.CountServers() == 1
	spool.writableServers = writable
	if spool.needsRecheck && (writable.CountServers() >= requiredCopyCount || writable != 0 && !spool.files.hasBacklog(now)) {
		spool.needsRecheck = false
		spool.files.resumeDeferredChunks()
	}
}

func (spool *Spool) pollServers(now clock.Instant) {
	spool.live, spool.backlog = spool.files.selectWindows(now, spool.live[:0], spool.backlog[:0])
	spool.sendPoll(now, spool.live)
	if len(spool.backlog) > 0 {
		spool.sendPoll(now, spool.backlog)
	}
	spool.nextPollTime = now.Add(spool.getPollInterval())
	if spool.files.getUnsavedBytes() == 0 {
		spool.nextPollTime = now.Add(idlePollInterval)
	}
}

func (spool *Spool) sendPoll(now clock.Instant, window []*entry) {
	poll := protocol.Poll{SendTime: now}
	if spool.closings.isLoaded && (now >= spool.savedReportTime || spool.closings.hasUnsavedRecord()) {
		poll.Closings = spool.closings.selectPolledRecords()
	}
	for _, unsaved := range window {
		poll.Chunks.AddCounter(unsaved.chunk.Stream, unsaved.chunk.Counter)
	}
	fallbackPoll := poll
	if now >= spool.savedReportTime { // A server reports each chunk of Saved that it lacks as missing, and fetches only from its own region.
		poll.Saved, fallbackPoll.Saved = spool.files.saved.GetDifference(spool.savedInFallback), spool.savedInFallback
		spool.savedReportTime = now.Add(savedReportInterval)
	}
	spool.sendToServers(now, poll, ^spool.fallbackServers)
	if spool.fallbackServers != 0 {
		spool.sendToServers(now, fallbackPoll, spool.fallbackServers)
	}
}

func (spool *Spool) sendToServers(now clock.Instant, poll protocol.Poll, servers deployment.ServerSet) {
	for _, part := range protocol.SplitPoll(poll) {
		spool.buffer = part.AppendEncoding(spool.buffer[:0])
		for server := range spool.servers {
			if servers.Contains(uint8(server)) {
				spool.config.Send(now, server, spool.buffer)
			}
		}
	}
}

// GetNextDeadline returns the earliest timer deadline.
func (spool *Spool) GetNextDeadline() clock.Instant {
	return min(spool.getPollTime(), spool.resendTime)
}

// getPollTime returns the time of the next poll. A chunk is resent only after a poll has named it.
func (spool *Spool) getPollTime() clock.Instant {
	return max(spool.nextPollTime, spool.GetEarliestSendTime())
}

// HasEarlierChunks reports whether chunks of an earlier start, or from before startTime, can be unsaved.
func (spool *Spool) HasEarlierChunks(now, startTime clock.Instant) bool {
	oldestTime, isOfEarlierStart := spool.files.getOldestCaptureTime(now)
	return isOfEarlierStart || oldestTime < startTime
}

// GetStatus returns the state of the speaker's recording.
func (spool *Spool) GetStatus(now clock.Instant) Status {
	status := spool.status
	status.UnsavedBytes, status.MaxUnwrittenBytes = spool.files.getUnsavedBytes(), spool.files.getMaxUnwrittenBytes()
	status.HasUnwrittenOnAirMedia = slices.ContainsFunc(spool.files.files, (*file).hasUnwrittenOnAirEntries)
	status.DiscardedChunkCount, status.DiskError = spool.files.discardedCount, spool.files.diskError
	status.DamagedFileCount, status.HasOverflowed = spool.files.damagedCount, spool.files.hasOverflowed
	status.IsAirStatePending = spool.isAirStatePending(now)
	status.HasAbandonedSource = spool.hasAbandonedSource(now)
	oldestTime, isOfEarlierStart := spool.files.getOldestCaptureTime(now)
	status.Lag = now.Sub(oldestTime)
	if !isOfEarlierStart && status.DiscardedChunkCount == 0 && status.DamagedFileCount == 0 {
		status.SavedUpTo = oldestTime
	}
	isOnFallback := spool.getWritableServers(now)&spool.fallbackServers != 0
	for server, state := range spool.servers {
		if !spool.isReachable(now, server) {
			state = serverState{}
		}
		if spool.fallbackServers.Contains(uint8(server)) == isOnFallback {
			status.Servers = append(status.Servers, state.health)
		}
	}
	return status
}
