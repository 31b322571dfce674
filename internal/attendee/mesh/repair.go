package mesh

import (
	"cmp"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/playout"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/protocol/store"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// levelAllowance is the time that each mesh level below an attendee needs, by which it asks earlier.
	levelAllowance = 45 * time.Millisecond
	// pullDelay is how far behind its stripe's lag a chunk falls before other neighbors are asked. It
	// leaves time for one Nack.
	pullDelay = 120 * time.Millisecond
	// manifestRescueDelay is how far behind its lag a manifest falls before the server is asked. Video
	// waits for it, so it is requested long before its audio is due.
	manifestRescueDelay = 130 * time.Millisecond
	// mapLifetime is how long an availability map is trusted, and mapInterest how long after a rescue
	// maps are requested.
	mapLifetime = 250 * time.Millisecond
	mapInterest = 3 * time.Second
	// requestSlack is added to a round trip to give the timeout of a request.
	requestSlack = 30 * time.Millisecond
	// maxTrustedLag bounds the lag for which a rescue waits. A higher one is a congested supplier's.
	maxTrustedLag = 140 * time.Millisecond
	// signerMargin covers the usual difference between the times at which two servers publish one chunk.
	signerMargin = 2 * time.Millisecond
	// defaultTransitTime is the assumed age of audio at the server until some has been seen.
	defaultTransitTime = 200 * time.Millisecond
	// sourceLateAge is the age at the server above which a chunk's lateness is not the mesh's fault.
	sourceLateAge = 280 * time.Millisecond
)

// missingChunk is an announced chunk of a tracked stripe that has not arrived.
type missingChunk struct {
	key media.ChunkKey
	// stripes and announceTime are those of its store.Entry.
	stripes      stripe.Mask
	announceTime clock.Instant
	// holder is the supplier that has passed over the chunk although it holds it, or nil. It is asked from holderTime on.
	holder     *Supplier
	holderTime clock.Instant
	// nextAttempt is the local time before which nothing is done about it.
	nextAttempt clock.Instant
	// isCovered is true once a parity of the chunk has been requested.
	isCovered bool
	// isDelayed is true after a DelayNotice, and isRequested once the server has been asked for the chunk itself.
	isDelayed, isRequested bool
	// isOverdue is true once the chunk has been counted against a supplier on the LAN.
	isOverdue bool
}

// precedesEntry reports whether an earlier manifest than that of entry announced the chunk on one of its stripes.
func (missing *missingChunk) precedesEntry(entry *store.Entry) bool {
	return missing.announceTime < entry.AnnounceTime && missing.stripes&entry.Stripes != 0
}

// chunkRepairer requests missing chunks from neighbors and from the server.
type chunkRepairer struct {
	*sharedState
	downlink  *downlinkState
	uplink    *uplinkState
	consumers *consumerSet
	table     *stripeTable
	suppliers *supplierSet

	// group is the parity request being built.
	group wire.ParityRequest
}

func (chunks *chunkRepairer) addMissingChunk(key media.ChunkKey, entry *store.Entry) {
	missing := missingChunk{key: key, stripes: entry.Stripes, announceTime: entry.AnnounceTime}
	if supplier := chunks.table.states[entry.Stripes.GetFirst()].supplier; supplier != nil && supplier.earlyNotices.takeKey(key) {
		chunks.markDelayed(&missing, entry)
	} else {
		missing.nextAttempt = min(chunks.getPullTime(entry), chunks.getRescueTime(entry))
	}
	chunks.table.missing = append(chunks.table.missing, missing)
}

// getPullTime returns the local time from which other neighbors are asked for entry.
func (chunks *chunkRepairer) getPullTime(entry *store.Entry) clock.Instant {
	state := &chunks.table.states[(entry.Stripes & chunks.table.tracked).GetFirst()]
	return chunks.region.ToLocalTime(entry.AnnounceTime).Add(state.lag + pullDelay)
}

// getDeadline returns the local time by which entry must arrive to be on time for this attendee's subtree.
func (chunks *chunkRepairer) getDeadline(entry *store.Entry) clock.Instant {
	return chunks.region.ToLocalTime(entry.CaptureTime).Add(playout.OnTimeLimit - chunks.consumers.getSubtreeAllowance(entry.Stripes))
}

