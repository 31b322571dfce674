package rewindstore

import (
	"crypto/ed25519"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire/rewindwire"
)

const (
	// maxLoadedBytes bounds the media that a server keeps in memory. Descriptors stay, at about 1 kB a segment.
	maxLoadedBytes = 64 << 20
	// maxRequestCount bounds the segments that wait for the disk or a sibling.
	maxRequestCount = 512
	// maxTimeError is how far a frame's time may be from what its run's timestamps give.
	maxTimeError = 10 * time.Millisecond
	// stateTimeout is the age from which the state of a store that has stopped running is not used.
	stateTimeout = 300 * time.Millisecond
)

// Piece is one part of a segment under the current restrictions. It is immutable.
type Piece struct {
	rewindwire.Descriptor
	// Bodies may be nil unless the caller has asked for the media.
	Bodies [][]byte
	// NextSlot and Revision are those of rewindwire.Answer.
	NextSlot rewindwire.Slot
	Revision uint32
}

type segment struct {
	pieces []Piece
	// nextSlot is later than the segment's slot if no server has it. That verdict lasts until expiry.
	nextSlot rewindwire.Slot
	expiry   clock.Instant
	// file is nil once the media has been evicted.
	file []byte
}

// buildPieces signs the parts of frames, which are ordered by part, stream and counter. It omits what exceeds the limits of a descriptor.
func buildPieces(primitives suite.Suite, key ed25519.PrivateKey, slot rewindwire.Slot, frames []frame) (pieces []Piece) {
	var runStart *frame
	for index := range frames {
		next := &frames[index]
		if len(pieces) == 0 || pieces[len(pieces)-1].Part != next.part {
			pieces, runStart = append(pieces, Piece{Descriptor: rewindwire.Descriptor{PieceID: rewindwire.PieceID{Slot: slot, Part: next.part}}}), nil
		}
		piece := &pieces[len(pieces)-1]
		if len(piece.Bodies)+len(next.bodies) > rewindwire.MaxChunkCount {
			continue
		}
		if runStart == nil || !continuesRun(&piece.Runs[len(piece.Runs)-1], runStart, next) {
			runs := append(piece.Runs, rewindwire.Run{Stream: next.stream, FirstCounter: next.firstCounter, Offset: next.offset.Truncate(time.Millisecond)})
			if len(rewindwire.AppendRuns(nil, runs)) >= rewindwire.MaxRunsBytes {
				continue
			}
			piece.Runs, runStart = runs, next
		}
		piece.Runs[len(piece.Runs)-1].Count += len(next.bodies)
		piece.Bodies = append(piece.Bodies, next.bodies...)
	}
	for index := range pieces {
		piece := &pieces[index]
		piece.Digest = rewindwire.ComputeDigest(primitives, piece.Bodies)
		piece.Signature = primitives.SignMessage(key, piece.GetSignedBytes())
	}
	return pieces
}

func continuesRun(run *rewindwire.Run, runStart, next *frame) bool {
	elapsed := time.Duration(int32(next.header.GetLiveTimestamp()-runStart.header.GetLiveTimestamp())) * media.TimestampUnit
	return run.Stream == next.stream && run.FirstCounter+uint32(run.Count) == next.firstCounter && (runStart.offset+elapsed-next.offset).Abs() <= maxTimeError
}

// Catalog is a Store's view for the server's cells. Any goroutine may call its exported methods.
type Catalog struct {
	mutex sync.Mutex
	// state is valid until stateExpiry. Slots from endSlot on are not sealed.
	state       rewindwire.Range
	stateExpiry clock.Instant
	endSlot     rewindwire.Slot
	segments    map[rewindwire.Slot]*segment
	// loaded has the slots whose media is in memory, the least recently used first.
	loaded      []rewindwire.Slot
	loadedBytes int
	requests    []rewindwire.Slot
}

// GetRange returns what attendees may play. isKnown is false while the server may lack a command, or has no timeline.
func (catalog *Catalog) GetRange(now clock.Instant) (state rewindwire.Range, isKnown bool) {
	catalog.mutex.Lock()
	defer catalog.mutex.Unlock()
	return catalog.state, now < catalog.stateExpiry
}

