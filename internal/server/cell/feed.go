package cell

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/store"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/egress"
	"example.com/meshrelay/internal/server/tracker"
)

const (
	// A TCP client is sent no video above maxUnsentVideoBytes, about 60 ms of a full stream, so that audio passes the
	// backlog. A very large frame may fill maxUnsentFrameBytes. Nothing is sent above maxUnsentBytes.
	maxUnsentVideoBytes = 16_000
	maxUnsentFrameBytes = 80_000
	maxUnsentBytes      = 160_000
	// A chunk waits in a client's backlog until maxBacklogAge after capture, when it can just be on time.
	// maxBacklogCount chunks hold a frame of 500 kB.
	maxBacklogAge   = 500 * time.Millisecond
	maxBacklogCount = 512
	// TCP loses no keepalive, so one within the 150 ms after which an attendee suspects its server is enough. They are
	// most of the cost of a client whose audio the budget refuses.
	streamKeepaliveInterval = 115 * time.Millisecond
	// maxBackfill is how far back a new subscription may start.
	maxBackfill = 600 * time.Millisecond
)

// subscription is a client's standing request.
type subscription struct {
	granted      stripe.Mask
	height       uint8
	isSubscriber bool
	// claimsSeed is wire.Demand.IsSeed.
	claimsSeed bool
	// wasVideoLeaseRefused is true from such a refusal until the client demands nothing.
	wasVideoLeaseRefused bool
	// isSuspended is true while the client is not fed because of Cell.resumeTime.
	isSuspended  bool
	demandExpiry clock.Instant
	// lastUnpaidTime is when the budget last failed to pay for a planned chunk.
	lastUnpaidTime clock.Instant
	videoPacer     peerlink.VideoPacer
	// backlog holds the chunks that the budget or the connection had no room for, from the oldest.
	backlog []media.ChunkKey
	// deferredCount is the number of the newest manifests that wait to share a packet with the next one.
	deferredCount uint32
	// sentManifests have been sent in this session, for any cause.
	sentManifests serialSet
}

// isOrphanedSeed reports whether the client is a seed of a failed cell that has not joined this one yet.
func (attendee *client) isOrphanedSeed() bool { return attendee.member == nil && attendee.claimsSeed }

// batchItem is a video chunk of the batch being sent.
type batchItem struct {
	key     media.ChunkKey
	stripes stripe.Mask
	body    []byte
}

// HandleBatch stores a manifest and its chunks, and sends them to the clients with a standing request.
func (cell *Cell) HandleBatch(now clock.Instant, batch *manifest.Batch) {
	cell.beginEvent(now)
	cell.backfillRefusedLeases()
	record := cell.storeBatch(batch)
	cell.owed.AddBatch(batch, cell.control)
	cell.subscribers = slices.DeleteFunc(cell.subscribers, func(attendee *client) bool {
		if now >= attendee.demandExpiry {
			// One burst of loss on a quiet uplink can take several renewals, so planned stripes last as long
			// as the membership.
			attendee.granted &= attendee.getPlannedStripes()
		}
		attendee.isSubscriber = attendee.granted != 0
		if attendee.isSubscriber {
			cell.feedClient(attendee, record, !batch.Manifest.IsIdle)
		}
		return !attendee.isSubscriber
	})
	cell.finishEvent()
}

// storeBatch fills cell.items and counts the batch as published.
func (cell *Cell) storeBatch(batch *manifest.Batch) *store.Record {
	record, _ := cell.store.AddManifest(cell.region.ToRegionTime(cell.now), &batch.Manifest, batch.Encoded, func(track *store.Track, counter uint32, entry *store.Entry) {
		if track.Stream.Kind == media.Audio {
			cell.countPublished(entry)
			cell.viewers.noteAudio(cell.now, track.Stream, counter, entry)
		}
	})
	cell.meter.AddBytes(stripe.Manifests, peerlink.GetWireBytes(record.GetItem(), batch.Encoded))
	cell.excerpts.addManifest(record, &batch.Manifest)
	cell.items = cell.items[:0]
	bodies := batch.Bodies
	for runIndex := range batch.Manifest.Runs {
		run := &batch.Manifest.Runs[runIndex]
		for index := 0; run.Stream.Kind != media.Audio && index < run.GetChunkCount(); index++ {
			key := media.NewChunkKey(run.Stream, run.FirstCounter+uint32(index))
			if entry := cell.store.FindEntry(key); entry != nil && entry.Body == nil {
				entry.Body = bodies[0]
				cell.items = append(cell.items, batchItem{key: key, stripes: entry.Stripes, body: entry.Body})
				cell.meter.AddBytes(entry.Stripes, peerlink.GetWireBytes(store.GetChunkItem(key), entry.Body))
				cell.countPublished(entry)
			}
			bodies = bodies[1:]
		}
	}
	return record
}

