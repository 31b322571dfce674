package rewind

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/protocol/wire/rewindwire"
)

const (
	// lookaheadSlotCount segments are held from the current one on, and maxLoadingCount of them are fetched at a time.
	lookaheadSlotCount, maxLoadingCount = 5, 2
	// A request is repeated after answerTimeout without progress, and a round reorderDelay after its End or a chunk that followed it.
	answerTimeout, reorderDelay = 500 * time.Millisecond, 40 * time.Millisecond
	// A holder has failed after holderTimeout without progress, and a piece tries maxHolderCount of them.
	holderTimeout, maxHolderCount = 900 * time.Millisecond, 3
	// serverLead is the time in which the server sends a piece of main video with its repairs. A holder has until then.
	serverLead = 1300 * time.Millisecond
	// minHolderTime is what a holder gets after the answer, or for its transfer, even if the piece is due.
	minHolderTime, minTransferTime = 400 * time.Millisecond, 600 * time.Millisecond
	// searchDelay is the time in which a cell's polls are answered.
	searchDelay = 120 * time.Millisecond
	// reducedLead is the time before its slot at which a segment without main video gets the lower quality.
	reducedLead = 500 * time.Millisecond
	// After maxAbandonedCount segments in a row without their main video, none is fetched for reducedDuration.
	maxAbandonedCount, reducedDuration = 2, 5 * time.Second
	// refusalDuration is the mean time until a server without budget is asked again.
	refusalDuration = 1500 * time.Millisecond
	// The server sends up to 1 in minorShareDivisor chunks that a holder lacks, since another link would cost as much.
	minorShareDivisor = 10
)

// demand is where playback is.
type demand struct {
	time time.Duration
	rate float64
	// delay is the time until playback is expected to continue from time. It is negative if that is overdue.
	delay     time.Duration
	isRunning bool
}

// getLead returns the time until slot is needed. A start can need two slots.
func (current *demand) getLead(slot rewindwire.Slot) time.Duration {
	if !current.isRunning {
		slot--
	}
	return current.delay + time.Duration(float64(max(slot.GetStart()-current.time, 0))/current.rate)
}

// fetcher gets the segments ahead of playback: from the cache, else from a holder while there is time, else from the server.
type fetcher struct {
	*sharedState
	cache *cache
	lease *lease
	links *linkSet
	// segments is ordered by slot.
	segments []*segment
	// serverRate is that of the session that began at serverSession.
	serverRate      sourceRate
	serverSession   clock.Instant
	lastTransferID  uint16
	abandonedCount  int
	reducedEnd      clock.Instant
	isSiteCongested bool
}

func (fetcher *fetcher) findSegment(slot rewindwire.Slot) *segment {
	if index := slices.IndexFunc(fetcher.segments, func(other *segment) bool { return other.slot == slot }); index >= 0 {
		return fetcher.segments[index]
	}
	return nil
}

func (fetcher *fetcher) findPiece(isMatch func(part *piece) bool) *piece {
	for _, held := range fetcher.segments {
		if index := slices.IndexFunc(held.pieces, isMatch); index >= 0 {
			return held.pieces[index]
		}
	}
	return nil
}

// isRefused reports whether the server has no budget for a piece without which nothing plays.
func (fetcher *fetcher) isRefused() bool {
	return fetcher.findPiece(func(part *piece) bool {
		return part.id.Part != rewindwire.MainPart && !part.isVerified && part.refusalEnd != 0
	}) != nil
}

func (fetcher *fetcher) dropSegments(isDropped func(held *segment) bool) {
	fetcher.segments = slices.DeleteFunc(fetcher.segments, func(held *segment) bool {
		if !isDropped(held) {
			return false
		}
		for _, part := range held.pieces {
			fetcher.cancelTransfer(part)
		}
		return true
	})
}

// renewPieces extends the pieces that the lease confirms. The others are asked for again, and expire unless the cell confirms them.
func (fetcher *fetcher) renewPieces() {
	for _, held := range fetcher.segments {
		for _, part := range held.pieces {
			if part.descriptor != nil && part.revision == fetcher.lease.known.Revision {
				part.expiry = fetcher.lease.getExpiry()
			} else {
				part.needsAnswer = true
			}
		}
	}
}

func (fetcher *fetcher) noteServerPacket(sessionTime clock.Instant, timestamp uint16) {
	if sessionTime != fetcher.serverSession {
		fetcher.serverSession, fetcher.serverRate = sessionTime, sourceRate{}
	}
	fetcher.serverRate.delay.AddSample(fetcher.now, timestamp)
}

func (fetcher *fetcher) getSourceRate(source *Link) *sourceRate {
	if source == nil {
		return &fetcher.serverRate
	}
	return &source.sourceRate
}

