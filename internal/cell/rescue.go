package cell

import (
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/peerlink"
	"example.com/meshrelay/internal/rescue"
	"example.com/meshrelay/internal/store"
	"example.com/meshrelay/internal/stripe"
	"example.com/meshrelay/internal/wire"
)

const (
	// leaseChargeBytes is charged for each new lease, which needs room for at least one chunk.
	leaseChargeBytes = 1200
	// A client's retry hint doubles from minRetryHint to maxRetryHint while refusals continue, so that
	// refusals cannot spend the budget themselves. shareRetryHint is the least after a spent share.
	minRetryHint      = 25 * time.Millisecond
	maxRetryHint      = 800 * time.Millisecond
	maxAudioRetryHint = 200 * time.Millisecond
	shareRetryHint    = 250 * time.Millisecond
	// A client that has requested heavyDemand of a share is rescued after all others. One that passes
	// greedyDemand without asking to join is in no failover, which takes under a second, so its audio comes last too.
	heavyDemand  = 0.5
	greedyDemand = 0.9
	// maxAudioAge is the age of a manifest above which none of its audio can be played.
	maxAudioAge = 600 * time.Millisecond
)

// rescueState is what a client has drawn from the budget outside the plan.
type rescueState struct {
	// Each class has its own share, so that rescues of main video cannot cost a client its last picture
	// or its audio.
	manifestShare, pictureShare, videoShare rescue.Share
	// videoDemand counts all video requested, granted or not.
	videoDemand rescue.Share
	hasSentJoin bool
	// Bit n of servedManifests is set if the manifest with the serial newestServed-n has been rescued.
	servedManifests uint64
	newestServed    uint32
	// refusalExpiry is the end of the last retry hint. No further refusal is sent before it.
	refusalExpiry clock.Instant
	retryHint     time.Duration
}

// markServed reports whether the manifest with serial is rescued for the first time.
func (state *rescueState) markServed(serial uint32) (isFirst bool) {
	if advance := int32(serial - state.newestServed); advance > 0 || state.servedManifests == 0 {
		state.servedManifests, state.newestServed = state.servedManifests<<uint32(advance), serial
	}
	bit := uint64(1) << (state.newestServed - serial)
	isFirst = bit != 0 && state.servedManifests&bit == 0
	state.servedManifests |= bit
	return isFirst
}

// sendManifest reports whether the budget paid for the manifest. A manifest's first push and its first
// request are outside the fair share; with isExtra, it is charged.
func (cell *Cell) sendManifest(attendee *client, record *store.Record, cause wire.Cause, isExtra bool) bool {
	wireBytes, priority := peerlink.GetWireBytes(record.GetItem(), record.Encoded), rescue.AudioPriority
	// A standby client with a subtree is a seed of a failed server. Its subtree waits for its backfill too.
	if cause == wire.SeedCause && !isExtra || cause == wire.LeaseCause && attendee.member == nil && attendee.height > 1 {
		priority = rescue.ControlPriority
	} else if (cause == wire.ServerFedCause && !isExtra || attendee.link.Session.GetEndpoint().IsStream && cause == wire.LeaseCause) && cell.budget.SpendAudioReserve(cell.now, wireBytes) {
		priority = rescue.ReservedAudioPriority
	}
	if attendee.member == nil && !attendee.hasSentJoin && attendee.videoDemand.GetSpentFraction(cell.now) > greedyDemand {
		priority = rescue.ExcessPriority
	}
	if !cell.budget.CanSpend(cell.now, priority, wireBytes) {
		return false
	}
	if cause == wire.RequestCause {
		isExtra = !attendee.markServed(record.Serial)
	}
	if isExtra && !attendee.manifestShare.SpendBytes(cell.now, wireBytes, 1) {
		return false
	}
	cell.sendItem(attendee, record.GetItem(), record.Encoded, cause)
	return true
}

func (cell *Cell) rescueManifests(attendee *client, request wire.ManifestRequest) {
	refusal, sentCount := wire.Refusal{Reason: wire.Unavailable, Stripes: stripe.GetMask(stripe.Base)}, 0
	for record := range cell.store.IterateRecords(max(request.Start, cell.region.ToRegionTime(cell.now).Add(-maxAudioAge)), request.End) {
		if cell.getUnsentBytes(attendee) < maxUnsentBytes && cell.sendManifest(attendee, record, wire.RequestCause, false) {
			sentCount++
		} else {
			refusal.Reason = wire.OverBudget
		}
	}
	cell.counters.AudioRescues += uint64(sentCount)
	if sentCount == 0 || refusal.Reason != wire.Unavailable {
		cell.refuseRequest(attendee, refusal)
	}
}