func (cell *Cell) countPublished(entry *store.Entry) {
	header, payload, _ := media.ParseBody(entry.Body) // A malformed body has no payload and is never played.
	if header.Index == 0 {
		cell.tracker.NoteFrame(entry.Channels, int(header.Count)*len(payload))
	}
	for level := range stripe.Level(stripe.LevelCount) {
		if entry.Channels == 0 || entry.Channels&level.GetChannels() != 0 {
			cell.ledger.AddPublished(level, len(payload))
		}
	}
}

func (cell *Cell) feedClient(attendee *client, record *store.Record, isActive bool) {
	wasSuspended := attendee.isSuspended
	if attendee.isSuspended = attendee.link.LastReceive < cell.resumeTime; attendee.isSuspended {
		return
	}
	unsentBytes, lacksDigests := cell.getUnsentBytes(attendee), cell.lacksAllVideo(attendee)
	stripes := attendee.granted & stripe.Manifests
	if attendee.isSecondBaseWithdrawn {
		stripes &= stripe.GetMask(stripe.Base)
	}
	if stripes != 0 && unsentBytes < maxUnsentBytes && !cell.coalesceManifests(attendee, record, attendee.getCause(stripes), wasSuspended) {
		cause := attendee.getCause(stripes)
		switch isSent := cell.sendManifest(attendee, record, cause, false); {
		case !isSent && cause == wire.LeaseCause:
			cell.endLeases(attendee)
		case isSent && wasSuspended:
			cell.backfillStripes(attendee, stripes, cell.region.ToRegionTime(cell.now).Add(-maxBackfill))
		}
	}
	if len(attendee.backlog) > 0 {
		unsentBytes = cell.sendBacklog(attendee, unsentBytes)
	}
	for index := 0; index < len(cell.items) && !lacksDigests; index++ {
		item := &cell.items[index]
		if item.stripes&attendee.granted != 0 && (!cell.hasRoomForVideo(attendee, unsentBytes) || !cell.sendStandingChunk(attendee, item.key, item.stripes, item.body)) && len(attendee.backlog) < maxBacklogCount {
			attendee.backlog = append(attendee.backlog, item.key)
		}
	}
	if isActive && attendee.granted != 0 && cell.now.Sub(attendee.link.LastSend) >= attendee.getKeepaliveInterval() && cell.sender.GetFreeBytes(&attendee.link) == 0 && unsentBytes == 0 {
		peerlink.Send(cell.sender, &attendee.link, wire.Offer{Granted: attendee.granted})
	}
}

func (attendee *client) getKeepaliveInterval() time.Duration {
	if attendee.link.Session.GetEndpoint().IsStream {
		return streamKeepaliveInterval
	}
	return peerlink.KeepaliveInterval
}

// sendBacklog sends what the budget and the connection now have room for, and forgets what is too old. It returns
// unsentBytes with what it has added.
func (cell *Cell) sendBacklog(attendee *client, unsentBytes int) int {
	oldest := cell.region.ToRegionTime(cell.now).Add(-maxBacklogAge)
	attendee.backlog = slices.DeleteFunc(attendee.backlog, func(key media.ChunkKey) bool {
		entry := cell.store.FindEntry(key)
		if entry == nil || entry.CaptureTime.Add(cell.store.GetChunkGrace(key)) < oldest {
			if entry != nil && cell.now.Sub(attendee.lastUnpaidTime) < tickInterval && attendee.member != nil {
				cell.tracker.NoteUnpaidChunk(attendee.member, entry.Stripes)
			}
			return true
		}
		if !cell.hasRoomForVideo(attendee, unsentBytes) || !cell.sendStandingChunk(attendee, key, entry.Stripes, entry.Body) {
			return false
		}
		if attendee.link.Session.GetEndpoint().IsStream {
			unsentBytes += len(entry.Body)
		}
		return true
	})
	if len(attendee.backlog) == 0 {
		attendee.backlog = nil
	}
	return unsentBytes
}