func (fetcher *fetcher) advanceTransfers(current demand) {
	firstSlot, loadingCount := rewindwire.GetSlot(current.time), 0
	fetcher.dropSegments(func(held *segment) bool { return held.slot < firstSlot || held.slot >= firstSlot+lookaheadSlotCount })
	for slot := firstSlot; slot < min(firstSlot+lookaheadSlotCount, fetcher.lease.getEndSlot()); slot++ {
		held := fetcher.findSegment(slot)
		if held == nil && loadingCount >= maxLoadingCount {
			return
		}
		if held == nil {
			held = &segment{slot: slot}
			fetcher.segments = slices.Insert(fetcher.segments, int(slot-firstSlot), held)
		}
		if fetcher.advanceSegment(held, current.getLead(slot), current.isRunning && slot == firstSlot) {
			loadingCount++
		}
	}
}

// advanceSegment reports whether the segment is still being fetched. It is needed after lead.
func (fetcher *fetcher) advanceSegment(held *segment, lead time.Duration, isPlaying bool) (isLoading bool) {
	main := held.findPiece(rewindwire.MainPart)
	switch {
	case main == nil && isPlaying:
		held.isMainAbandoned = true
	case isPlaying && main != nil && !main.isVerified && !held.isMainAbandoned && held.isPlayable(fetcher.now, fetcher.language):
		held.isMainAbandoned = true
		fetcher.cancelTransfer(main)
		if main.refusalEnd == 0 {
			if fetcher.abandonedCount++; fetcher.abandonedCount >= maxAbandonedCount {
				fetcher.reducedEnd = fetcher.now.Add(reducedDuration)
			}
		}
	}
	needsReduced := held.isMainAbandoned || main == nil && fetcher.now < fetcher.reducedEnd
	if !needsReduced {
		main = held.getPiece(rewindwire.MainPart)
		fetcher.advancePiece(main, lead)
		isRefused := main.refusalEnd != 0 && main.transfer == nil
		isLoading, needsReduced = !main.isVerified && !isRefused, main.isEmpty() || !main.isVerified && (isRefused || lead < reducedLead && main.descriptor != nil)
	}
	for _, part := range [...]rewindwire.Part{rewindwire.AudioPart, rewindwire.GetLanguagePart(fetcher.language), rewindwire.ReducedPart} {
		if part != rewindwire.ReducedPart || needsReduced || held.findPiece(part) != nil {
			fetcher.advancePiece(held.getPiece(part), lead)
		}
	}
	return isLoading || !held.isPlayable(fetcher.now, fetcher.language)
}

func (fetcher *fetcher) advancePiece(part *piece, lead time.Duration) {
	if part.needsAnswer && fetcher.now >= part.queryTime {
		part.queryCount++
		part.queryTime = fetcher.now.Add(time.Duration(min(part.queryCount, 4)) * answerTimeout)
		needsHolder := !part.isVerified && part.holderFailureCount < maxHolderCount &&
			(part.descriptor != nil || !fetcher.cache.entries[part.id].isProbablyWhole(part.id.Part))
		fetcher.config.Host.SendToServer(rewindwire.Query{PieceID: fetcher.getPositionID(part), NeedsHolder: needsHolder, FailedHolder: part.failedHolder})
	}
	if part.descriptor == nil || part.isVerified {
		return
	}
	if active := part.transfer; part.holder != nil && (part.holder.isClosed || active != nil && active.source != nil && fetcher.now.Sub(active.progressTime) > holderTimeout) {
		failed := part.holder
		fetcher.links.closeLinks(func(link *Link) bool { return link == failed })
		fetcher.failHolder(part)
	} else if active != nil && active.source != nil && lead < serverLead && part.refusalEnd == 0 &&
		fetcher.now.Sub(active.startTime) > minTransferTime && active.isTooSlow(fetcher.now, part.missingCount, max(lead-reducedLead/2, minHolderTime)) {
		part.holderFailureCount = maxHolderCount
		fetcher.failHolder(part)
	}
	source, active := part.holder, part.transfer
	if isServerSending := active != nil && active.source == nil; source == nil || !source.isEstablished || isServerSending && lead < serverLead && !source.isLocal {
		isHolderExpected := source != nil || part.needsAnswer
		if isHolderExpected && active == nil && (lead > serverLead || fetcher.now.Sub(part.answerTime) < minHolderTime) || fetcher.now < part.refusalEnd {
			return
		}
		source = nil
	}
	switch {
	case fetcher.isSiteCongested && part.id.Part == rewindwire.MainPart && (source == nil || !source.isLocal):
		fetcher.refusePiece(part)
	case active == nil || active.source != source:
		fetcher.startTransfer(part, source)
	case fetcher.now >= active.retryTime:
		active.round++
		fetcher.sendFetch(part)
	}
}

