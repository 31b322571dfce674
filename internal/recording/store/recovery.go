package store

import (
	"cmp"
	"slices"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/recording/segment"
)

// listFiles starts the recovery.
func (store *Store) listFiles() {
	store.listRetryTime = clock.Never
	store.env.Disk.Submit(node.DiskRequest{Operation: node.DiskList}, func(now clock.Instant, result node.DiskResult) {
		store.writer.err = result.Err
		if result.Err != nil {
			store.env.Logger.Error("recording directory is unreadable", "error", result.Err)
			store.listRetryTime = now.Add(diskRetryInterval)
			return
		}
		store.isListed = true
		var metadata []segment.FileName
		var stored []*segmentFile
		for _, info := range result.Files {
			name, isValid := segment.ParseFileName(info.Name)
			if !isValid {
				continue
			}
			if name.Type == segment.LedgerFile || name.Type == segment.TombstoneFile {
				metadata = append(metadata, name)
				continue
			}
			// An index precedes its segment in the list. Without the segment, it tells which chunks are lost.
			file := &segmentFile{log: store.getMeeting(name.Meeting), name: name}
			file.name.Type, file.log.nextSequence = segment.SegmentFile, max(file.log.nextSequence, name.Sequence+1)
			file.log.firstNewSequence = file.log.nextSequence
			if len(stored) == 0 || stored[len(stored)-1].name != file.name {
				stored = append(stored, file)
			}
			if info.SizeBytes == node.UnknownSize {
				info.SizeBytes = segment.MaxFileBytes // The inspection reads the whole file.
			}
			if name.Type == segment.SegmentFile {
				stored[len(stored)-1].durableBytes = int(info.SizeBytes)
			}
		}
		store.checkIdentityFiles()
		store.recoverMetadata(now, metadata, stored)
	})
}

// recoverMetadata reads the tombstones and ledgers in names, and then recovers the stored segments.
func (store *Store) recoverMetadata(now clock.Instant, names []segment.FileName, stored []*segmentFile) {
	if len(names) == 0 {
		store.recoverSegments(now, stored)
		return
	}
	name, log := names[0], store.getMeeting(names[0].Meeting)
	log.hasMetadata = true
	request := node.DiskRequest{Operation: node.DiskRead, Name: name.String(), Length: segment.MaxFileBytes}
	store.env.Disk.Submit(request, func(now clock.Instant, result node.DiskResult) {
		var err error
		if name.Type == segment.TombstoneFile {
			var tombstone segment.Tombstone
			tombstone, err = segment.ParseTombstone(result.Data)
			store.applyTombstone(log, tombstone)
			log.durablyDeleted = tombstone.Chunks
			log.storedTombstone = describeMetadata(result.Data, err)
		} else {
			var ledger segment.Ledger
			ledger, err = segment.ParseLedger(result.Data)
			log.seal, log.restore.isRestored = sealState{Seal: ledger.Seal}, ledger.IsRestored
			log.storedLedger = describeMetadata(result.Data, err)
			log.expectChunks(ledger.Missing)
			log.ledger.version1 = ledger.Version1
			log.ledger.recovered, log.ledger.isStored, log.ledger.isFinal = ledger.Held, err == nil, ledger.IsFinal
		}
		if err != nil {
			store.reportDamage(request.Name, 0, cmp.Or(result.Err, err)) // The segments and the siblings restore its contents.
		}
		store.recoverMetadata(now, names[1:], stored)
	})
}

// recoverSegments indexes stored one request at a time, so that new chunks are written in between.
func (store *Store) recoverSegments(now clock.Instant, stored []*segmentFile) {
	if len(stored) == 0 {
		store.finishRecovery(now)
		return
	}
	file := stored[0]
	request := node.DiskRequest{Operation: node.DiskRead, Name: file.name.GetIndexName().String(), Length: segment.MaxFileBytes}
	store.env.Disk.Submit(request, func(now clock.Instant, result node.DiskResult) {
		index, err := segment.ParseIndex(result.Data)
		if err == nil && index.SizeBytes == int64(file.durableBytes) {
			file.durable = slices.Clone(index.Chunks)
			store.addSegment(file)
			store.recoverSegments(now, stored[1:])
			return
		}
		file.lost, file.needsSync, file.isSuspect = index.Chunks, true, true
		store.addSegment(file)
		store.inspectSegment(now, file, func(now clock.Instant) { store.recoverSegments(now, stored[1:]) })
	})
}

func (store *Store) finishRecovery(now clock.Instant) {
	store.isRecovered, store.scrub.deadline, store.ledgerTime = true, now, now
	store.scrub.listTime = now.Add(minListInterval)
	for _, log := range store.meetings {
		lost := log.getLackedChunks(log.ledger.recovered)
		if count := log.ledger.extent.excludeChunksAfterEnd(lost).GetDifference(log.ledger.overdue).GetCounterCount(); count > 0 && store.countUnreadableSegments(log) == 0 {
			store.reportDamage(log.getFileName(segment.LedgerFile), count, errAbsentChunks)
		}
		store.noteLostChunks(now, log, lost)
		log.ledger.isDirty = len(lost) > 0 || log.ledger.isDirty && !slices.Equal(log.ledger.recovered, log.durable)
		log.ledger.recovered = nil
		store.identifyVersion1Chunks(log)
	}
	for _, sibling := range store.siblings {
		sibling.deadline = now
	}
	store.AcceptHandover(store.handover)
}

// addSegment adds a segment that this start has not appended to.
func (store *Store) addSegment(file *segmentFile) {
	file.log.segments = append(file.log.segments, file)
	file.log.addDurableChunks(file)
	if file.hasDeletedChunks() {
		store.suspectSegment(file) // Completes a deletion that a crash interrupted.
	}
}

func (log *meetingLog) addDurableChunks(file *segmentFile) {
	kept := file.durable.GetDifference(log.tombstone.Chunks)
	log.durable.AddSet(kept)
	log.accepted.AddSet(kept)
	log.ledger.isDirty = true
}
