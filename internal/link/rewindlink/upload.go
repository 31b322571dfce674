// Package rewindlink sends the chunks of a rewound piece at the rate that the receiver asks for. Cells and attendees share it.
package rewindlink

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/wire/rewindwire"
)

const (
	// SendInterval is how often a sender with uploads calls SendChunks. An upload that has waited catches up by maxBurst at most.
	SendInterval, maxBurst = 5 * time.Millisecond, 12 * time.Millisecond
	// MaxUploadCount bounds the transfers of one sender to one receiver.
	MaxUploadCount = 8
	// uploadTimeout ends an upload that has sent nothing. Its receiver has asked again or elsewhere by then.
	uploadTimeout = 2 * time.Second
)

// Upload is the sender's state of one round of a transfer.
type Upload struct {
	rewindwire.Fetch
	// bodies has the chunks of the piece, and nil for each that the sender lacks.
	bodies    [][]byte
	nextIndex int
	nextTime  clock.Instant
	outcome   rewindwire.Outcome
}

// NewUpload returns the round that fetch requests. It retains bodies.
func NewUpload(now clock.Instant, fetch rewindwire.Fetch, bodies [][]byte) Upload {
	fetch.Missing = slices.Clone(fetch.Missing)
	return Upload{Fetch: fetch, bodies: bodies, nextTime: now}
}

// SendChunks sends the chunks that Rate permits, and after the last one an End. It stops when admitChunk returns false.
// isDone is true if the upload has ended or timed out.
func (upload *Upload) SendChunks(now clock.Instant, sender *peerlink.Sender, link *peerlink.Link, admitChunk func(byteCount int) bool) (isDone bool) {
	for ; upload.nextIndex < min(len(upload.bodies), 8*len(upload.Missing)); upload.nextIndex++ {
		body := upload.bodies[upload.nextIndex]
		switch {
		case upload.Missing[upload.nextIndex/8]&(1<<(upload.nextIndex%8)) == 0:
			continue
		case body == nil:
			upload.outcome = rewindwire.Incomplete
			continue
		case now < upload.nextTime || !admitChunk(len(body)):
			return now.Sub(upload.nextTime) > uploadTimeout
		}
		peerlink.SendBulk(sender, link, rewindwire.Chunk{TransferID: upload.TransferID, Index: uint16(upload.nextIndex), Body: body})
		upload.nextTime = max(upload.nextTime, now.Add(-maxBurst)).Add(time.Duration(len(body)) * time.Second / time.Duration(upload.Rate))
	}
	peerlink.Send(sender, link, upload.GetEnd(upload.outcome))
	return true
}
