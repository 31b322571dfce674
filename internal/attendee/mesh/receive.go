package mesh

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/attendee/congestion"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/playout"
	"example.com/meshrelay/internal/protocol/store"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// maxEarlyChunkCount bounds the chunks that wait for their manifest: 400 ms of 12 Mbit/s.
	maxEarlyChunkCount = 512
	// maxBacklogAge leaves the time to replace a supplier before its chunks are skipped.
	maxBacklogAge = playout.VideoLimit - 120*time.Millisecond
	// earlyChunkTimeout is how long they wait.
	earlyChunkTimeout = 500 * time.Millisecond
)

// earlyChunk is a chunk that cannot be verified yet.
type earlyChunk struct {
	chunk   wire.Chunk
	from    *Supplier
	arrival clock.Instant
}

func (mesh *Mesh) receiveManifest(from *Supplier, message wire.Manifest) {
	parsed := &mesh.parsed
	encoded := mesh.env.RetainBytes(message.Encoded)
	if manifest.Parse(encoded, parsed) != nil || int(parsed.Signer) >= len(mesh.config.Servers) || parsed.IsExcerpt && !from.isServer {
		mesh.rejectCorruption(from)
		return
	}
	if parsed.ClockID != mesh.region.ID || mesh.region.ID == 0 || mesh.regionNow.Sub(parsed.End).Abs() > store.Retention {
		return
	}
	if !mesh.store.HasManifest(parsed.Signer, parsed.End) {
		if !parsed.IsExcerpt && !mesh.hasValidSignature(parsed.Signer, encoded) {
			mesh.rejectCorruption(from)
			return
		}
		mesh.acceptManifest(from, parsed, encoded)
	}
	if message.Cause != wire.RequestCause {
		for index := range (from.demanded & stripe.Manifests).IterateIndices() {
			mesh.noteDelivery(from, index, parsed.End, max(parsed.End.Add(parsed.GetNextInterval()), mesh.stripes[index].waitingSince), false)
		}
	}
}

func (mesh *Mesh) hasValidSignature(signer uint8, encoded []byte) bool {
	signed, signature := manifest.SplitSignature(encoded)
	return mesh.env.Suite.VerifySignature(mesh.config.Servers[signer].SigningKey, signed, signature)
}

func (mesh *Mesh) acceptManifest(from *Supplier, parsed *manifest.Manifest, encoded []byte) {
	mesh.downlink.costs.addManifest(mesh.regionNow, parsed, len(encoded)+peerlink.PacketOverheadBytes)
	record, isUseful := mesh.store.AddManifest(mesh.regionNow, parsed, encoded, mesh.noteAnnouncement)
	if parsed.End == mesh.store.Coverage.NewestEnd {
		mesh.repair.manifestInterval, mesh.repair.signer = parsed.GetNextInterval(), parsed.Signer
		if parsed.IsIdle {
			mesh.activeSince = 0
		} else if mesh.activeSince == 0 {
			mesh.activeSince = mesh.now
		}
	}
	if !isUseful {
		return
	}
	if from == mesh.server {
		mesh.repairHandover(parsed)
	}
	mesh.checkEpochs(parsed, encoded)
	mesh.countReceived(from, encoded)
	mesh.forwardItem(record.GetItem(), stripe.Manifests)
	mesh.forecastManifest(peerlink.GetWireBytes(record.GetItem(), encoded))
	mesh.verifyEarlyChunks()
	if mesh.stripes[stripe.Base].planned == wire.SwarmSupplier {
		mesh.repairChunks()
	}
}

func (mesh *Mesh) noteAnnouncement(track *store.Track, counter uint32, entry *store.Entry) {
	if track.Stream.Kind == media.Audio {
		mesh.repair.noteTransit(entry.AnnounceTime.Sub(entry.CaptureTime))
		mesh.config.Listener.NoteAudio(track.Stream, counter, entry)
		return
	}
	for index := range entry.Stripes.IterateIndices() {
		state := &mesh.stripes[index]
		state.announcedCount, state.lastAnnouncement = state.announcedCount+1, mesh.now
		if state.waitingSince == 0 && state.planned != wire.NoSupplier {
			state.waitingSince = entry.AnnounceTime
		}
	}
	mesh.downlink.countAnnouncement(mesh.regionNow, entry)
	mesh.forecastChunk(media.NewChunkKey(track.Stream, counter), entry)
	if entry.Stripes&mesh.trackedStripes != 0 {
		mesh.addMissingChunk(media.NewChunkKey(track.Stream, counter), entry)
	}
}

