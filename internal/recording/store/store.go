// Package store is a server's half of the recording. It performs no I/O.
//
// A chunk is pending from AddChunk until the fsync of its group, and durable from then on. Only durable
// chunks are acknowledged to speakers or listed to siblings. Every server fetches whatever a sibling
// holds and it lacks, so in the end each holds all chunks of its region.
//
// A store starts by recovering: it reads its segments' indexes while it already takes new chunks. It is
// stale until it has then reconciled with every sibling, because an old disk cannot know that it is old.
// A store that replaces another in one process can take a Handover instead.
//
// Stored data is checked in the background (scrub.go). A chunk that is found damaged or absent is forgotten, so
// reconciliation fetches it again, and stays in the meeting's ledger until then (ledger.go). The ledger also holds
// the meeting's seal, which tells an export what all regions have saved (seal.go).
//
// The caller's duties:
//
//  1. Call AddChunk for every chunk of a speaker of this region, and NoteLiveChunk for every live chunk.
//  2. Carry the messages of speakers and siblings both ways, over authenticated sessions.
//  3. Call HandleTimeout at GetNextDeadline, and NotePhase often once the control state is caught up.
//  4. Optionally carry out the tasks of SelectRefillTask, which is much faster than repair by datagrams.
package store

import (
	"cmp"
	"slices"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/protocol"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
)

// Config connects a Store to its server. Siblings are named by their index in the region.
type Config struct {
	Deployment *deployment.Deployment
	ID         deployment.ServerID
	// Meeting is the meeting to which speakers' chunks belong.
	Meeting string
	// SendToSibling delivers message to the sibling's Store.HandleSiblingMessage, or drops it if there
	// is no session. It must not retain message.
	SendToSibling func(now clock.Instant, sibling int, message []byte)
	// SendToOtherRegions likewise delivers message to Store.HandleRegionMessage of one server in each other region. It may be nil.
	SendToOtherRegions func(now clock.Instant, message []byte)
	// IsLostInRestore reports whether a restore can have replaced a recording of a meeting that its backup did not know. It may be nil.
	IsLostInRestore func(id segment.MeetingID) bool
	// HasNewDirectory is true if the driver has written the directory's first identity for this start. A directory without one is new too.
	HasNewDirectory bool
}

// Status is what the producer's console and the metrics show about one server's recording.
type Status struct {
	Health recording.Health
	// IsStale is true from the start until the server has reconciled with all its siblings.
	IsStale bool
	// StoredBytes is the size of the current meeting's segments.
	StoredBytes int64
	// PendingBytes is the size of the chunks that wait for the disk.
	PendingBytes int64
	// The counts are since the start. A dropped chunk was not acknowledged, and is sent again.
	StoredChunkCount, RepairedChunkCount, DroppedChunkCount, MalformedMessageCount uint64
	// DamagedFileCount counts the files that were found damaged or absent since the start.
	DamagedFileCount uint64
	// UnreadableFileCount is the number of segments that cannot be read now.
	UnreadableFileCount int
	// MissingChunkCount is the number of acknowledged chunks, of all meetings, that this server has lost or has
	// lacked for more than overdueInterval.
	MissingChunkCount uint64
	// DiskError is the error that made Health DiskFailing.
	DiskError string
}

// meetingLog is what a server holds of one meeting.
type meetingLog struct {
	id segment.MeetingID
	// accepted is durable, plus the pending chunks, plus the deleted ones.
	durable, accepted ranges.Set
	segments          []*segmentFile
	// open takes new chunks. It is nil or one of segments.
	open         *segmentFile
	nextSequence uint32
	// firstNewSequence is that of the first segment of this start.
	firstNewSequence uint32
	ledger           ledgerState
	seal             sealState
	restore          restoreState
	tombstone        segment.Tombstone
	// durablyDeleted has the chunks of the tombstone on the disk.
	durablyDeleted ranges.Set
	// storedLedger and storedTombstone describe the files after the last read or write that has completed.
	storedLedger, storedTombstone storedMetadata
	// isTombstoneDirty is true until the tombstone is submitted to the disk.
	isTombstoneDirty bool
	// hasForeignSegments is true if the directory has segments that appeared after the start, and are not in segments.
	hasForeignSegments bool
	// hasMetadata is true if the directory had a ledger or a tombstone at the start.
	hasMetadata bool
}

func (log *meetingLog) isDeleted() bool { return log.tombstone.Scope == segment.WholeMeeting }