// getRescueTime returns the local time from which the server is asked for entry.
func (chunks *chunkRepairer) getRescueTime(entry *store.Entry) clock.Instant {
	deadline := chunks.getDeadline(entry).Add(-chunks.serverRoundTrip - chunks.config.Settings.RescueMargin)
	// A chunk that was late at the source still takes the mesh, or every attendee would ask at once.
	state := &chunks.table.states[(entry.Stripes & chunks.table.tracked).GetFirst()]
	return max(deadline, chunks.region.ToLocalTime(entry.AnnounceTime).Add(min(state.lag, maxTrustedLag)+requestSlack))
}

func (chunks *chunkRepairer) noteLateChunk(entry *store.Entry) {
	// A planned stripe that the server refuses to repair lacks budget, which the tracker answers.
	index := entry.Stripes.GetFirst()
	isRefused := chunks.now.Sub(chunks.suppliers.retryTimes[chunks.store.Layout.GetClass(index)]) < time.Second &&
		!chunks.table.isRepairedOnLAN(&chunks.table.states[index])
	if entry.AnnounceTime.Sub(entry.CaptureTime) < sourceLateAge && !isRefused && !chunks.table.states[index].isWaitingForSource &&
		!chunks.suppliers.isLateUpstream(&chunks.table.states[index]) {
		chunks.counters.LateChunks++
	}
}

// repairChunks requests the missing chunks that are due, and forgets those that have arrived or expired.
func (chunks *chunkRepairer) repairChunks() {
	remaining := chunks.table.missing[:0]
	for _, missing := range chunks.table.missing {
		if chunks.now >= missing.nextAttempt {
			entry := chunks.table.findMissingEntry(missing.key)
			if entry == nil {
				continue
			}
			if chunks.regionNow.Sub(entry.CaptureTime) > playout.VideoLimit+chunks.store.GetChunkGrace(missing.key)-chunks.serverRoundTrip {
				chunks.noteLateChunk(entry)
				continue
			}
			missing.nextAttempt = chunks.requestChunk(&missing, entry)
		}
		remaining = append(remaining, missing)
	}
	chunks.table.missing = remaining
	chunks.fillGroup()
	chunks.requestParity()
}

// isQueuedAtSupplier reports whether a neighbor is still sending the chunks before entry, and two rescues would still arrive
// before entry is skipped. On weak uplinks the rescues of every key frame of the picture would spend the budget of the seeds.
func (chunks *chunkRepairer) isQueuedAtSupplier(entry *store.Entry, state *stripeState, rescueTime clock.Instant) bool {
	maxWait := playout.VideoLimit - playout.OnTimeLimit - chunks.serverRoundTrip - requestSlack
	return state.supplier != nil && state.isSendingBefore(chunks.now, entry) && chunks.now.Sub(rescueTime) < maxWait
}

// prefersDelayToRescue reports whether the stripe at index is the picture, or a thumbnail beside it in a cell without spare budget.
func (chunks *chunkRepairer) prefersDelayToRescue(index int) bool {
	isShort := chunks.table.tracked.Contains(stripe.Fallback) && !chunks.hasSpareBudget
	return index == stripe.Fallback || isShort && chunks.store.Layout.GetClass(index) == stripe.ThumbnailLevel
}

// isSendingBefore reports whether the stripe flows, and has not passed entry.
func (state *stripeState) isSendingBefore(now clock.Instant, entry *store.Entry) bool {
	return entry.AnnounceTime >= state.newestAnnounce && now.Sub(state.lastDelivery) < silenceTimeout
}