func (fetcher *fetcher) getPositionID(part *piece) rewindwire.PieceID {
	return rewindwire.PieceID{Slot: part.id.Slot + fetcher.lease.known.Origin, Part: part.id.Part}
}

// failHolder asks the cell for another holder, unless the piece has had its share of them.
func (fetcher *fetcher) failHolder(part *piece) {
	fetcher.cancelTransfer(part)
	part.failedHolder, part.holder, part.holderFailureCount = part.holder.peer, nil, part.holderFailureCount+1
	part.needsAnswer, part.queryTime, part.answerTime = true, 0, 0
}

// refusePiece leaves the server alone for a while, and asks for a holder again after that.
func (fetcher *fetcher) refusePiece(part *piece) {
	fetcher.cancelTransfer(part)
	if fetcher.now >= part.refusalEnd {
		part.refusalEnd = fetcher.now.Add(refusalDuration/2 + time.Duration(fetcher.env.Random.Int64N(int64(refusalDuration))))
		part.needsAnswer, part.queryTime, part.holderFailureCount = true, part.refusalEnd.Add(-minHolderTime), 0
	}
}

// startTransfer waits while source sends an earlier piece of main video, so that one rate bounds it.
func (fetcher *fetcher) startTransfer(part *piece, source *Link) {
	if part.id.Part == rewindwire.MainPart && fetcher.findPiece(func(other *piece) bool {
		return other.id.Part == rewindwire.MainPart && other.transfer != nil && other.transfer.source == source && !other.transfer.hasEnded && other.transfer.round == 0
	}) != nil {
		return
	}
	fetcher.cancelTransfer(part)
	fetcher.lastTransferID++
	part.transfer = &transfer{id: fetcher.lastTransferID, source: source, startTime: fetcher.now, progressTime: fetcher.now}
	fetcher.sendFetch(part)
}

func (fetcher *fetcher) sendFetch(part *piece) {
	active := part.transfer
	rate := fetcher.getSourceRate(active.source).getRate(fetcher.config.Settings.Speaker.Bitrate / 8)
	if part.id.Part != rewindwire.MainPart {
		rate /= 3
	} else if active.source == nil || !active.source.isLocal {
		rate = max(rate>>part.rateShift, 1)
	}
	active.hasEnded, active.retryTime = false, fetcher.now.Add(answerTimeout)
	fetcher.sendToSource(active.source, rewindwire.Fetch{
		PieceID: fetcher.getPositionID(part), Version: part.descriptor.GetVersion(), TransferID: active.id, Round: active.round, Rate: rate, Missing: part.getMissingBitmap(),
	})
}

func (fetcher *fetcher) sendToSource(source *Link, fetch rewindwire.Fetch) {
	if source == nil {
		fetcher.config.Host.SendToServer(fetch)
	} else if !source.isClosed {
		source.useTime = fetcher.now
		peerlink.Send(fetcher.config.Sender, &source.link, fetch)
	}
}

func (fetcher *fetcher) cancelTransfer(part *piece) {
	if active := part.transfer; active != nil && !active.hasEnded && part.missingCount > 0 {
		fetcher.sendToSource(active.source, rewindwire.Fetch{TransferID: active.id})
	}
	part.transfer = nil
}

func (fetcher *fetcher) handleAnswer(answer *rewindwire.Answer) error {
	known := &fetcher.lease.known
	part := fetcher.findSegment(answer.Slot - known.Origin).findPiece(answer.Part)
	if part == nil || !part.needsAnswer {
		return nil
	}
	if len(answer.Runs) > 0 && !fetcher.env.Suite.VerifySignature(fetcher.config.Host.GetServerKey(), answer.GetSignedBytes(), answer.Signature) {
		return fmt.Errorf("descriptor of slot %d has an invalid signature, expected one of the attendee's server", answer.Slot)
	}
	// The answer is newer than the lease, so the lease's end is a safe bound for it under any revision.
	part.needsAnswer, part.queryCount, part.queryTime, part.answerTime = false, 0, 0, fetcher.now
	part.revision, part.nextSlot, part.expiry = answer.Revision, answer.NextSlot-known.Origin, fetcher.lease.getExpiry()
	part.rateShift = answer.RateShift
	isNew := part.descriptor == nil || part.descriptor.Digest != answer.Digest
	if isNew {
		fetcher.cancelTransfer(part)
		part.descriptor = &answer.Descriptor
		part.setBodies(fetcher.cache.findBodies(part.id, answer.Runs))
		fetcher.verifyPiece(part)
	}
	switch {
	case part.isVerified || fetcher.lacksLittle(part):
	case answer.Holder.Peer.IsAttendee():
		part.holder = fetcher.links.getHolderLink(&answer.Holder)
	case isNew && fetcher.cache.entries[part.id].isProbablyWhole(part.id.Part):
		part.needsAnswer = true // The query has asked for no holder.
	case isNew && answer.IsSearching:
		part.needsAnswer, part.queryTime = true, fetcher.now.Add(searchDelay)
	}
	return nil
}