// FindPiece returns the piece with id, and with needsMedia its bodies. If isFound is false, the store starts to load it if it can, and the caller asks again.
func (catalog *Catalog) FindPiece(now clock.Instant, id rewindwire.PieceID, needsMedia bool) (piece Piece, isFound bool) {
	catalog.mutex.Lock()
	defer catalog.mutex.Unlock()
	if now >= catalog.stateExpiry || catalog.state.IsOff || id.Slot >= catalog.endSlot {
		return Piece{}, false
	}
	piece.PieceID = id
	found := catalog.segments[id.Slot]
	if id.Slot < catalog.state.FirstSlot {
		found = &segment{nextSlot: catalog.state.FirstSlot, expiry: clock.Never}
	}
	if found == nil || now >= found.expiry || needsMedia && found.file == nil && len(found.pieces) > 0 {
		if len(catalog.requests) < maxRequestCount && !slices.Contains(catalog.requests, id.Slot) {
			catalog.requests = append(catalog.requests, id.Slot)
		}
		return Piece{}, false
	}
	if index := slices.IndexFunc(found.pieces, func(other Piece) bool { return other.Part == id.Part }); index >= 0 {
		piece = found.pieces[index]
	}
	if index := slices.Index(catalog.loaded, id.Slot); needsMedia && index >= 0 {
		catalog.loaded = append(slices.Delete(catalog.loaded, index, index+1), id.Slot)
	}
	piece.NextSlot, piece.Revision = found.nextSlot, catalog.state.Revision
	return piece, true
}

// publishState also forgets the segments from firstChangedSlot on, so that no cell sees them under a new revision.
func (catalog *Catalog) publishState(state rewindwire.Range, expiry clock.Instant, endSlot, firstChangedSlot rewindwire.Slot) {
	catalog.mutex.Lock()
	defer catalog.mutex.Unlock()
	if firstChangedSlot < catalog.endSlot || state.FirstSlot > catalog.state.FirstSlot {
		isDropped := func(slot rewindwire.Slot) bool { return slot >= firstChangedSlot || slot < state.FirstSlot }
		for _, slot := range slices.Clone(catalog.loaded) {
			if isDropped(slot) {
				catalog.evictMedia(slot)
			}
		}
		maps.DeleteFunc(catalog.segments, func(slot rewindwire.Slot, _ *segment) bool { return isDropped(slot) })
	}
	catalog.state, catalog.stateExpiry, catalog.endSlot = state, expiry, endSlot
}

func (catalog *Catalog) evictMedia(slot rewindwire.Slot) {
	if index := slices.Index(catalog.loaded, slot); index >= 0 {
		evicted := catalog.segments[slot]
		catalog.loaded, catalog.loadedBytes, evicted.file = slices.Delete(catalog.loaded, index, index+1), catalog.loadedBytes-len(evicted.file), nil
		for index := range evicted.pieces {
			evicted.pieces[index].Bodies = nil
		}
	}
}

// addSegment ends the request for slot.
func (catalog *Catalog) addSegment(slot rewindwire.Slot, added *segment) {
	catalog.mutex.Lock()
	defer catalog.mutex.Unlock()
	catalog.requests = slices.DeleteFunc(catalog.requests, func(other rewindwire.Slot) bool { return other == slot })
	catalog.evictMedia(slot)
	if catalog.segments[slot] = added; added.file != nil {
		catalog.loaded, catalog.loadedBytes = append(catalog.loaded, slot), catalog.loadedBytes+len(added.file)
	}
	for catalog.loadedBytes > maxLoadedBytes {
		catalog.evictMedia(catalog.loaded[0])
	}
}

// takeRequest returns the oldest request for which isLoading is false.
func (catalog *Catalog) takeRequest(isLoading func(slot rewindwire.Slot) bool) (slot rewindwire.Slot, isFound bool) {
	catalog.mutex.Lock()
	defer catalog.mutex.Unlock()
	for !isFound && len(catalog.requests) > 0 {
		slot, catalog.requests = catalog.requests[0], catalog.requests[1:]
		isFound = !isLoading(slot)
	}
	return slot, isFound
}