// requestChunk asks a neighbor or the server for a missing chunk, and returns when to look at it again.
func (chunks *chunkRepairer) requestChunk(missing *missingChunk, entry *store.Entry) (nextAttempt clock.Instant) {
	server, index := chunks.suppliers.server, (entry.Stripes & chunks.table.tracked).GetFirst()
	state := &chunks.table.states[index]
	key, rescueTime := missing.key, chunks.getRescueTime(entry)
	if chunks.now >= rescueTime {
		state.lackTime = chunks.now
	}
	if chunks.table.isRepairedOnLAN(state) {
		return chunks.repairOnLAN(missing, entry, state)
	}
	if chunks.downlink.limit > 0 && chunks.suppliers.isQueuedAtDownlink(entry) {
		return chunks.now
	}
	if chunks.prefersDelayToRescue(index) && chunks.isQueuedAtSupplier(entry, state, rescueTime) {
		return chunks.now
	}
	if chunks.now < rescueTime && !missing.isDelayed {
		holder := chunks.getDueHolder(missing)
		if chunks.now >= chunks.getPullTime(entry) {
			holder = cmp.Or(chunks.findHolder(key), holder)
		}
		if holder != nil && chunks.downlink.reserveRepair(defaultChunkBytes) {
			peerlink.Send(chunks.sender, &holder.Link, wire.ChunkRequest{Key: key})
			return min(chunks.now.Add(holder.Link.Session.GetHandshakeRoundTrip()+3*requestSlack), rescueTime)
		}
		return chunks.now
	}
	isBackfilling := server != nil && server.demanded.Contains(index) && !server.granted.Contains(index)
	isReleased := state.planned == wire.NoSupplier && !state.isLeased && state.previous == nil
	if !chunks.suppliers.canRescue(index) || state.isWaitingForSource || isBackfilling || isReleased || chunks.now < chunks.suppliers.retryTimes[chunks.store.Layout.GetClass(index)] {
		return chunks.now
	}
	if chunks.isAheadOfStream(entry, index) || chunks.table.isStartingOnLAN(index) {
		return chunks.now
	}
	if chunks.suppliers.takeRequestToken(index); chunks.coverChunk(missing, entry) {
		return missing.nextAttempt
	}
	if !chunks.downlink.reserveRepair(chunks.downlink.getChunkBytes(index)) {
		return chunks.now
	}
	missing.isRequested, chunks.suppliers.mapsNeededUntil = true, chunks.now.Add(mapInterest)
	server.addRequest(chunks.now, entry.Stripes)
	peerlink.Send(chunks.sender, &server.Link, wire.ChunkRequest{Key: key})
	return chunks.now.Add(chunks.serverRoundTrip + requestSlack + chunks.suppliers.getDownlinkDelay())
}

// noteContiguousChunk records that from holds the missing chunks before entry. They get the time for one Nack, and for
// reordering between the associations of a link.
func (chunks *chunkRepairer) noteContiguousChunk(from *Supplier, entry *store.Entry) {
	for index := range chunks.table.missing {
		if missing := &chunks.table.missing[index]; missing.precedesEntry(entry) && missing.holderTime == 0 && missing.stripes&entry.Stripes&from.granted != 0 {
			missing.holder, missing.holderTime = from, chunks.now.Add(from.Link.Session.GetHandshakeRoundTrip()+requestSlack)
			if !missing.isRequested {
				missing.nextAttempt = min(missing.nextAttempt, missing.holderTime)
			}
		}
	}
}

// getDueHolder returns missing.holder if it may be asked now, and otherwise nil.
func (chunks *chunkRepairer) getDueHolder(missing *missingChunk) *Supplier {
	if holder := missing.holder; holder != nil && !holder.isClosed && chunks.now >= max(missing.holderTime, holder.busyUntil) {
		return holder
	}
	return nil
}

// findHolder returns a random neighbor whose current map lists key.
func (chunks *chunkRepairer) findHolder(key media.ChunkKey) *Supplier {
	var holder *Supplier
	holderCount := 0
	for _, supplier := range chunks.suppliers.neighbors {
		isCurrent := chunks.now.Sub(supplier.mapTime) < mapLifetime || supplier.availability != nil && chunks.isDisabled(settings.StaleMapDefence)
		if isCurrent && chunks.now >= supplier.busyUntil && supplier.availability.HasChunk(key) {
			if holderCount++; holderCount == 1 || chunks.env.Random.IntN(holderCount) == 0 {
				holder = supplier
			}
		}
	}
	return holder
}