// Store records the chunks of a region's speakers on one server.
type Store struct {
	env    node.Environment
	config Config
	// meetings is sorted by ID and includes current.
	meetings []*meetingLog
	current  *meetingLog
	writer   writerState
	scrub    scrubState
	siblings []*siblingState
	// cached has the closed segments whose chunks are in memory for siblings' requests, newest first.
	cached [2]*segmentFile
	// identity is what the identity files should hold.
	identity            []byte
	isIdentityUnwritten [len(segment.IdentityFileNames)]bool
	// phase is that of the current meeting, if isPhaseKnown.
	phase        control.Phase
	isPhaseKnown bool
	// deletions wait for the removal of their chunks.
	deletions []pendingDeletion
	recorder  *history.Recorder
	// repeatedSealIndex is that of the meeting whose seal sendSeals has repeated last.
	repeatedSealIndex int
	// handover waits for the end of the recovery.
	handover *Handover
	// refusesSpeakers is set by RefuseSpeakers.
	refusesSpeakers bool
	// isListed is true once the file names are known, and isRecovered once their chunks are.
	isListed, isRecovered, isReading bool
	// reconcileAfter is the earliest start of a reconciliation that ends the stale state.
	reconcileAfter, listRetryTime, lastChunkTime clock.Instant
	// importTime is when a refill last delivered a segment.
	importTime, ledgerTime, overdueTime clock.Instant
	status                              Status
	buffer                              []byte
}

// New returns a store, and starts recovering its index from env.Disk.
func New(now clock.Instant, env node.Environment, config Config) *Store {
	store := &Store{
		env: env, config: config, ledgerTime: clock.Never,
		writer: writerState{flushTime: clock.Never}, scrub: scrubState{deadline: clock.Never},
	}
	store.current = store.getMeeting(segment.GetMeetingID(config.Meeting))
	store.recorder = history.NewRecorder(config.ID.Region, media.NewEpoch(uint32(env.GetWallTime().Unix()), env.Random.Uint32()))
	for index := range config.Deployment.Regions[config.ID.Region].IterateServers() {
		if index != int(config.ID.Index) {
			store.siblings = append(store.siblings, &siblingState{
				index: index, isNewestFirst: len(store.siblings)%2 == 0, requestID: env.Random.Uint32(), deadline: clock.Never,
			})
		}
	}
	store.markStale(now)
	store.listFiles()
	return store
}

// findMeeting returns the index of the first meeting whose ID is at least id.
func (store *Store) findMeeting(id segment.MeetingID) (index int, isFound bool) {
	return slices.BinarySearchFunc(store.meetings, id, func(log *meetingLog, id segment.MeetingID) int { return cmp.Compare(log.id, id) })
}

// getMeeting returns the log of a meeting, and creates it if necessary.
func (store *Store) getMeeting(id segment.MeetingID) *meetingLog {
	index, isFound := store.findMeeting(id)
	if !isFound {
		store.meetings = slices.Insert(store.meetings, index, &meetingLog{id: id})
	}
	return store.meetings[index]
}

// peekMeeting returns the log of a meeting, or an empty one that the store does not keep.
func (store *Store) peekMeeting(id segment.MeetingID) *meetingLog {
	if index, isFound := store.findMeeting(id); isFound {
		return store.meetings[index]
	}
	return &meetingLog{id: id}
}

// getLackedChunks returns those of chunks that are neither durable nor deleted.
func (log *meetingLog) getLackedChunks(chunks ranges.Set) ranges.Set {
	return chunks.GetDifference(log.durable).GetDifference(log.tombstone.Chunks)
}

// AddChunk records a chunk of a speaker of this region, from the speaker or from a sibling.
// Duplicates are ignored. It does not retain chunk.Body.
func (store *Store) AddChunk(now clock.Instant, chunk media.Chunk) {
	if history.IsHistoryStream(chunk.Stream) || chunk.Stream.Kind >= media.RecordedKindCount || !segment.IsStorable(chunk) {
		store.status.MalformedMessageCount++
		return
	}
	if !store.refusesSpeakers {
		store.lastChunkTime = now
		store.appendChunk(now, store.current, chunk)
	}
}

// HandleSpeakerMessage processes a message of the authenticated speaker's Spool. It returns the
// reply for the same session, or nil. The reply is valid until the next call of the store.
func (store *Store) HandleSpeakerMessage(now clock.Instant, speaker media.SpeakerID, message []byte) []byte {
	if store.refusesSpeakers {
		return nil
	}
	parsed, _ := protocol.ParseMessage(message)
	switch request := parsed.(type) {
	case protocol.Poll:
		isForeign := func(part ranges.Range) bool { return part.Stream.Speaker != speaker }
		isForeignRecord := func(record recording.ClosingRecord) bool { return record.Speaker != speaker }
		if !slices.ContainsFunc(slices.Concat(request.Chunks, request.Saved), isForeign) && !slices.ContainsFunc(request.Closings, isForeignRecord) {
			return store.answerPoll(now, speaker, request)
		}
	case protocol.Resend:
		if _, _, err := media.ParseBody(request.Chunk.Body); err == nil && request.Chunk.Stream.Speaker == speaker {
			store.AddChunk(now, request.Chunk)
			return nil
		}
	}
	store.status.MalformedMessageCount++
	return nil
}

