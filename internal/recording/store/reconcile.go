package store

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/protocol"
	"example.com/meshrelay/internal/recording/ranges"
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

// offer is chunks of one meeting that a sibling holds.
type offer struct {
	log    *meetingLog
	chunks ranges.Set
}

// siblingState is the progress of the current pass over one sibling's chunks. A pass lists the chunks
// page by page, and then fetches those that this server lacks until all of them are durable here.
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
	// listing has what this server lacked of the pages so far, and offers the same of the last whole listing.
	listing, offers []offer
	// isFetching is true from the end of the listing to the end of the pass.
	isFetching bool
	replyTime  clock.Instant
	// isPassPartial is true if the sibling had unreadable segments during this pass.
	isPassPartial bool
	// isPassStale is true if the sibling was stale during this pass. freshListingTime is the start of the latest whole listing
	// during which it was not.
	isPassStale      bool
	freshListingTime clock.Instant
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
	return !store.isRecovered || store.countUnreadableSegments(nil) > 0 ||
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
		store.handleListReply(now, state, received)
	case protocol.TombstoneNotice:
		store.mergeTombstone(store.getMeeting(received.Meeting), received.Tombstone)
	case protocol.MissingNotice:
		store.getMeeting(received.Meeting).expectChunks(received.Chunks)
	case protocol.SealNotice:
		store.handleSealNotice(received)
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

func (store *Store) handleListReply(now clock.Instant, sibling *siblingState, page protocol.ListReply) {
	if page.RequestID != sibling.requestID || sibling.isFetching {
		return
	}
	sibling.timeout, sibling.replyTime = 3*now.Sub(sibling.requestTime), now
	sibling.isPassPartial = sibling.isPassPartial || page.IsPartial
	sibling.isPassStale = sibling.isPassStale || page.IsStale
	log := store.getMeeting(page.Meeting)
	store.mergeRestoreState(sibling, log, page)
	if lacked := log.getLackedChunks(page.Chunks); len(lacked) > 0 && !log.isDeleted() {
		log.expectChunks(store.excludeUncopiedNotes(sibling, log, lacked))
		if len(sibling.listing) == 0 || sibling.listing[len(sibling.listing)-1].log != log {
			sibling.listing = append(sibling.listing, offer{log: log})
		}
		sibling.listing[len(sibling.listing)-1].chunks.AddSet(lacked)
	} else if log != store.current && len(log.getMissingChunks()) == 0 {
		store.sealSegment(log) // Only the current meeting keeps a segment in memory.
	}
	switch {
	case page.HasMoreChunks && len(page.Chunks) > 0:
		last := page.Chunks[len(page.Chunks)-1]
		sibling.cursor = protocol.Cursor{Meeting: page.Meeting, Stream: last.Stream, Counter: last.End}
	case page.HasMoreMeetings:
		sibling.cursor = protocol.Cursor{Meeting: page.Meeting + 1}
	default:
		sibling.offers, sibling.listing, sibling.isFetching = sibling.listing, nil, true
		if !sibling.isPassStale {
			sibling.freshListingTime = sibling.passStart
		}
	}
	store.advanceReconciliation(now, sibling)
}

// excludeUncopiedNotes returns listed without the history notes that no other sibling than lister has listed. A note has one copy
// until it is fetched, and nobody resends it, so the loss of one disk must not leave it missing for good.
func (store *Store) excludeUncopiedNotes(lister *siblingState, log *meetingLog, listed ranges.Set) ranges.Set {
	kept := slices.DeleteFunc(slices.Clone(listed), func(part ranges.Range) bool { return history.IsHistoryStream(part.Stream) })
	for _, other := range store.siblings {
		for _, offered := range other.offers {
			if other != lister && offered.log == log {
				kept.AddSet(listed.GetIntersection(offered.chunks))
			}
		}
	}
	return kept
}

