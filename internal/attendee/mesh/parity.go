package mesh

import (
	"bytes"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/store"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// coverMargin is how long before its deadline a chunk must be predicted to arrive, and arrivalGuard how long
	// after the prediction it is abandoned.
	coverMargin  = 30 * time.Millisecond
	arrivalGuard = 20 * time.Millisecond
	// groupWindow is how long before its rescue time a chunk joins a parity request that is sent anyway.
	groupWindow = 35 * time.Millisecond
	// maxHeldParityCount bounds the parities that wait for all but one of their chunks.
	maxHeldParityCount = 16
)

// burstTracker follows the pace at which a supplier works through the chunks of a large frame.
type burstTracker struct {
	lastKey                  media.ChunkKey
	lastArrival, lastCapture clock.Instant
	// spacing is the mean time between two chunks of one frame.
	spacing time.Duration
}

func (burst *burstTracker) noteArrival(now clock.Instant, key media.ChunkKey, entry *store.Entry) {
	if entry.CaptureTime == burst.lastCapture {
		burst.spacing += (now.Sub(burst.lastArrival) - burst.spacing) / 8
	}
	burst.lastKey, burst.lastArrival, burst.lastCapture = key, now, entry.CaptureTime
}

// predictArrival returns when a main chunk that waits in its supplier's queue will arrive, or 0 if it
// is lost or its supplier has stopped.
func (chunks *chunkRepairer) predictArrival(key media.ChunkKey, entry *store.Entry) clock.Instant {
	burst := &chunks.table.states[entry.Stripes.GetFirst()].burst
	offset, isSameStream := key.GetOffsetFrom(burst.lastKey)
	if !isSameStream || offset <= 0 || chunks.now.Sub(burst.lastArrival) > burst.spacing+arrivalGuard {
		return 0
	}
	return max(burst.lastArrival.Add(burst.spacing*time.Duration(offset/int(chunks.store.Layout.MainCount))), chunks.now)
}

// coverChunk adds a chunk that its supplier will deliver in time to the next parity request, which
// rescues any one of its chunks for the egress of one. It returns false if the chunk itself has to be rescued.
func (chunks *chunkRepairer) coverChunk(missing *missingChunk, entry *store.Entry) bool {
	arrival := chunks.predictArrival(missing.key, entry)
	if chunks.table.isRepairedOnLAN(&chunks.table.states[entry.Stripes.GetFirst()]) || missing.isDelayed || arrival == 0 || arrival.Add(coverMargin) > chunks.getDeadline(entry) {
		return false
	}
	if !missing.isCovered {
		if chunks.group.AddKey(missing.key); chunks.group.KeyCount == wire.MaxParityKeyCount {
			chunks.requestParity()
		}
	}
	missing.isCovered, missing.nextAttempt = true, max(arrival.Add(arrivalGuard), chunks.now.Add(chunks.serverRoundTrip))
	return true
}

// fillGroup adds to an open parity request the chunks that would soon need one of their own.
func (chunks *chunkRepairer) fillGroup() {
	for index := 0; index < len(chunks.table.missing) && chunks.group.KeyCount > 0; index++ {
		missing := &chunks.table.missing[index]
		if entry := chunks.table.findMissingEntry(missing.key); !missing.isCovered && entry != nil && chunks.getRescueTime(entry).Sub(chunks.now) < groupWindow {
			chunks.coverChunk(missing, entry)
		}
	}
}

func (chunks *chunkRepairer) requestParity() {
	if group := &chunks.group; group.KeyCount > 0 {
		if chunks.downlink.reserveRepair(defaultChunkBytes) {
			peerlink.Send(chunks.sender, &chunks.suppliers.server.Link, *group)
		}
		group.KeyCount = 0
	}
}

func (receiver *mediaReceiver) receiveParity(parity wire.Parity) {
	held := &receiver.parities
	if len(*held) == maxHeldParityCount {
		*held = slices.Delete(*held, 0, 1)
	}
	parity.Data = bytes.Clone(parity.Data)
	*held = append(*held, parity)
}

// recoverChunks uses each held parity that lacks one chunk, and drops those that lack none or have expired.
func (receiver *mediaReceiver) recoverChunks(server *Supplier) {
	receiver.parities = slices.DeleteFunc(receiver.parities, func(parity wire.Parity) bool {
		var missingKey media.ChunkKey
		var missing *store.Entry
		for _, key := range parity.Group.GetKeys() {
			switch entry := receiver.store.FindEntry(key); {
			case entry == nil:
				return true
			case entry.Body == nil && missing != nil:
				return false
			case entry.Body == nil:
				missingKey, missing = key, entry
			}
		}
		if missing == nil {
			return true
		}
		for _, key := range parity.Group.GetKeys() {
			parity.AddBody(receiver.store.FindEntry(key).Body)
		}
		body, _ := parity.GetBody() // After an error, the empty body fails the verification.
		receiver.verifyChunk(server, wire.Chunk{Cause: wire.ResendCause, Key: missingKey, Body: body}, missing, false)
		return true
	})
}
