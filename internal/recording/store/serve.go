package store

import (
	"slices"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/protocol"
	"example.com/meshrelay/internal/recording/segment"
)

// maxRepairCount is the burst of chunks that answers one request. The bursts of two siblings fit a
// default socket buffer with room left for live packets.
const maxRepairCount = 32

func (store *Store) answerListRequest(now clock.Instant, sibling int, request protocol.ListRequest) {
	reply := protocol.ListReply{RequestID: request.RequestID, Meeting: store.current.id, IsPartial: store.countUnreadableSegments(nil) > 0}
	reply.IsStale = store.isStale()
	if index, isFound := store.findMeeting(request.Cursor.Meeting); index < len(store.meetings) {
		log := store.meetings[index]
		reply.Meeting, reply.HasMoreMeetings, reply.Chunks = log.id, index+1 < len(store.meetings), log.durable
		reply.IsRestored, reply.RefillsReceiver = log.restore.isRestored, log.restore.refilledSibling != nil && log.restore.refilledSibling.index == sibling
		if isFound && request.Cursor != (protocol.Cursor{Meeting: log.id}) {
			reply.Chunks = log.durable.GetRangesAfter(request.Cursor.Stream, request.Cursor.Counter)
		} else {
			store.sendNotices(now, sibling, log)
		}
	}
	store.sendToSibling(now, sibling, reply)
}

// sendNotices passes on the tombstone, the seal and the overdue chunks of log. Every pass repeats them, which covers losses.
func (store *Store) sendNotices(now clock.Instant, sibling int, log *meetingLog) {
	if tombstone := log.tombstone; tombstone.Scope != segment.NoDeletion {
		for _, tombstone.Chunks = range protocol.SplitSet(log.tombstone.Chunks) {
			store.sendToSibling(now, sibling, protocol.TombstoneNotice{Meeting: log.id, Tombstone: tombstone})
		}
	}
	if log.seal.Generation > 0 || len(log.seal.Signers) > 0 { // Until then, the sibling's own ledger covers this region.
		store.sendToSibling(now, sibling, store.createSealNotice(log))
	}
	if overdue := log.getLackedChunks(log.ledger.overdue); len(overdue) > 0 {
		parts := protocol.SplitSet(overdue)
		store.sendToSibling(now, sibling, protocol.MissingNotice{Meeting: log.id, Chunks: parts[store.env.Random.IntN(len(parts))]})
	}
}

// answerFetchRequest sends requested chunks from one segment. It drops the request if that segment must
// be read while another read is in flight.
func (store *Store) answerFetchRequest(now clock.Instant, sibling int, request protocol.FetchRequest) {
	log := store.peekMeeting(request.Meeting)
	request.Chunks = request.Chunks.GetIntersection(log.durable)
	file := store.selectSegment(log, request)
	switch {
	case file == nil:
		store.sendToSibling(now, sibling, protocol.FetchReply{RequestID: request.RequestID})
	case file.chunks != nil:
		store.sendRepairs(now, sibling, request, file.chunks[:file.durableCount])
	case !store.isReading:
		store.isReading = true
		store.readSegment(file, func(now clock.Instant, contents segmentContents, err error) {
			store.isReading = false
			if err != nil || len(file.durable.GetDifference(contents.found)) > 0 {
				store.suspectSegment(file)
			} else if !file.isRemoved {
				store.cacheSegment(file, contents.Chunks)
			}
			store.sendRepairs(now, sibling, request, contents.Chunks)
		})
	}
}

// selectSegment returns a segment that holds some of the requested chunks, or nil. It prefers one that is
// in memory, so that a segment is read only once.
func (store *Store) selectSegment(log *meetingLog, request protocol.FetchRequest) *segmentFile {
	isUseful := func(file *segmentFile) bool {
		return file != nil && file.log == log && len(request.Chunks.GetIntersection(file.durable)) > 0
	}
	for _, file := range []*segmentFile{store.cached[0], store.cached[1], log.open} {
		if isUseful(file) {
			return file
		}
	}
	iterate := slices.All[[]*segmentFile]
	if request.IsNewestFirst {
		iterate = slices.Backward[[]*segmentFile]
	}
	for _, file := range iterate(log.segments) {
		if isUseful(file) {
			return file
		}
	}
	return nil
}

func (store *Store) sendRepairs(now clock.Instant, sibling int, request protocol.FetchRequest, chunks []media.Chunk) {
	sentCount := 0
	for _, chunk := range chunks {
		if request.Chunks.HasCounter(chunk.Stream, chunk.Counter) {
			store.sendToSibling(now, sibling, protocol.Repair{Meeting: request.Meeting, Chunk: chunk})
			if sentCount++; sentCount == maxRepairCount {
				break
			}
		}
	}
	store.sendToSibling(now, sibling, protocol.FetchReply{RequestID: request.RequestID, HasChunks: sentCount > 0})
}

// cacheSegment keeps the chunks of a closed segment in memory, in place of the oldest cached ones.
func (store *Store) cacheSegment(file *segmentFile, chunks []media.Chunk) {
	if evicted := store.cached[1]; evicted != nil && evicted != store.cached[0] {
		evicted.chunks = nil
	}
	store.cached = [2]*segmentFile{file, store.cached[0]}
	file.chunks, file.durableCount = chunks, len(chunks)
}

func (store *Store) uncacheSegment(file *segmentFile) {
	file.chunks, file.durableCount = nil, 0
	for index, cached := range store.cached {
		if cached == file {
			store.cached[index] = nil
		}
	}
}
