package cell

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/link/rewindlink"
	"example.com/meshrelay/internal/protocol/wire/rewindwire"
	"example.com/meshrelay/internal/server/egress"
	"example.com/meshrelay/internal/server/rewindstore"
)

const (
	// maxRewindUnsentBytes keeps a TCP connection's queue short for the manifests and answers behind the chunks.
	maxRewindUnsentBytes = 8000
	// An upload that has waited for the budget for budgetTimeout, which outlasts a live key frame, is refused. So is further main video
	// for refusalDuration.
	budgetTimeout, refusalDuration = 1200 * time.Millisecond, 300 * time.Millisecond
	// maxServerUploadCount bounds the queue. Each upload can keep a segment in memory.
	maxServerUploadCount = 512
)

type serverUpload struct {
	rewindlink.Upload
	attendee *client
	revision uint32
	// paidTime is when the budget last had room for it.
	paidTime clock.Instant
}

// rewindUploader sends the pieces that no holder has, from what all live media leaves of the budget. It pays for the oldest upload
// first, so that some finish, and for main video after all other parts.
type rewindUploader struct {
	*cellState
	queue []*serverUpload
	// refusalTime is when the budget last ended an upload.
	refusalTime clock.Instant
}

func (uploads *rewindUploader) cancelUpload(attendee *client, transferID uint16) {
	uploads.queue = slices.DeleteFunc(uploads.queue, func(other *serverUpload) bool { return other.attendee == attendee && other.TransferID == transferID })
}

func (uploads *rewindUploader) addUpload(attendee *client, fetch rewindwire.Fetch, piece *rewindstore.Piece) {
	var previous *serverUpload
	ownCount := 0
	for _, other := range uploads.queue {
		if other.attendee == attendee {
			if ownCount++; other.TransferID == fetch.TransferID {
				previous = other
			}
		}
	}
	isMain := fetch.Part == rewindwire.MainPart
	switch {
	case len(piece.Runs) == 0 || piece.GetVersion() != fetch.Version:
		peerlink.Send(uploads.sender, &attendee.link, fetch.GetEnd(rewindwire.Unknown))
	case previous != nil: // A repeated request keeps its position.
		previous.Upload, previous.revision = rewindlink.NewUpload(uploads.now, fetch, piece.Bodies), piece.Revision
	case ownCount >= rewindlink.MaxUploadCount || len(uploads.queue) >= maxServerUploadCount || isMain && fetch.Round == 0 && uploads.now.Sub(uploads.refusalTime) < refusalDuration:
		peerlink.Send(uploads.sender, &attendee.link, fetch.GetEnd(rewindwire.OverBudget))
	default:
		index := slices.IndexFunc(uploads.queue, func(other *serverUpload) bool { return other.Part == rewindwire.MainPart })
		if isMain || index < 0 {
			index = len(uploads.queue)
		}
		added := &serverUpload{Upload: rewindlink.NewUpload(uploads.now, fetch, piece.Bodies), attendee: attendee, revision: piece.Revision, paidTime: uploads.now}
		uploads.queue = slices.Insert(uploads.queue, index, added)
	}
}

// sendChunks ends the uploads for which isAllowed is false, and advances the others.
func (uploads *rewindUploader) sendChunks(isAllowed func(upload *serverUpload) bool) {
	hasBudget := true
	uploads.queue = slices.DeleteFunc(uploads.queue, func(upload *serverUpload) bool {
		attendee := upload.attendee
		if !isAllowed(upload) {
			return true
		}
		unsentBytes := uploads.env.Network.GetUnsentBytes(attendee.link.Session.GetEndpoint())
		isDone := upload.SendChunks(uploads.now, uploads.sender, &attendee.link, func(byteCount int) bool {
			hasBudget = hasBudget && uploads.budget.CanSpend(uploads.now, egress.ExcessPriority, byteCount+streamHeaderBytes)
			if !hasBudget || unsentBytes >= maxRewindUnsentBytes {
				return false
			}
			if upload.paidTime = uploads.now; attendee.link.Session.GetEndpoint().IsStream {
				unsentBytes += byteCount
			}
			attendee.site.EgressBytes += uint64(byteCount)
			uploads.counters.RewindBytes += uint64(byteCount)
			return true
		})
		if hasBudget {
			upload.paidTime = uploads.now
		} else if !isDone && uploads.now.Sub(upload.paidTime) > budgetTimeout {
			uploads.refusalTime, isDone = uploads.now, true
			peerlink.Send(uploads.sender, &attendee.link, upload.GetEnd(rewindwire.OverBudget))
		}
		return isDone
	})
}
