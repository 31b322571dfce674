package cell

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/ratelimit"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/link/rewindlink"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/protocol/wire/rewindwire"
	"example.com/meshrelay/internal/server/egress"
	"example.com/meshrelay/internal/server/rewindstore"
)

const (
	// rewindMessageInterval and rewindMessageBurst bound the work and the egress that one client's requests cause.
	rewindMessageInterval, rewindMessageBurst = 20 * time.Millisecond, 50
	// rewindAnswerBytes is the typical cost of an answer with its ticket.
	rewindAnswerBytes = 500
	// A request waits for its segment for pieceTimeout, and at most maxWaitingCount wait.
	pieceTimeout, maxWaitingCount = time.Second, 4096
)

// rewindClient is a client's state for rewinding, as a consumer and as a holder.
type rewindClient struct {
	limiter ratelimit.Limiter
	holder  holderState
	handoverState
	// lastHolder has supplied its last piece.
	lastHolder wire.PeerID
	// outsideExpiry is until when it counts as fetching main video from outside its site.
	outsideExpiry clock.Instant
}

func (attendee *client) getRewindState() *rewindClient {
	if attendee.rewind == nil {
		attendee.rewind = &rewindClient{}
	}
	return attendee.rewind
}

// waitingRequest is a rewindwire.Query or a rewindwire.Fetch whose segment is being loaded.
type waitingRequest struct {
	attendee *client
	message  wire.Message
	expiry   clock.Instant
}

// rewindService answers the attendees who rewind. It does nothing while nobody does.
type rewindService struct {
	*cellState
	// catalog is nil unless rewinding is enabled.
	catalog  *rewindstore.Catalog
	holders  holderDirectory
	uploads  rewindUploader
	handover handoverPacer
	waiting  []waitingRequest
	nextTime clock.Instant
}

func newRewindService(shared *cellState) *rewindService {
	return &rewindService{
		cellState: shared, holders: holderDirectory{cellState: shared}, uploads: rewindUploader{cellState: shared}, handover: handoverPacer{cellState: shared},
	}
}

// SetRewindCatalog enables rewinding. The owner calls it before the cell's first event.
func (cell *Cell) SetRewindCatalog(catalog *rewindstore.Catalog) { cell.rewind.catalog = catalog }

func (service *rewindService) getNextDeadline() clock.Instant {
	if len(service.waiting)+len(service.uploads.queue) == 0 {
		return clock.Never
	}
	return service.nextTime
}

func (service *rewindService) handleTimeout() {
	if service.now < service.getNextDeadline() {
		return
	}
	service.nextTime = service.now.Add(rewindlink.SendInterval)
	service.waiting = slices.DeleteFunc(service.waiting, func(request waitingRequest) bool {
		return service.now >= request.expiry || !service.isServed(request.attendee) || service.answerRequest(request.attendee, request.message)
	})
	state, isKnown := service.catalog.GetRange(service.now)
	service.uploads.sendChunks(func(upload *serverUpload) bool {
		return isKnown && !state.IsOff && upload.revision == state.Revision && service.isServed(upload.attendee)
	})
}

// isServed reports whether attendee is a member that may watch.
func (service *rewindService) isServed(attendee *client) bool {
	return attendee.member != nil && !attendee.isRevoked && !attendee.hasExpiredToken(service.now)
}

func (service *rewindService) handleMessage(attendee *client, message wire.Message) {
	if service.catalog == nil || !service.isServed(attendee) || service.now < service.resumeTime ||
		!attendee.getRewindState().limiter.ConsumeTokens(service.now, rewindMessageInterval, rewindMessageBurst*rewindMessageInterval) {
		return
	}
	switch request := message.(type) {
	case rewindwire.RangeRequest:
		if state, isKnown := service.catalog.GetRange(service.now); isKnown {
			attendee.rewind.noteRequest(service.now, request, state.IsOff)
			if state.RequestTime = request.SendTime; service.budget.CanSpend(service.now, egress.PicturePriority, rewindAnswerBytes) {
				peerlink.Send(service.sender, &attendee.link, state)
			}
		}
		return
	case rewindwire.Holdings:
		attendee.rewind.holder.holdings, attendee.rewind.holder.answerDeadline = request, 0
		return
	case rewindwire.Fetch:
		if request.Rate == 0 {
			service.uploads.cancelUpload(attendee, request.TransferID)
			return
		}
		request.Missing = slices.Clone(request.Missing)
		message = request
	}
	if !service.answerRequest(attendee, message) && len(service.waiting) < maxWaitingCount {
		service.waiting = append(service.waiting, waitingRequest{attendee: attendee, message: message, expiry: service.now.Add(pieceTimeout)})
	}
}

// answerRequest returns false if the request has to wait.
func (service *rewindService) answerRequest(attendee *client, message wire.Message) (isDone bool) {
	switch request := message.(type) {
	case rewindwire.Query:
		piece, isFound := service.catalog.FindPiece(service.now, request.PieceID, false)
		// An answer lets a neighbor send a thousand times its size, so it ranks above the cell's own transfers.
		if isFound && service.budget.CanSpend(service.now, egress.LeafPriority, rewindAnswerBytes) {
			answer := rewindwire.Answer{Descriptor: piece.Descriptor, Revision: piece.Revision, NextSlot: piece.NextSlot}
			if state, _ := service.catalog.GetRange(service.now); request.NeedsHolder && len(piece.Runs) > 0 {
				service.holders.introduceHolder(attendee, &answer, state.Origin, request.FailedHolder)
			}
			peerlink.Send(service.sender, &attendee.link, answer)
		}
		return isFound
	case rewindwire.Fetch:
		piece, isFound := service.catalog.FindPiece(service.now, request.PieceID, true)
		if isFound {
			service.uploads.addUpload(attendee, request, &piece)
		}
		return isFound
	default:
		service.counters.MalformedMessages++
		return true
	}
}