func (cell *Cell) rescueChunk(attendee *client, key media.ChunkKey, cause wire.Cause) {
	entry, reason := cell.store.FindEntry(key), wire.Unavailable
	if entry != nil && entry.Stripes != 0 && entry.Body != nil {
		item, isAdmitted := store.GetChunkItem(key), false
		if reason = wire.OverBudget; cell.getUnsentBytes(attendee) < maxUnsentVideoBytes {
			reason, isAdmitted = cell.admitRescue(attendee, entry.Stripes.GetFirst(), peerlink.GetWireBytes(item, entry.Body))
		}
		if isAdmitted {
			cell.counters.VideoRescues++
			cell.sendItem(attendee, item, entry.Body, cause)
			return
		}
	}
	cell.refuseRequest(attendee, wire.Refusal{Reason: reason, Key: key})
}

// rescueGroup sends the parity of a group of chunks, on the terms of one rescue. The client has other
// sources for them, so a refusal is left to its next request for a chunk.
func (cell *Cell) rescueGroup(attendee *client, group wire.ParityRequest) {
	var data [media.MaxBodyBytes]byte
	parity, index := wire.Parity{Group: group, Parity: media.Parity{Data: data[:0]}}, 0
	for _, key := range group.GetKeys() {
		entry := cell.store.FindEntry(key)
		if entry == nil || entry.Stripes == 0 || entry.Body == nil {
			return
		}
		index = entry.Stripes.GetFirst()
		parity.AddBody(entry.Body)
	}
	if _, isAdmitted := cell.admitRescue(attendee, index, len(parity.Data)+peerlink.PacketOverheadBytes); isAdmitted {
		cell.counters.VideoRescues++
		cell.sender.SendParity(&attendee.link, parity)
		cell.countMedia(attendee, wire.RequestCause, len(parity.Data))
	}
}

func (cell *Cell) handleNack(attendee *client, nack wire.Nack) {
	for item := range attendee.link.IterateLostItems(nack) {
		if !item.IsManifest() {
			cell.rescueChunk(attendee, item.GetKey(), wire.ResendCause)
		} else if record := cell.store.FindRecord(item); record != nil {
			cell.sendManifest(attendee, record, wire.ResendCause, true)
		}
	}
}

// admitRescue decides whether byteCount of video on the stripe at index may be sent outside the plan,
// and charges the client's share if so. The more attendees the bytes feed, the higher their priority.
func (cell *Cell) admitRescue(attendee *client, index, byteCount int) (reason wire.RefusalReason, isAdmitted bool) {
	weight := 1 + int(min(attendee.height, 1)) // Only a member's descendants are known.
	if attendee.member != nil {
		weight = attendee.member.GetWeight(index)
	}
	priority, share := rescue.LeafRescuePriority, &attendee.videoShare
	isHeavyUser := attendee.videoDemand.AddRequest(cell.now, byteCount) > heavyDemand
	switch {
	case attendee.member == nil && attendee.height <= 1 && index != stripe.Fallback:
		priority = rescue.StandbyPriority
	case isHeavyUser && (index != stripe.Fallback || attendee.member == nil || attendee.member.GetLevel() == stripe.FullLevel):
		priority = rescue.ExcessPriority
	case index == stripe.Fallback:
		priority, share = rescue.PicturePriority, &attendee.pictureShare
		if attendee.height <= 1 {
			priority = cell.getLeafPriority(attendee, priority)
		}
	case weight > 1:
		priority = rescue.RelayRescuePriority
	case cell.budget.HasOutage(cell.now):
		priority = cell.getLeafPriority(attendee, priority)
	}
	if !cell.budget.CanSpend(cell.now, priority, byteCount) {
		return wire.OverBudget, false
	}
	return wire.OverShare, share.SpendBytes(cell.now, byteCount, weight)
}

// refuseRequest adds a jittered retry hint, so that refused clients do not return together. A client
// that ignores the hint gets no answer until it has passed.
func (cell *Cell) refuseRequest(attendee *client, refusal wire.Refusal) {
	if refusal.Reason != wire.Unavailable {
		if cell.counters.Refusals++; attendee.site != nil {
			attendee.site.Refusals++
		}
	}
	if cell.now < attendee.refusalExpiry {
		return
	}
	refusal.RetryAfter = minRetryHint
	if refusal.Reason != wire.Unavailable {
		if attendee.retryHint = min(2*attendee.retryHint, maxRetryHint); cell.now.Sub(attendee.refusalExpiry) > 2*maxRetryHint {
			attendee.retryHint = 0
		}
		attendee.retryHint = max(attendee.retryHint, minRetryHint)
		refusal.RetryAfter = attendee.retryHint
	}
	switch {
	case refusal.Stripes.Contains(stripe.Base):
		refusal.RetryAfter = min(refusal.RetryAfter, maxAudioRetryHint)
	case refusal.Reason == wire.OverShare:
		refusal.RetryAfter = max(refusal.RetryAfter, shareRetryHint)
	case refusal.Reason == wire.OverBudget:
		refusal.RetryAfter += cell.budget.GetWait(rescue.LeafRescuePriority)
	}
	attendee.refusalExpiry = cell.now.Add(min(refusal.RetryAfter, 4*minRetryHint))
	refusal.RetryAfter += time.Duration(cell.env.Random.Int64N(int64(refusal.RetryAfter)))
	peerlink.Send(cell.sender, &attendee.link, refusal)
}