func (chunks *chunkRepairer) handleRefusal(from *Supplier, refusal wire.Refusal) {
	retryTime := chunks.now.Add(refusal.RetryAfter)
	if !from.isServer {
		from.busyUntil = retryTime
		for index := range chunks.table.missing {
			if missing := &chunks.table.missing[index]; missing.key == refusal.Key {
				if missing.nextAttempt = chunks.now; refusal.Reason == wire.Unavailable && missing.holder == from {
					missing.holder = nil
				}
			}
		}
		return
	}
	if entry := chunks.store.FindEntry(refusal.Key); entry != nil && entry.Stripes != 0 && refusal.Reason != wire.Unavailable {
		refusal.Stripes = entry.Stripes
	}
	if refusal.Stripes == 0 {
		return
	}
	// What the server refuses for one class, it also refuses for the lower ones.
	for class := chunks.store.Layout.GetClass(refusal.Stripes.GetFirst()); class < stripe.LevelCount; class++ {
		if chunks.suppliers.retryTimes[class] = retryTime; refusal.Reason == wire.Unavailable {
			break
		}
	}
	leases := refusal.Stripes
	if refusal.Reason != wire.AudioLeaseEnded {
		leases &^= stripe.Manifests
	}
	if leases != 0 && refusal.Key == 0 {
		for index := range leases.IterateIndices() {
			chunks.table.states[index].leaseRetryTime = retryTime
		}
		from.granted &^= leases
		chunks.suppliers.sendDemands()
	}
}

// handleDelayNotice makes the rescue of a main chunk due if from supplies it. The notice can overtake the
// chunk's manifest.
func (chunks *chunkRepairer) handleDelayNotice(from *Supplier, notice wire.DelayNotice) {
	if notice.Key.GetKind() != media.MainVideo {
		return
	}
	if chunks.store.FindEntry(notice.Key) == nil {
		from.earlyNotices.addKey(notice.Key)
		return
	}
	entry := chunks.table.findMissingEntry(notice.Key)
	if entry == nil || chunks.table.states[entry.Stripes.GetFirst()].supplier != from {
		return
	}
	for index := range chunks.table.missing {
		if missing := &chunks.table.missing[index]; missing.key == notice.Key && !missing.isDelayed {
			chunks.markDelayed(missing, entry)
			if !missing.isRequested {
				missing.nextAttempt = chunks.requestChunk(missing, entry)
			}
		}
	}
}

// markDelayed accepts a DelayNotice, and counts it against the supplier, which may deliver the chunk all the same.
func (chunks *chunkRepairer) markDelayed(missing *missingChunk, entry *store.Entry) {
	if missing.isDelayed = true; chunks.isSupplierAccountable(entry) {
		chunks.table.states[entry.Stripes.GetFirst()].delayedCount++
	}
}

// cancelChunk tells the supplier not to send a chunk that from has repaired.
func (chunks *chunkRepairer) cancelChunk(from *Supplier, key media.ChunkKey, entry *store.Entry) {
	if supplier := chunks.table.states[entry.Stripes.GetFirst()].supplier; supplier != nil && supplier != from && supplier.granted != 0 {
		peerlink.Send(chunks.sender, &supplier.Link, wire.Cancel{Key: key})
	}
}

// repairOnLAN asks the supplier for a chunk that was lost on the way from it, and returns when to look at it again.
func (chunks *chunkRepairer) repairOnLAN(missing *missingChunk, entry *store.Entry, state *stripeState) (nextAttempt clock.Instant) {
	supplier := state.supplier
	if chunks.now >= chunks.getDeadline(entry) && !missing.isOverdue {
		missing.isOverdue = true
		if chunks.isSupplierAccountable(entry) && supplier.inherited&entry.Stripes == 0 {
			state.delayedCount++
		}
	}
	if chunks.getDueHolder(missing) != supplier {
		return chunks.now
	}
	peerlink.Send(chunks.sender, &supplier.Link, wire.ChunkRequest{Key: missing.key})
	return chunks.now.Add(chunks.uplink.site.roundTrip + requestSlack)
}

// isAheadOfStream reports whether a server on TCP has granted the stripe at index, and has not passed entry. The chunk is then in
// that connection or in the server's backlog, and a second copy would wait behind the first.
func (chunks *chunkRepairer) isAheadOfStream(entry *store.Entry, index int) bool {
	server := chunks.suppliers.server
	return server.isStream() && server.granted.Contains(index) && entry.AnnounceTime >= chunks.table.states[index].newestAnnounce
}
