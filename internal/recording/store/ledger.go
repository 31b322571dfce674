package store

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
)

const (
	// ledgerInterval is the most by which a ledger on the disk lags.
	ledgerInterval = time.Second
	// overdueInterval is the time for which a server may lack an acknowledged chunk before it reports that.
	overdueInterval = 5 * time.Second
)

// ledgerState is what a server knows to be acknowledged of one meeting, besides its durable chunks.
type ledgerState struct {
	// expected has chunks that this server has lost, that a sibling has listed, or that a speaker counts as saved.
	expected ranges.Set
	// aging is what was missing at the last check, and overdue what was lost or missing at the last two.
	aging, overdue ranges.Set
	extent         extentState
	// recovered is what the ledger listed as held at the start. It is nil once the recovery has ended.
	recovered ranges.Set
	// version1 is segment.Ledger.Version1.
	version1 ranges.Set
	// isStored is true if the disk had a ledger at the start.
	isStored, isDirty, isWriting bool
	isFinal                      bool
}

func (log *meetingLog) expectChunks(chunks ranges.Set) {
	if added := log.getLackedChunks(chunks).GetDifference(log.ledger.expected); len(added) > 0 && !log.isDeleted() {
		log.ledger.expected.AddSet(added)
		log.ledger.isDirty = true
	}
}

// getMissingChunks returns the acknowledged chunks that this server lacks.
func (log *meetingLog) getMissingChunks() ranges.Set { return log.getLackedChunks(log.ledger.expected) }

// noteLostChunks records that chunks are no longer on this server's disk. Reconciliation fetches them again.
func (store *Store) noteLostChunks(now clock.Instant, log *meetingLog, chunks ranges.Set) {
	if len(log.getLackedChunks(chunks)) > 0 && !log.isDeleted() {
		log.expectChunks(chunks)
		log.ledger.overdue.AddSet(log.ledger.extent.excludeChunksAfterEnd(chunks))
		log.ledger.isDirty = true
		store.markStale(now)
	}
}

// maintainLedgers writes the ledgers and tombstones that have changed, and updates the overdue chunks.
func (store *Store) maintainLedgers(now clock.Instant) {
	store.ledgerTime = now.Add(ledgerInterval)
	isCheckDue := now >= store.overdueTime
	if isCheckDue {
		store.overdueTime = now.Add(overdueInterval)
	}
	for _, log := range store.meetings {
		log.ledger.expected = log.getMissingChunks()
		if isCheckDue {
			store.updateOverdueChunks(log)
		}
		store.updateFinalFlag(log)
		store.deleteVersion1Chunks(log)
		store.deleteUnlistedChunks(log)
		store.updateSeal(now, log)
		if log.isTombstoneDirty {
			store.writeTombstone(log, func(error) {})
		}
		if log.ledger.isDirty && !log.ledger.isWriting {
			store.writeLedger(log)
		}
	}
	store.sendSeals(now)
}

// updateFinalFlag maintains segment.Ledger.IsFinal. A later start is stale, and keeps the flag.
func (store *Store) updateFinalFlag(log *meetingLog) {
	if log == store.current && !store.isPhaseKnown {
		return
	}
	if isFinal := store.isOver(log) && (log.ledger.isFinal || !store.isStale()); isFinal != log.ledger.isFinal {
		log.ledger.isFinal, log.ledger.isDirty = isFinal, true
	}
}

func (store *Store) updateOverdueChunks(log *meetingLog) {
	ledger := &log.ledger
	previous := ledger.overdue
	ledger.overdue, ledger.aging = ledger.expected.GetIntersection(ledger.aging.GetUnion(previous)), ledger.expected.GetUnion(nil)
	ledger.overdue = ledger.extent.excludeChunksAfterEnd(ledger.overdue)
	switch name := log.getFileName(segment.LedgerFile); {
	case len(previous) == 0 && len(ledger.overdue) > 0:
		store.env.Logger.Warn("acknowledged chunks are missing on this server", "file", name, "chunk_count", ledger.overdue.GetCounterCount())
	case len(previous) > 0 && len(ledger.overdue) == 0:
		store.env.Logger.Info("missing chunks are restored", "file", name)
	}
}

func (log *meetingLog) getFileName(fileType segment.FileType) string {
	return segment.FileName{Meeting: log.id, Type: fileType}.String()
}

func (store *Store) writeLedger(log *meetingLog) {
	ledger := segment.Ledger{Held: log.durable, Missing: log.getMissingChunks(), IsFinal: log.ledger.isFinal, Version1: log.ledger.version1}
	if !log.isDeleted() {
		ledger.Seal, ledger.IsRestored = log.seal.Seal, log.restore.isRestored
	}
	request := node.DiskRequest{Operation: node.DiskRemove, Name: log.getFileName(segment.LedgerFile)}
	if !ledger.IsEmpty() {
		request.Operation, request.Data = node.DiskReplace, segment.EncodeLedger(ledger)
	}
	log.ledger.isDirty, log.ledger.isWriting = false, true
	store.env.Disk.Submit(request, func(_ clock.Instant, result node.DiskResult) {
		log.ledger.isDirty, log.ledger.isWriting = log.ledger.isDirty || result.Err != nil, false
		log.storedLedger = describeMetadata(request.Data, result.Err)
	})
}
