package store

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/recording/protocol"
)

const (
	// passInterval is the time between two passes over a sibling's chunks.
	passInterval = 250 * time.Millisecond
	// A request is repeated after three round trips, within these bounds. A fixed timeout would leave a
	// LAN idle after each lost packet.
	minRequestTimeout = 10 * time.Millisecond
	maxRequestTimeout = 500 * time.Millisecond
	// maxRepairPendingBytes stops fetching while the disk is behind, so that repairs do not delay the
	// acknowledgments of live chunks.
	maxRepairPendingBytes = 2 << 20
)

// siblingState is the progress of the current pass over one sibling's chunks. A pass lists the chunks
// page by page, and leaves a page once all of it is durable here.
type siblingState struct {
	index int
	// isNewestFirst alternates among the siblings, so that two of them refill a disk from opposite ends.
	isNewestFirst         bool
	requestID             uint32
	requestTime, deadline clock.Instant
	// timeout doubles with each request, and is reset by a reply.
	timeout time.Duration
	// passStart is 0 between passes.
	passStart clock.Instant
	cursor    protocol.Cursor
	// page is nil while the page at cursor is requested.
	page *protocol.ListReply
	// isPassPartial is true if the sibling had unreadable segments during this pass.
	isPassPartial bool
	// isReconciled is true once a pass that started after Store.reconcileAfter has ended.
	isReconciled bool
}

// markStale requires a new pass with every sibling. A speaker may still count an acknowledgment that this
// server gave before it lost the chunk, and pair it with one that a sibling gives later. Only a pass that
// starts after every such acknowledgment has expired is certain to list those chunks.
func (store *Store) markStale(now clock.Instant) {
	store.reconcileAfter = now.Add(protocol.AcknowledgmentLifetime + passInterval)
	for _, sibling := range store.siblings {
		sibling.isReconciled = false
	}
}

func (store *Store) isStale() bool {
	return !store.isRecovered || len(store.unreadable) > 0 ||
		slices.ContainsFunc(store.siblings, func(sibling *siblingState) bool { return !sibling.isReconciled })
}

// HandleSiblingMessage processes a message of a sibling's Store. It does not retain message.
func (store *Store) HandleSiblingMessage(now clock.Instant, sibling int, message []byte) {
	position := slices.IndexFunc(store.siblings, func(candidate *siblingState) bool { return candidate.index == sibling })
	parsed, err := protocol.ParseMessage(message)
	if position < 0 || err != nil {
		store.status.MalformedMessageCount++
		return
	}
	if !store.isRecovered {
		return
	}
	state := store.siblings[position]
	switch received := parsed.(type) {
	case protocol.ListRequest:
		store.answerListRequest(now, sibling, received)
	case protocol.FetchRequest:
		store.answerFetchRequest(now, sibling, received)
	case protocol.ListReply:
		if received.RequestID == state.requestID {
			state.page, state.timeout = &received, 3*now.Sub(state.requestTime)
			store.advanceReconciliation(now, state)
		}
	case protocol.Repair:
		if store.appendChunk(now, store.getMeeting(received.Meeting), received.Chunk) {
			store.status.RepairedChunkCount++
		}
	case protocol.FetchReply:
		store.handleFetchReply(now, state, received)
	default:
		store.status.MalformedMessageCount++
	}
}

func (store *Store) handleFetchReply(now clock.Instant, sibling *siblingState, reply protocol.FetchReply) {
	switch {
	case reply.RequestID != sibling.requestID:
	case reply.HasChunks:
		sibling.timeout = 3 * now.Sub(sibling.requestTime)
		store.advanceReconciliation(now, sibling)
	default: // The sibling has lost what it listed.
		sibling.stopPass(now)
	}
}

func (sibling *siblingState) stopPass(now clock.Instant) {
	sibling.requestID++
	sibling.passStart, sibling.cursor, sibling.page, sibling.deadline = 0, protocol.Cursor{}, nil, now.Add(passInterval)
}

// advanceReconciliation sends or repeats the next request of the pass.
func (store *Store) advanceReconciliation(now clock.Instant, sibling *siblingState) {
	if sibling.passStart == 0 {
		sibling.passStart, sibling.isPassPartial = now, false
	}
	sibling.requestID++
	if page := sibling.page; page != nil {
		log := store.getMeeting(page.Meeting)
		sibling.isPassPartial = sibling.isPassPartial || page.IsPartial
		if page.IsDeleted && !log.isDeleted {
			store.deleteLog(log, func(error) {})
		}
		if !log.isDeleted && len(page.Chunks.GetDifference(log.durable)) > 0 {
			store.fetchPage(now, sibling, log)
			return
		}
		if file := log.open; log != store.current && file != nil && !slices.Contains(store.writer.queue, file) {
			log.open = nil // Only the current meeting keeps a segment in memory.
			store.closeSegment(file)
		}
		switch sibling.page = nil; {
		case page.HasMoreChunks && len(page.Chunks) > 0:
			last := page.Chunks[len(page.Chunks)-1]
			sibling.cursor = protocol.Cursor{Meeting: page.Meeting, Stream: last.Stream, Counter: last.End}
		case page.HasMoreMeetings:
			sibling.cursor = protocol.Cursor{Meeting: page.Meeting + 1}
		default:
			store.finishPass(now, sibling)
			return
		}
	}
	store.sendRequest(now, sibling, protocol.ListRequest{RequestID: sibling.requestID, Cursor: sibling.cursor})
}

func (store *Store) fetchPage(now clock.Instant, sibling *siblingState, log *meetingLog) {
	missing := sibling.page.Chunks.GetDifference(log.accepted)
	switch {
	case now < store.writer.retryTime:
		// Ending the pass lets the next one see a deletion, which may be what frees the disk.
		sibling.stopPass(now)
	case len(missing) == 0 || store.writer.pendingBytes > maxRepairPendingBytes:
		sibling.deadline = now.Add(groupInterval)
	default:
		store.sendRequest(now, sibling, protocol.FetchRequest{
			RequestID: sibling.requestID, Meeting: log.id, IsNewestFirst: sibling.isNewestFirst, Chunks: missing,
		})
	}
}

func (store *Store) finishPass(now clock.Instant, sibling *siblingState) {
	if !sibling.isReconciled && !sibling.isPassPartial && sibling.passStart >= store.reconcileAfter {
		sibling.isReconciled = true
		if !store.isStale() {
			store.env.Logger.Info("recording reconciled with all siblings", "repaired_chunk_count", store.status.RepairedChunkCount)
		}
	}
	sibling.stopPass(now)
}

func (store *Store) sendRequest(now clock.Instant, sibling *siblingState, request protocol.Message) {
	timeout := min(max(sibling.timeout, minRequestTimeout), maxRequestTimeout)
	sibling.requestTime, sibling.deadline, sibling.timeout = now, now.Add(timeout), 2*timeout
	store.sendToSibling(now, sibling.index, request)
}

func (store *Store) sendToSibling(now clock.Instant, sibling int, message protocol.Message) {
	store.buffer = message.AppendEncoding(store.buffer[:0])
	store.config.SendToSibling(now, sibling, store.buffer)
}