func (store *Store) answerPoll(now clock.Instant, speaker media.SpeakerID, poll protocol.Poll) []byte {
	store.current.expectChunks(poll.Saved)
	store.current.sealSavedChunks(poll)
	var durableRecords []protocol.RecordVersion
	for _, record := range poll.Closings {
		if store.current.isDeleted() || store.recorder.NoteClosingRecord(now, record, store.current.durable, store.current.tombstone.Chunks) {
			durableRecords = append(durableRecords, protocol.RecordVersion{Epoch: record.Epoch, Version: record.Version, Flags: record.Flags})
		}
	}
	store.buffer = protocol.Acknowledgment{
		SendTime: poll.SendTime,
		Health:   store.getHealth(now),
		// A deleted chunk is acknowledged, so that the speaker does not keep it. A power loss can undo a deletion that is only in memory.
		Durable: poll.Chunks.GetIntersection(store.current.durable).GetUnion(poll.Chunks.GetIntersection(store.current.durablyDeleted)),
		Missing: poll.Chunks.GetDifference(store.current.accepted),

		DurableRecords: durableRecords,
		AbandonedEpoch: store.current.ledger.extent.extent.FindAbandonedEpoch(speaker),
	}.AppendEncoding(store.buffer[:0])
	return store.buffer
}

// HandleTimeout processes every timer whose deadline is at or before now.
func (store *Store) HandleTimeout(now clock.Instant) {
	if now >= store.listRetryTime {
		store.listFiles()
	}
	if now >= store.ledgerTime {
		store.maintainLedgers(now)
		store.probeDisk(now)
	}
	if now >= store.recorder.GetNextDeadline() {
		store.writeHistory(now)
	}
	if now >= store.writer.flushTime {
		store.flushSegment(now)
	}
	for _, sibling := range store.siblings {
		if now >= sibling.deadline {
			store.advanceReconciliation(now, sibling)
		}
	}
	for now >= store.scrub.deadline {
		store.advanceScrub(now)
	}
}

// GetNextDeadline returns the earliest timer deadline.
func (store *Store) GetNextDeadline() clock.Instant {
	deadline := min(store.listRetryTime, store.scrub.deadline, store.ledgerTime, store.recorder.GetNextDeadline(), store.writer.flushTime)
	for _, sibling := range store.siblings {
		deadline = min(deadline, sibling.deadline)
	}
	return deadline
}

// GetHighestEpoch returns the highest epoch recorded for speaker, or 0.
func (store *Store) GetHighestEpoch(speaker media.SpeakerID) (epoch media.Epoch) {
	for _, part := range store.current.accepted {
		if part.Stream.Speaker == speaker {
			epoch = max(epoch, part.Stream.Epoch)
		}
	}
	return epoch
}

func (store *Store) getHealth(now clock.Instant) recording.Health {
	switch {
	case store.current.isDeleted():
		return recording.Deleted
	case store.writer.err != nil:
		return recording.DiskFailing
	case store.writer.pendingBytes > 0 && now.Sub(store.writer.pendingSince) > slowDiskThreshold:
		return recording.DiskSlow
	}
	return recording.Healthy
}

// GetStatus returns the state of the server's recording.
func (store *Store) GetStatus(now clock.Instant) Status {
	status := store.status
	status.Health, status.IsStale, status.PendingBytes = store.getHealth(now), store.isStale(), int64(store.writer.pendingBytes)
	for _, file := range store.current.segments {
		status.StoredBytes += int64(file.durableBytes)
	}
	status.UnreadableFileCount = store.countUnreadableSegments(nil)
	for _, log := range store.meetings {
		status.MissingChunkCount += log.getLackedChunks(log.ledger.overdue).GetCounterCount()
	}
	if status.Health == recording.Healthy && (status.UnreadableFileCount > 0 ||
		len(store.current.getLackedChunks(store.current.ledger.overdue)) > 0) {
		status.Health = recording.Incomplete
	}
	if store.writer.err != nil {
		status.DiskError = store.writer.err.Error()
	}
	return status
}

// GetDurableChunks returns a copy of the set of a meeting's chunks that are on this server's disk.
func (store *Store) GetDurableChunks(meeting string) ranges.Set {
	return slices.Clone(store.peekMeeting(segment.GetMeetingID(meeting)).durable)
}

// Inventory is what a running server knows of one meeting.
type Inventory struct {
	// Acknowledged has the chunks that this server holds, and those that it knows to have been durable anywhere.
	Acknowledged ranges.Set   `json:"acknowledged"`
	Deleted      ranges.Set   `json:"deleted"`
	Seal         segment.Seal `json:"seal"`
	// IsRestored is that of the segment.Ledger.
	IsRestored bool `json:"is_restored"`
	// IsOver is true if the meeting has ended, or the server runs another.
	IsOver bool `json:"is_over"`
}

// GetInventory returns what this server knows of a meeting. The result is a copy.
func (store *Store) GetInventory(meeting string) Inventory {
	log := store.peekMeeting(segment.GetMeetingID(meeting))
	inventory := Inventory{
		Acknowledged: log.durable.GetUnion(log.getMissingChunks()), Deleted: slices.Clone(log.tombstone.Chunks),
		IsRestored: log.restore.isRestored, IsOver: store.isOver(log),
	}
	inventory.Seal.MergeSeal(log.seal.Seal)
	return inventory
}