func (attendee *client) getPlannedStripes() stripe.Mask {
	if attendee.member == nil {
		return 0
	}
	return attendee.member.GetServerStripes()
}

// getCause returns why the client receives a chunk that is on stripes, which it was granted.
func (attendee *client) getCause(stripes stripe.Mask) wire.Cause {
	switch planned := stripes & attendee.getPlannedStripes(); {
	case planned == 0:
		return wire.LeaseCause
	case attendee.member.IsSeed(planned.GetFirst()):
		return wire.SeedCause
	default:
		return wire.ServerFedCause
	}
}

// sendStandingChunk reports whether the chunk is done with. A chunk that the client's downlink has no room for yet is not,
// nor a planned one that the budget cannot pay for yet.
func (cell *Cell) sendStandingChunk(attendee *client, key media.ChunkKey, stripes stripe.Mask, body []byte) (isDone bool) {
	item, cause, priority := store.GetChunkItem(key), attendee.getCause(stripes&attendee.granted), egress.ControlPriority
	if stripes &= attendee.granted; stripes == 0 {
		return true
	}
	if !attendee.videoPacer.CanSend(cell.now) {
		return false
	}
	switch {
	case cause == wire.LeaseCause:
		cell.sendLeasedChunk(attendee, item, stripes.GetFirst(), body)
		return true
	case cause == wire.SeedCause && attendee.member.GetWeight(stripes.GetFirst()) < tracker.EarningWeight &&
		(attendee.height < 2 || !cell.tracker.IsAwaitingSubtree(attendee.member)):
		// After a failover a seed joins before its subtree does, so its own account of its height counts at first.
		priority = egress.JoinPriority
		if cell.tracker.IsExpendable(attendee.member, stripes.GetFirst()) {
			priority = egress.LeafPriority
		}
	case cause == wire.SeedCause && (cell.tracker.IsVideoCompetingWithAudio() || cell.isAudioFeedUnpaid()):
		priority = egress.JoinPriority
	case cause == wire.SeedCause && !stripes.Contains(stripe.Fallback):
		priority = egress.SeedPriority
	case cause == wire.SeedCause:
	case stripes.Contains(stripe.Fallback) && cell.overload.backoff == 0:
		priority = egress.JoinPriority // The planned picture comes before the repairs of higher levels.
	case stripes.Contains(stripe.Fallback):
		priority = egress.PicturePriority // In a shortage those repairs come first, since they earn the budget.
	default:
		priority = egress.LeafPriority
	}
	if !cell.budget.CanSpend(cell.now, priority, len(body)) {
		if cause == wire.SeedCause {
			cell.overload.lastSeedDrop = cell.now
		}
		attendee.lastUnpaidTime = cell.now
		return false
	}
	cell.sendItem(attendee, item, body, cause)
	return true
}

// sendLeasedChunk ends the leases from the stripe at index on if the chunk is not admitted.
func (cell *Cell) sendLeasedChunk(attendee *client, item store.Item, index int, body []byte) {
	reason, isAdmitted := cell.admitRescue(attendee, index, peerlink.GetWireBytes(item, body), true)
	if isAdmitted {
		cell.sendItem(attendee, item, body, wire.LeaseCause)
		return
	}
	leased := attendee.granted &^ attendee.getPlannedStripes() &^ (stripe.GetMask(index) - 1)
	attendee.granted &^= leased
	cell.refuseRequest(attendee, wire.Refusal{Reason: reason, Stripes: leased})
}

// endLeases ends all leases of a client whose audio the budget cannot pay for. It then costs no keepalives, and
// the other clients' leases can be paid in full.
func (cell *Cell) endLeases(attendee *client) {
	leased := attendee.granted &^ attendee.getPlannedStripes()
	attendee.granted &^= leased
	cell.refuseRequest(attendee, wire.Refusal{Reason: wire.AudioLeaseEnded, Stripes: leased})
}