func (*fetcher) lacksLittle(part *piece) bool {
	return part.missingCount <= len(part.bodies)/minorShareDivisor
}

// verifyPiece makes a complete piece playable. Of one with a wrong digest it keeps nothing, and has the server send it.
func (fetcher *fetcher) verifyPiece(part *piece) {
	if part.missingCount > 0 {
		return
	}
	if len(part.bodies) > 0 && rewindwire.ComputeDigest(fetcher.env.Suite, part.bodies) != part.descriptor.Digest {
		fetcher.cache.removeEntry(part.id)
		part.setBodies(make([][]byte, len(part.bodies)))
		if part.transfer, part.holder = nil, part.lastSupplier; part.holder != nil {
			corrupt := part.holder
			part.holderFailureCount, part.lastSupplier = maxHolderCount, nil
			fetcher.links.closeLinks(func(link *Link) bool { return link == corrupt })
			fetcher.failHolder(part)
		}
		return
	}
	if part.assembleFrames(); part.id.Part == rewindwire.MainPart {
		if fetcher.abandonedCount = 0; part.transfer != nil {
			fetcher.getSourceRate(part.transfer.source).scaleRate(increaseFactor)
		}
	}
	if part.transfer, part.holder = nil, nil; part.hasTransferredChunks {
		fetcher.cache.addPiece(part.id, part.frames)
	}
}

// handleTransferMessage takes the result of rewindwire.Parse for a message from source, which is nil for the server.
func (fetcher *fetcher) handleTransferMessage(source *Link, parsed wire.Message, err error) error {
	findTransfer := func(id uint16) *piece {
		return fetcher.findPiece(func(part *piece) bool {
			return part.transfer != nil && part.transfer.id == id && part.transfer.source == source
		})
	}
	switch message := parsed.(type) {
	case rewindwire.Chunk:
		if source == nil {
			fetcher.counters.ServerBytes += int64(len(message.Body))
		} else {
			fetcher.counters.PeerBytes += int64(len(message.Body))
		}
		if part := findTransfer(message.TransferID); part != nil {
			fetcher.handleChunk(part, message)
		}
	case rewindwire.End:
		if part := findTransfer(message.TransferID); part != nil && part.transfer.round == message.Round {
			fetcher.handleEnd(part, message.Outcome)
		}
	default:
		return errors.Join(err, wire.ErrUnexpectedType)
	}
	return nil
}

func (fetcher *fetcher) handleChunk(part *piece, chunk rewindwire.Chunk) {
	active := part.transfer
	if int(chunk.Index) >= len(part.bodies) || part.bodies[chunk.Index] != nil || len(chunk.Body) == 0 {
		return
	}
	part.bodies[chunk.Index], part.missingCount, part.hasTransferredChunks = fetcher.env.RetainBytes(chunk.Body), part.missingCount-1, true
	active.receivedCount++
	if active.progressTime, active.retryTime = fetcher.now, fetcher.now.Add(answerTimeout); active.hasEnded {
		active.retryTime = fetcher.now.Add(reorderDelay)
	} else if part.id.Part == rewindwire.MainPart && !fetcher.lacksLittle(part) && fetcher.getSourceRate(active.source).checkQueue(fetcher.now) {
		fetcher.sendFetch(part)
	}
	if active.source != nil {
		part.lastSupplier = active.source
	}
	fetcher.verifyPiece(part)
}

func (fetcher *fetcher) handleEnd(part *piece, outcome rewindwire.Outcome) {
	active := part.transfer
	active.hasEnded, active.retryTime = true, fetcher.now.Add(reorderDelay)
	switch {
	case outcome == rewindwire.Sent:
	case active.source == nil && outcome == rewindwire.OverBudget:
		fetcher.refusePiece(part)
	case active.source == nil:
		part.needsAnswer, active.retryTime = true, fetcher.now.Add(answerTimeout)
	case outcome == rewindwire.Unknown: // The ticket may still be on its way. holderTimeout ends the attempts.
		active.retryTime = fetcher.now.Add(3 * reorderDelay)
	case fetcher.lacksLittle(part):
		part.holder, part.transfer = nil, nil
	case active.round > 0 || active.progressTime == active.startTime:
		fetcher.failHolder(part)
	}
}
