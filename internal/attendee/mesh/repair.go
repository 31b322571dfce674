package mesh

import (
	"slices"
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

// missingChunk is an announced chunk of a tracked stripe that has not been seen to arrive.
type missingChunk struct {
	key media.ChunkKey
	// nextAttempt is the local time before which nothing is done about it.
	nextAttempt clock.Instant
	// isCovered is true once a parity of the chunk has been requested.
	isCovered bool
	// isDelayed is true after a DelayNotice, and isRequested once the server has been asked for the chunk itself.
	isDelayed, isRequested bool
	// isOverdue is true once the chunk has been counted against a supplier on the LAN.
	isOverdue bool
}

// repairState is what the attendee lacks, and what it has requested.
type repairState struct {
	missing []missingChunk
	// group is the parity request being built, and parities holds the answers that cannot be used yet.
	group    wire.ParityRequest
	parities []wire.Parity
	// roundTrip is the round trip to the server.
	roundTrip time.Duration
	// retryTimes holds the server's retry hint for each class of stripes.
	retryTimes      [stripe.LevelCount]clock.Instant
	mapsNeededUntil clock.Instant

	// manifestInterval and signer come from the newest manifest.
	manifestInterval time.Duration
	signer           uint8
	// transitTime is the recent peak of audio's age at the server.
	transitTime time.Duration
	// The manifests up to rescuedEnd have been requested from the server, and those up to pulledEnd from a
	// neighbor. They are not requested again before the corresponding retry time.
	rescuedEnd, manifestRetryTime clock.Instant
	pulledEnd, pullRetryTime      clock.Instant
	// handoverEnd is the End of the newest manifest at the last change of server, or the Start of repairHandover's last request.
	handoverEnd clock.Instant
}

func (repair *repairState) noteTransit(age time.Duration) {
	repair.transitTime = max(age, repair.transitTime-time.Millisecond)
}

func (mesh *Mesh) addMissingChunk(key media.ChunkKey, entry *store.Entry) {
	missing := missingChunk{key: key}
	if supplier := mesh.stripes[entry.Stripes.GetFirst()].supplier; supplier != nil && supplier.earlyNotices.takeKey(key) {
		mesh.markDelayed(&missing, entry)
	} else {
		missing.nextAttempt = min(mesh.getPullTime(entry), mesh.getRescueTime(entry))
	}
	mesh.repair.missing = append(mesh.repair.missing, missing)
}

// getPullTime returns the local time from which other neighbors are asked for entry.
func (mesh *Mesh) getPullTime(entry *store.Entry) clock.Instant {
	state := &mesh.stripes[(entry.Stripes & mesh.trackedStripes).GetFirst()]
	if state.planned == wire.SwarmSupplier {
		return 0
	}
	return mesh.region.ToLocalTime(entry.AnnounceTime).Add(state.lag + pullDelay)
}

// getSubtreeAllowance returns how much earlier than a leaf this attendee needs the chunks of stripes.
func (mesh *Mesh) getSubtreeAllowance(stripes stripe.Mask) time.Duration {
	if mesh.isDisabled(settings.StormDefence) {
		return 0
	}
	return levelAllowance * time.Duration(mesh.getHeight(stripes))
}

// getDeadline returns the local time by which entry must arrive to be on time for this attendee's subtree.
func (mesh *Mesh) getDeadline(entry *store.Entry) clock.Instant {
	return mesh.region.ToLocalTime(entry.CaptureTime).Add(playout.OnTimeLimit - mesh.getSubtreeAllowance(entry.Stripes))
}

// getRescueTime returns the local time from which the server is asked for entry.
func (mesh *Mesh) getRescueTime(entry *store.Entry) clock.Instant {
	deadline := mesh.getDeadline(entry).Add(-mesh.repair.roundTrip - mesh.config.Settings.RescueMargin)
	// A chunk that was late at the source still takes the mesh, or every attendee would ask at once.
	state := &mesh.stripes[(entry.Stripes & mesh.trackedStripes).GetFirst()]
	return max(deadline, mesh.region.ToLocalTime(entry.AnnounceTime).Add(min(state.lag, maxTrustedLag)+requestSlack))
}

func (mesh *Mesh) noteLateChunk(entry *store.Entry) {
	// A planned stripe that the server refuses to repair lacks budget, which the tracker answers.
	index := entry.Stripes.GetFirst()
	isRefused := mesh.now.Sub(mesh.repair.retryTimes[mesh.store.Layout.GetClass(index)]) < time.Second && mesh.stripes[index].planned != wire.SwarmSupplier
	if entry.AnnounceTime.Sub(entry.CaptureTime) < sourceLateAge && !isRefused {
		mesh.counters.LateChunks++
	}
}

// findMissingEntry returns nil for a chunk that has arrived, has expired or is no longer needed.
func (mesh *Mesh) findMissingEntry(key media.ChunkKey) *store.Entry {
	if entry := mesh.store.FindEntry(key); entry != nil && entry.Body == nil && entry.Stripes&mesh.trackedStripes != 0 {
		return entry
	}
	return nil
}

func (mesh *Mesh) hasMissingChunk(index int) bool {
	return slices.ContainsFunc(mesh.repair.missing, func(missing missingChunk) bool {
		entry := mesh.findMissingEntry(missing.key)
		return entry != nil && entry.Stripes.Contains(index)
	})
}

// repairChunks requests the missing chunks that are due, and forgets those that have arrived or expired.
func (mesh *Mesh) repairChunks() {
	remaining := mesh.repair.missing[:0]
	for _, missing := range mesh.repair.missing {
		if mesh.now >= missing.nextAttempt {
			entry := mesh.findMissingEntry(missing.key)
			if entry == nil {
				continue
			}
			if mesh.regionNow.Sub(entry.CaptureTime) > playout.VideoLimit+mesh.store.GetChunkGrace(missing.key)-mesh.repair.roundTrip {
				mesh.noteLateChunk(entry)
				continue
			}
			missing.nextAttempt = mesh.requestChunk(&missing, entry)
		}
		remaining = append(remaining, missing)
	}
	mesh.repair.missing = remaining
	mesh.fillGroup()
	mesh.requestParity()
}

// requestChunk asks a neighbor or the server for a missing chunk, and returns when to look at it again.
func (mesh *Mesh) requestChunk(missing *missingChunk, entry *store.Entry) (nextAttempt clock.Instant) {
	server, index := mesh.server, (entry.Stripes & mesh.trackedStripes).GetFirst()
	state := &mesh.stripes[index]
	key, rescueTime := missing.key, mesh.getRescueTime(entry)
	if mesh.now >= rescueTime {
		state.lackTime = mesh.now
	}
	if mesh.isRepairedOnLAN(state) {
		return mesh.repairOnLAN(missing, entry, state)
	}
	if mesh.downlink.limit > 0 && mesh.isQueuedAtDownlink(entry) {
		return mesh.now
	}
	if mesh.now < rescueTime && !missing.isDelayed {
		holder := mesh.findHolder(key)
		if holder == nil {
			holder = mesh.findLossySupplier(entry)
		}
		if holder != nil && mesh.reserveRepair(defaultChunkBytes) {
			peerlink.Send(mesh.sender, &holder.Link, wire.ChunkRequest{Key: key})
			return min(mesh.now.Add(holder.Link.Session.GetHandshakeRoundTrip()+3*requestSlack), rescueTime)
		}
		return mesh.now
	}
	isBackfilling := server != nil && server.demanded.Contains(index) && !server.granted.Contains(index)
	isReleased := state.planned == wire.NoSupplier && !state.isLeased && state.previous == nil
	if mesh.isSparingServer(server) || isBackfilling || isReleased || mesh.now < mesh.repair.retryTimes[mesh.store.Layout.GetClass(index)] {
		return mesh.now
	}
	if mesh.isAheadOfStream(entry, state) || mesh.isStartingOnLAN(index) {
		return mesh.now
	}
	if mesh.coverChunk(missing, entry) {
		return missing.nextAttempt
	}
	if !mesh.reserveRepair(mesh.downlink.getChunkBytes(index)) {
		return mesh.now
	}
	missing.isRequested, mesh.repair.mapsNeededUntil = true, mesh.now.Add(mapInterest)
	server.NoteRequest(mesh.now)
	peerlink.Send(mesh.sender, &server.Link, wire.ChunkRequest{Key: key})
	return mesh.now.Add(mesh.repair.roundTrip + requestSlack + mesh.getDownlinkDelay())
}

// findLossySupplier returns the neighbor that has passed over entry and lost a packet since its announcement, or nil.
// The Nack or the resend was then lost too.
func (mesh *Mesh) findLossySupplier(entry *store.Entry) *Supplier {
	state := &mesh.stripes[(entry.Stripes & mesh.trackedStripes).GetFirst()]
	supplier := state.supplier
	if supplier == nil || supplier.lastLoss < entry.AnnounceTime || state.newestAnnounce <= entry.AnnounceTime || mesh.now < supplier.busyUntil {
		return nil
	}
	return supplier
}

// findHolder returns a random neighbor whose current map lists key.
func (mesh *Mesh) findHolder(key media.ChunkKey) *Supplier {
	var holder *Supplier
	holderCount := 0
	for _, supplier := range mesh.suppliers {
		isCurrent := mesh.now.Sub(supplier.mapTime) < mapLifetime || supplier.availability != nil && mesh.isDisabled(settings.StaleMapDefence)
		if isCurrent && mesh.now >= supplier.busyUntil && supplier.availability.HasChunk(key) {
			if holderCount++; holderCount == 1 || mesh.env.Random.IntN(holderCount) == 0 {
				holder = supplier
			}
		}
	}
	return holder
}

func (mesh *Mesh) handleAvailability(from *Supplier, availability *wire.Availability) {
	if from.availability == nil {
		from.availability = new(wire.Availability)
	}
	*from.availability, from.mapTime = *availability, mesh.now
	if !from.isSwarmNeighbor {
		return
	}
	mesh.pullManifests(from)
	mesh.repairChunks()
}

func (mesh *Mesh) handleRefusal(from *Supplier, refusal wire.Refusal) {
	retryTime := mesh.now.Add(refusal.RetryAfter)
	if !from.isServer {
		from.busyUntil = retryTime
		for index := range mesh.repair.missing {
			if missing := &mesh.repair.missing[index]; missing.key == refusal.Key {
				missing.nextAttempt = mesh.now
			}
		}
		return
	}
	if entry := mesh.store.FindEntry(refusal.Key); entry != nil && entry.Stripes != 0 && refusal.Reason != wire.Unavailable {
		refusal.Stripes = entry.Stripes
	}
	if refusal.Stripes == 0 {
		return
	}
	// What the server refuses for one class, it also refuses for the lower ones.
	for class := mesh.store.Layout.GetClass(refusal.Stripes.GetFirst()); class < stripe.LevelCount; class++ {
		if mesh.repair.retryTimes[class] = retryTime; refusal.Reason == wire.Unavailable {
			break
		}
	}
	leases := refusal.Stripes
	if refusal.Reason != wire.AudioLeaseEnded {
		leases &^= stripe.Manifests
	}
	if leases != 0 && refusal.Key == 0 {
		for index := range leases.IterateIndices() {
			mesh.stripes[index].leaseRetryTime = retryTime
		}
		from.granted &^= leases
		mesh.sendDemands()
	}
}
