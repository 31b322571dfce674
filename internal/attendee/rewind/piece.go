package rewind

import (
	"cmp"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/protocol/wire/rewindwire"
)

// transfer is the requests for one piece to one source.
type transfer struct {
	id    uint16
	round uint8
	// source is nil for the server.
	source *Link
	// hasEnded is true once the round's End has arrived. The next round starts at retryTime.
	hasEnded                           bool
	startTime, progressTime, retryTime clock.Instant
	receivedCount                      int
}

// isTooSlow reports whether missingCount chunks would take longer than lead at the rate so far.
func (active *transfer) isTooSlow(now clock.Instant, missingCount int, lead time.Duration) bool {
	return now.Sub(active.startTime)*time.Duration(missingCount) > lead*time.Duration(active.receivedCount)
}

// piece is the attendee's copy of one part of one segment.
type piece struct {
	id rewindwire.PieceID
	// descriptor is nil until the cell has answered. It may be played until expiry.
	descriptor *rewindwire.Descriptor
	revision   uint32
	nextSlot   rewindwire.Slot
	rateShift  uint8
	expiry     clock.Instant
	// bodies has nil for each of the missingCount chunks. frames is ordered by time, and is valid once isVerified.
	bodies       [][]byte
	missingCount int
	frames       []frame
	isVerified   bool

	// needsAnswer is true while a Query is outstanding or due. It is repeated at queryTime.
	needsAnswer           bool
	queryTime, answerTime clock.Instant
	queryCount            int
	holder                *Link
	failedHolder          wire.PeerID
	holderFailureCount    int
	transfer              *transfer
	hasTransferredChunks  bool
	// lastSupplier is the last neighbor that has sent a chunk.
	lastSupplier *Link
	// refusalEnd is when the server may be asked again after it had no budget.
	refusalEnd clock.Instant
}

func (part *piece) isPlayable(now clock.Instant) bool {
	return part != nil && part.isVerified && now < part.expiry
}

// isEmpty reports whether the cell has answered that the piece has no frames.
func (part *piece) isEmpty() bool { return part.isVerified && len(part.frames) == 0 }

func (part *piece) setBodies(bodies [][]byte) {
	part.bodies, part.missingCount, part.frames, part.isVerified, part.hasTransferredChunks = bodies, 0, nil, false, false
	for _, body := range bodies {
		if body == nil {
			part.missingCount++
		}
	}
}

func (part *piece) getMissingBitmap() []byte {
	bitmap := make([]byte, (len(part.bodies)+7)/8)
	for index, body := range part.bodies {
		if body == nil {
			bitmap[index/8] |= 1 << (index % 8)
		}
	}
	return bitmap
}

// assembleFrames fills frames from bodies that have the descriptor's digest.
func (part *piece) assembleFrames() {
	rest := part.bodies
	var previous frame
	for _, run := range part.descriptor.Runs {
		var firstTimestamp uint32
		for index := 0; index < run.Count; {
			header, _, _ := media.ParseBody(rest[index]) // The server has parsed it.
			if index == 0 {
				firstTimestamp = header.GetLiveTimestamp()
			}
			end := min(index+max(int(header.Count), 1), run.Count)
			offset := run.Offset + time.Duration(int32(header.GetLiveTimestamp()-firstTimestamp))*media.TimestampUnit
			next := frame{stream: run.Stream, firstCounter: run.FirstCounter + uint32(index), isKey: header.IsKey, bodies: rest[index:end:end]}
			if next.time = part.id.Slot.GetStart() + min(max(offset, 0), rewindwire.SlotDuration-1); next.stream == previous.stream {
				next.time = max(next.time, previous.time)
			}
			part.frames, previous, index = append(part.frames, next), next, end
		}
		rest = rest[run.Count:]
	}
	slices.SortStableFunc(part.frames, func(left, right frame) int { return cmp.Compare(left.time, right.time) })
	part.isVerified = true
}

// segment is the pieces of one slot that the attendee has needed.
type segment struct {
	slot   rewindwire.Slot
	pieces []*piece
	// isMainAbandoned is true if main video could not arrive in time.
	isMainAbandoned bool
}

// findPiece accepts a nil segment, and returns nil for a part that has not been needed.
func (owner *segment) findPiece(part rewindwire.Part) *piece {
	if owner != nil {
		if index := slices.IndexFunc(owner.pieces, func(other *piece) bool { return other.id.Part == part }); index >= 0 {
			return owner.pieces[index]
		}
	}
	return nil
}

func (owner *segment) getPiece(part rewindwire.Part) *piece {
	found := owner.findPiece(part)
	if found == nil {
		found = &piece{id: rewindwire.PieceID{Slot: owner.slot, Part: part}, needsAnswer: true}
		owner.pieces = append(owner.pieces, found)
	}
	return found
}

// isPlayable reports whether the segment has its sound in language, and a picture of either quality.
func (owner *segment) isPlayable(now clock.Instant, language media.Language) bool {
	main := owner.findPiece(rewindwire.MainPart)
	return owner.findPiece(rewindwire.AudioPart).isPlayable(now) && owner.findPiece(rewindwire.GetLanguagePart(language)).isPlayable(now) &&
		(main.isPlayable(now) && !main.isEmpty() || owner.findPiece(rewindwire.ReducedPart).isPlayable(now))
}
