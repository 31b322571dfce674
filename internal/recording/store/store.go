// Package store is a server's half of the recording. It performs no I/O.
//
// A chunk is pending from AddChunk until the fsync of its group, and durable from then on. Only durable
// chunks are acknowledged to speakers or listed to siblings. Every server fetches whatever a sibling
// holds and it lacks, so in the end each holds all chunks of its region.
//
// A store starts by recovering: it reads its segments' indexes while it already takes new chunks. It is
// stale until it has then reconciled with every sibling, because an old disk cannot know that it is old.
//
// The caller's duties:
//
//  1. Call AddChunk for every chunk of a speaker of this region, and NoteLiveChunk for every live chunk.
//  2. Carry the messages of speakers and siblings both ways, over authenticated sessions.
//  3. Call HandleTimeout at GetNextDeadline.
package store

import (
	"cmp"
	"slices"
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/deployment"
	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/node"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/protocol"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
)

// historyInterval is the time between history notes.
const historyInterval = time.Second

// Config connects a Store to its server. Siblings are named by their index in the region.
type Config struct {
	Deployment *deployment.Deployment
	ID         deployment.ServerID
	// Meeting is the meeting to which speakers' chunks belong.
	Meeting string
	// SendToSibling delivers message to the sibling's Store.HandleSiblingMessage, or drops it if there
	// is no session. It must not retain message.
	SendToSibling func(now clock.Instant, sibling int, message []byte)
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
	// DiskError is the error that made Health DiskFailing.
	DiskError string
}

// LiveChunk describes how a server treated a chunk on the live path.
type LiveChunk = history.LiveChunk

// meetingLog is what a server holds of one meeting.
type meetingLog struct {
	id segment.MeetingID
	// accepted is durable plus the pending chunks.
	durable, accepted ranges.Set
	segments          []*segmentFile
	// open takes new chunks. It is nil or the last of segments.
	open         *segmentFile
	nextSequence uint32
	isDeleted    bool
}

// Store records the chunks of a region's speakers on one server.
type Store struct {
	env    node.Environment
	config Config
	// meetings is sorted by ID and includes current.
	meetings []*meetingLog
	current  *meetingLog
	writer   writerState
	siblings []*siblingState
	// cached has the closed segments whose chunks are in memory for siblings' requests, newest first.
	cached [2]*segmentFile
	// unreadable has the segments whose chunks are unknown. rereadTime is when the first is tried again.
	unreadable []*segmentFile
	rereadTime clock.Instant
	recorder   *history.Recorder
	// isListed is true once the file names are known, and isRecovered once their chunks are.
	isListed, isRecovered, isReading bool
	// reconcileAfter is the earliest start of a reconciliation that ends the stale state.
	reconcileAfter, listRetryTime, historyTime, lastChunkTime clock.Instant
	status                                                    Status
	buffer                                                    []byte
}

// New returns a store, and starts recovering its index from env.Disk.
func New(now clock.Instant, env node.Environment, config Config) *Store {
	store := &Store{env: env, config: config, historyTime: clock.Never, rereadTime: clock.Never, writer: writerState{flushTime: clock.Never}}
	store.current = store.getMeeting(segment.GetMeetingID(config.Meeting))
	store.recorder = history.NewRecorder(config.ID.Region, media.NewEpoch(uint32(env.GetWallTime().Unix()), env.Random.Uint32()))
	for index := range config.Deployment.Regions[config.ID.Region].Servers {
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

// AddChunk records a chunk of a speaker of this region, from the speaker or from a sibling.
// Duplicates are ignored. It does not retain chunk.Body.
func (store *Store) AddChunk(now clock.Instant, chunk media.Chunk) {
	if history.IsHistoryStream(chunk.Stream) || chunk.Stream.Kind >= media.KindCount || !segment.IsStorable(chunk) {
		store.status.MalformedMessageCount++
		return
	}
	store.lastChunkTime = now
	store.appendChunk(now, store.current, chunk)
}

// NoteLiveChunk adds a live chunk of any region to the history from which an export rebuilds the programme.
func (store *Store) NoteLiveChunk(now clock.Instant, chunk LiveChunk) {
	store.recorder.NoteLiveChunk(chunk)
	store.lastChunkTime = now
	store.historyTime = min(store.historyTime, now.Add(historyInterval))
}

// HandleSpeakerMessage processes a message of the authenticated speaker's Spool. It returns the
// reply for the same session, or nil. The reply is valid until the next call of the store.
func (store *Store) HandleSpeakerMessage(now clock.Instant, speaker media.SpeakerID, message []byte) []byte {
	parsed, _ := protocol.ParseMessage(message)
	switch request := parsed.(type) {
	case protocol.Poll:
		if !slices.ContainsFunc(request.Chunks, func(part ranges.Range) bool { return part.Stream.Speaker != speaker }) {
			return store.answerPoll(now, request)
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

func (store *Store) answerPoll(now clock.Instant, poll protocol.Poll) []byte {
	store.buffer = protocol.Acknowledgment{
		SendTime: poll.SendTime,
		Health:   store.getHealth(now),
		Durable:  poll.Chunks.GetIntersection(store.current.durable),
		Missing:  poll.Chunks.GetDifference(store.current.accepted),
	}.AppendEncoding(store.buffer[:0])
	return store.buffer
}

// HandleTimeout processes every timer whose deadline is at or before now.
func (store *Store) HandleTimeout(now clock.Instant) {
	if now >= store.listRetryTime {
		store.listFiles()
	}
	if now >= store.rereadTime {
		store.rereadSegment()
	}
	if now >= store.historyTime {
		store.historyTime = clock.Never
		store.recorder.FlushNotes(now, store.env.GetWallTime(), func(note media.Chunk) { store.appendChunk(now, store.current, note) })
	}
	if now >= store.writer.flushTime {
		store.flushSegment(now)
	}
	for _, sibling := range store.siblings {
		if now >= sibling.deadline {
			store.advanceReconciliation(now, sibling)
		}
	}
}

// GetNextDeadline returns the earliest timer deadline.
func (store *Store) GetNextDeadline() clock.Instant {
	deadline := min(store.listRetryTime, store.rereadTime, store.historyTime, store.writer.flushTime)
	for _, sibling := range store.siblings {
		deadline = min(deadline, sibling.deadline)
	}
	return deadline
}

// GetHighestGeneration returns the highest epoch generation recorded for speaker, or 0.
func (store *Store) GetHighestGeneration(speaker media.SpeakerID) uint32 {
	var generation uint32
	for _, part := range store.current.accepted {
		if part.Stream.Speaker == speaker {
			generation = max(generation, part.Stream.Epoch.GetGeneration())
		}
	}
	return generation
}

func (store *Store) getHealth(now clock.Instant) recording.Health {
	switch {
	case store.current.isDeleted:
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
	if store.writer.err != nil {
		status.DiskError = store.writer.err.Error()
	}
	return status
}

// GetDurableChunks returns a copy of the set of a meeting's chunks that are on this server's disk.
func (store *Store) GetDurableChunks(meeting string) ranges.Set {
	if index, isFound := store.findMeeting(segment.GetMeetingID(meeting)); isFound {
		return slices.Clone(store.meetings[index].durable)
	}
	return nil
}
