package mesh

import (
	"bytes"
	"slices"
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/peerlink"
	"example.com/meshrelay/internal/playout"
	"example.com/meshrelay/internal/settings"
	"example.com/meshrelay/internal/store"
	"example.com/meshrelay/internal/wire"
)

const (
	// arrivalGuard is how long before its deadline a chunk must be predicted to arrive, and how long
	// after the prediction it is given up on.
	arrivalGuard = 20 * time.Millisecond
	// maxHeldParityCount bounds the parities that wait for all but one of their chunks.
	maxHeldParityCount = 16
)

// burstTracker follows the pace at which a supplier works through the chunks of a large frame.
type burstTracker struct {
	lastKey               media.ChunkKey
	lastArrival, announce clock.Instant
	// spacing is the mean time between two chunks of one frame.
	spacing time.Duration
}

type heldParity struct {
	parity wire.Parity
	from   *Supplier
}

func (burst *burstTracker) noteArrival(now clock.Instant, key media.ChunkKey, entry *store.Entry) {
	if entry.CaptureTime == burst.announce {
		burst.spacing += (now.Sub(burst.lastArrival) - burst.spacing) / 8
	}
	burst.lastKey, burst.lastArrival, burst.announce = key, now, entry.CaptureTime
}

// predictArrival returns when a main chunk that waits in its supplier's queue will arrive, or 0 if it
// is lost or its supplier has stopped.
func (mesh *Mesh) predictArrival(key media.ChunkKey, entry *store.Entry) clock.Instant {
	burst := &mesh.stripes[entry.Stripes.GetFirst()].burst
	offset, isSameStream := key.GetOffsetFrom(burst.lastKey)
	if !isSameStream || offset <= 0 || mesh.now.Sub(burst.lastArrival) > burst.spacing+arrivalGuard {
		return 0
	}
	return max(burst.lastArrival.Add(burst.spacing*time.Duration(offset/int(mesh.store.Layout.MainCount))), mesh.now)
}

// coverChunk adds a chunk that its supplier will deliver in time to the next parity request, which
// rescues any one of its chunks for the egress of one. It returns when to look at the chunk again, or 0
// if the chunk itself has to be rescued.
func (mesh *Mesh) coverChunk(key media.ChunkKey, entry *store.Entry) (nextAttempt clock.Instant) {
	if mesh.config.Settings.Parity != settings.RescueParity && mesh.config.Settings.Parity != "predict" {
		return 0
	}
	arrival := mesh.predictArrival(key, entry)
	if arrival == 0 || arrival.Add(arrivalGuard+mesh.getSubtreeAllowance(entry.Stripes)) > mesh.region.ToLocalTime(entry.CaptureTime).Add(playout.OnTimeLimit) {
		return 0
	}
	if mesh.config.Settings.Parity == "predict" {
		return arrival.Add(arrivalGuard)
	}
	if mesh.repair.group.AddKey(key); mesh.repair.group.KeyCount == wire.MaxParityKeyCount {
		mesh.requestParity()
	}
	return max(arrival.Add(arrivalGuard), mesh.now.Add(mesh.repair.roundTrip))
}

func (mesh *Mesh) requestParity() {
	if group := &mesh.repair.group; group.KeyCount > 0 {
		peerlink.Send(mesh.sender, &mesh.server.Link, *group)
		group.KeyCount = 0
	}
}

func (mesh *Mesh) receiveParity(from *Supplier, parity wire.Parity) {
	held := &mesh.repair.parities
	if len(*held) == maxHeldParityCount {
		*held = slices.Delete(*held, 0, 1)
	}
	parity.Data = bytes.Clone(parity.Data)
	*held = append(*held, heldParity{parity: parity, from: from})
}

// recoverChunks uses each held parity that lacks one chunk, and drops those that lack none or have expired.
func (mesh *Mesh) recoverChunks() {
	mesh.repair.parities = slices.DeleteFunc(mesh.repair.parities, func(held heldParity) bool {
		var missingKey media.ChunkKey
		var missing *store.Entry
		for _, key := range held.parity.Group.GetKeys() {
			switch entry := mesh.store.FindEntry(key); {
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
		for _, key := range held.parity.Group.GetKeys() {
			held.parity.AddBody(mesh.store.FindEntry(key).Body)
		}
		body := held.parity.Data[:min(int(held.parity.Length), len(held.parity.Data))]
		mesh.verifyChunk(held.from, wire.Chunk{Cause: wire.ResendCause, Key: missingKey, Body: body}, missing, false)
		return true
	})
}

// addLinkParity follows each group of a key frame's chunks on a link with their parity.
func (mesh *Mesh) addLinkParity(consumer *Consumer, key media.ChunkKey, body []byte) {
	header, _, err := media.ParseBody(body)
	if err != nil || !header.IsKey || key.GetKind() != media.MainVideo {
		return
	}
	parity := &consumer.parity
	parity.Group.AddKey(key)
	parity.AddBody(body)
	if parity.Group.KeyCount == wire.MaxParityKeyCount || int(header.Index)+int(mesh.store.Layout.MainCount) >= int(header.Count) {
		if parity.Group.KeyCount > 1 {
			peerlink.Send(mesh.sender, &consumer.link, *parity)
		}
		*parity = wire.Parity{Data: parity.Data[:0]}
	}
}