func (mesh *Mesh) receiveChunk(from *Supplier, chunk wire.Chunk) {
	entry := mesh.store.FindEntry(chunk.Key)
	if entry != nil {
		mesh.verifyChunk(from, chunk, entry, false)
		return
	}
	if len(mesh.early) == maxEarlyChunkCount {
		mesh.expireEarlyChunks()
	}
	if len(mesh.early) < maxEarlyChunkCount {
		chunk.Body = mesh.env.RetainBytes(chunk.Body)
		mesh.early = append(mesh.early, earlyChunk{chunk: chunk, from: from, arrival: mesh.now})
	}
}

func (mesh *Mesh) verifyEarlyChunks() {
	waiting := mesh.early[:0]
	for _, early := range mesh.early {
		if entry := mesh.store.FindEntry(early.chunk.Key); entry != nil {
			mesh.verifyChunk(early.from, early.chunk, entry, true)
		} else if mesh.now.Sub(early.arrival) < earlyChunkTimeout {
			waiting = append(waiting, early)
		}
	}
	clear(mesh.early[len(waiting):])
	mesh.early = waiting
}

func (mesh *Mesh) expireEarlyChunks() {
	mesh.early = slices.DeleteFunc(mesh.early, func(early earlyChunk) bool { return mesh.now.Sub(early.arrival) >= earlyChunkTimeout })
}

// verifyChunk stores and forwards a chunk that matches its announcement. isRetained tells whether
// chunk.Body is already an immutable copy.
func (mesh *Mesh) verifyChunk(from *Supplier, chunk wire.Chunk, entry *store.Entry, isRetained bool) {
	if entry.Stripes == 0 || mesh.env.Suite.ComputeDigest(chunk.Body) != entry.Digest {
		mesh.rejectCorruption(from)
		return
	}
	if entry.Body == nil {
		if entry.Body = chunk.Body; !isRetained {
			entry.Body = mesh.env.RetainBytes(chunk.Body)
		}
		item := store.GetChunkItem(chunk.Key)
		mesh.countReceived(from, entry.Body)
		mesh.forwardItem(item, entry.Stripes)
		for index := range entry.Stripes.IterateIndices() {
			mesh.downlink.addChunkBytes(index, peerlink.GetWireBytes(item, entry.Body))
		}
		mesh.noteArrival(from, chunk.Cause, entry)
		if chunk.Cause == wire.RequestCause || chunk.Cause == wire.ResendCause {
			mesh.cancelChunk(from, chunk.Key, entry)
		}
	}
	if chunk.Cause == wire.StandingCause && chunk.Key.GetKind() == media.MainVideo {
		mesh.stripes[entry.Stripes.GetFirst()].burst.noteArrival(mesh.now, chunk.Key, entry)
	}
	if chunk.Cause != wire.RequestCause {
		for index := range (entry.Stripes & from.demanded).IterateIndices() {
			mesh.noteDelivery(from, index, entry.AnnounceTime, 0, mesh.regionNow.Sub(entry.CaptureTime) < mesh.getUsefulAge(from))
		}
	}
}

// getUsefulAge returns the age up to which a chunk shows that its supplier works. Without a queue on the
// path, late chunks are the backlog of key frames, which every other supplier has too.
func (mesh *Mesh) getUsefulAge(from *Supplier) time.Duration {
	if mesh.getSupplierQueue(from) > congestion.QueueThreshold {
		return playout.OnTimeLimit + mesh.store.GetGrace()
	}
	return maxBacklogAge + mesh.store.GetGrace()
}

// isSupplierAccountable is false for a chunk that was late at the source, and during a very large frame.
func (mesh *Mesh) isSupplierAccountable(entry *store.Entry) bool {
	return entry.AnnounceTime.Sub(entry.CaptureTime) < sourceLateAge && mesh.store.GetGrace() == 0
}

func (mesh *Mesh) noteArrival(from *Supplier, cause wire.Cause, entry *store.Entry) {
	if from.isServer && cause == wire.RequestCause && mesh.isSupplierAccountable(entry) {
		mesh.stripes[entry.Stripes.GetFirst()].rescuedCount++
	}
	if age := mesh.regionNow.Sub(entry.CaptureTime); age > mesh.playoutDelay {
		mesh.config.Listener.NoteOverdueVideo()
		if age > playout.OnTimeLimit+mesh.store.GetGrace() {
			mesh.noteLateChunk(entry)
		}
	}
}

func (mesh *Mesh) countReceived(from *Supplier, data []byte) {
	if from.isServer {
		mesh.counters.BytesFromServers += int64(len(data))
	} else {
		mesh.counters.BytesFromPeers += int64(len(data))
	}
}

// rejectCorruption drops a neighbor whose data failed verification. Links are authenticated, so the
// neighbor itself has altered it.
func (mesh *Mesh) rejectCorruption(from *Supplier) {
	mesh.counters.CorruptChunks++
	mesh.dropSupplier(from, wire.CorruptFault)
}