func (store *Store) handleFetchReply(now clock.Instant, sibling *siblingState, reply protocol.FetchReply) {
	switch {
	case reply.RequestID != sibling.requestID:
	case reply.HasChunks:
		sibling.timeout, sibling.replyTime = 3*now.Sub(sibling.requestTime), now
		store.advanceReconciliation(now, sibling)
	default: // The sibling has lost what it listed.
		sibling.stopPass(now)
	}
}

func (sibling *siblingState) stopPass(now clock.Instant) {
	sibling.requestID++
	sibling.passStart, sibling.cursor, sibling.deadline = 0, protocol.Cursor{}, now.Add(passInterval)
	sibling.listing, sibling.isFetching = nil, false
}

// advanceReconciliation sends or repeats the next request of the pass.
func (store *Store) advanceReconciliation(now clock.Instant, sibling *siblingState) {
	if sibling.passStart == 0 {
		sibling.passStart, sibling.isPassPartial, sibling.isPassStale = now, false, false
	}
	sibling.requestID++
	if sibling.isFetching {
		store.fetchOffers(now, sibling)
	} else {
		store.sendRequest(now, sibling, protocol.ListRequest{RequestID: sibling.requestID, Cursor: sibling.cursor})
	}
}

func (store *Store) fetchOffers(now clock.Instant, sibling *siblingState) {
	sibling.offers = slices.DeleteFunc(sibling.offers, func(offered offer) bool {
		return offered.log.isDeleted() || len(offered.log.getLackedChunks(offered.chunks)) == 0
	})
	next, isSoleCopy := store.selectOffer(now, sibling, 1)
	isLeftToRefill := store.isRefilling(now) && (!isSoleCopy || next.chunks.GetCounterCount() >= minRefillChunkCount)
	switch {
	case len(sibling.offers) == 0:
		store.finishPass(now, sibling)
	case now < store.writer.retryTime || isLeftToRefill:
		// The next pass renews the offers, and may bring a deletion that frees the disk.
		sibling.stopPass(now)
	case next.log == nil || store.writer.pendingBytes > maxRepairPendingBytes:
		sibling.deadline = now.Add(groupInterval)
	default:
		store.sendRequest(now, sibling, protocol.FetchRequest{
			RequestID: sibling.requestID, Meeting: next.log.id, IsNewestFirst: sibling.isNewestFirst, Chunks: next.chunks,
		})
	}
}

// selectOffer returns at least minChunkCount chunks to fetch from sibling, or the zero offer. It prefers chunks
// that no other reachable sibling holds.
func (store *Store) selectOffer(now clock.Instant, sibling *siblingState, minChunkCount uint64) (selected offer, isSoleCopy bool) {
	for _, offered := range sibling.offers {
		offered.chunks = offered.chunks.GetDifference(offered.log.accepted)
		if offered.log.isDeleted() || offered.chunks.GetCounterCount() < minChunkCount {
			continue
		}
		if selected.log == nil {
			selected = offered
		}
		for _, other := range store.siblings {
			index := slices.IndexFunc(other.offers, func(candidate offer) bool { return candidate.log == offered.log })
			if other != sibling && index >= 0 && other.isReachable(now) {
				offered.chunks = offered.chunks.GetDifference(other.offers[index].chunks)
			}
		}
		if offered.chunks.GetCounterCount() >= minChunkCount {
			return offered, true
		}
	}
	return selected, false
}

func (sibling *siblingState) isReachable(now clock.Instant) bool {
	return sibling.replyTime != 0 && now.Sub(sibling.replyTime) < passInterval+2*maxRequestTimeout
}

func (store *Store) finishPass(now clock.Instant, sibling *siblingState) {
	if !sibling.isReconciled && !sibling.isPassPartial && sibling.passStart >= store.reconcileAfter {
		sibling.isReconciled = true
		store.logReconciliation()
	}
	sibling.stopPass(now)
}

func (store *Store) logReconciliation() {
	if !store.isStale() {
		store.env.Logger.Info("recording reconciled with all siblings", "repaired_chunk_count", store.status.RepairedChunkCount)
	}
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