func (cell *Cell) sendItem(attendee *client, item store.Item, data []byte, cause wire.Cause) {
	cell.sender.SendItem(&attendee.link, item, data, cause)
	cell.countMedia(attendee, cause, len(data))
	attendee.videoPacer.AddItem(cell.now, item, data)
}

func (cell *Cell) countMedia(attendee *client, cause wire.Cause, byteCount int) {
	cell.counters.MediaBytes[cause] += uint64(byteCount)
	if attendee.site != nil {
		attendee.site.EgressBytes += uint64(byteCount)
	}
}

// handleDemand grants the planned stripes and the manifests, and leases other stripes as the budget allows.
func (cell *Cell) handleDemand(attendee *client, demand wire.Demand, isNewest bool) {
	if !isNewest {
		return
	}
	requested := demand.Stripes & (stripe.GetMask(cell.store.Layout.GetCount()) - 1)
	added := requested &^ attendee.granted
	var refusal wire.Refusal
	attendee.height, attendee.claimsSeed = demand.Height, demand.IsSeed
	attendee.wasVideoLeaseRefused = attendee.wasVideoLeaseRefused && requested != 0
	attendee.videoPacer.SetRate(demand.MaxVideoRate)
	for index := range (added &^ attendee.getPlannedStripes() &^ stripe.Manifests).IterateIndices() {
		if reason, isAdmitted := cell.admitRescue(attendee, index, leaseChargeBytes, true); !isAdmitted {
			refusal.Reason, refusal.Stripes = reason, refusal.Stripes|stripe.GetMask(index)
		}
	}
	if added&^attendee.getPlannedStripes()&stripe.Manifests != 0 && !cell.canLeaseAudio(attendee) {
		cell.noteAudioRefusal(attendee)
		cell.queueRefusedLease(attendee, demand.Since)
		refusal.Reason, refusal.Stripes = wire.AudioLeaseEnded, added&^attendee.getPlannedStripes()
	}
	added &^= refusal.Stripes
	attendee.granted, attendee.demandExpiry = requested&^refusal.Stripes, cell.now.Add(peerlink.LeaseDuration)
	if attendee.granted != 0 && !attendee.isSubscriber {
		attendee.isSubscriber, cell.subscribers = true, append(cell.subscribers, attendee)
	}
	if refusal.Stripes != 0 {
		cell.refuseRequest(attendee, refusal)
	}
	if (added != 0 || demand.NeedsOffer && refusal.Stripes == 0) && attendee.admitReply(cell.now) {
		peerlink.Send(cell.sender, &attendee.link, wire.Offer{Granted: attendee.granted})
	}
	cell.backfillStripes(attendee, added, max(demand.Since, cell.region.ToRegionTime(cell.now).Add(-maxBackfill)))
}

func (cell *Cell) backfillStripes(attendee *client, added stripe.Mask, since clock.Instant) {
	if added == 0 || cell.now < cell.resumeTime || cell.getUnsentBytes(attendee) >= maxUnsentFrameBytes {
		return
	}
	if stripes := added & stripe.Manifests; stripes != 0 {
		for record := range cell.store.IterateRecords(since, clock.Never) {
			// A client whose lease was ended demands all from its first gap on. Second copies would end that lease too.
			if !cell.budget.IsVideoBlocked(cell.now) || !attendee.sentManifests.containsSerial(record.Serial) {
				cell.sendManifest(attendee, record, attendee.getCause(stripes), true)
			}
		}
	}
	for key, entry := range cell.store.IterateChunks(added, since) {
		// A subscription that is renewed again and again must not draw more than its fair share.
		if attendee.getCause(entry.Stripes) == wire.LeaseCause || attendee.videoShare.SpendBytes(cell.now, len(entry.Body), 2) {
			if !cell.sendStandingChunk(attendee, key, entry.Stripes, entry.Body) && len(attendee.backlog) < maxBacklogCount {
				attendee.backlog = append(attendee.backlog, key)
			}
		}
	}
}
