package store

import (
	"cmp"
	"slices"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/node"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
)

// storedSegment is a segment that the store found at its start.
type storedSegment struct {
	name      segment.FileName
	sizeBytes int64
}

// listFiles starts the recovery.
func (store *Store) listFiles() {
	store.listRetryTime = clock.Never
	store.env.Disk.Submit(node.DiskRequest{Operation: node.DiskList}, func(now clock.Instant, result node.DiskResult) {
		if store.writer.err = result.Err; result.Err != nil {
			store.env.Logger.Error("recording directory is unreadable", "error", result.Err)
			store.listRetryTime = now.Add(diskRetryInterval)
			return
		}
		store.isListed = true
		var stored []storedSegment
		for _, info := range result.Files {
			name, isValid := segment.ParseFileName(info.Name)
			if !isValid {
				continue
			}
			log := store.getMeeting(name.Meeting)
			log.nextSequence = max(log.nextSequence, name.Sequence+1)
			switch name.Type {
			case segment.TombstoneFile:
				store.deleteLog(log, func(error) {}) // Completes a deletion that a crash interrupted.
			case segment.SegmentFile:
				stored = append(stored, storedSegment{name: name, sizeBytes: info.SizeBytes})
			}
		}
		identity := segment.EncodeIdentity(segment.NewIdentity(store.config.Deployment, store.config.ID))
		store.env.Disk.Submit(node.DiskRequest{Operation: node.DiskReplace, Name: segment.IdentityFileName, Data: identity}, ignoreResult)
		store.recoverSegments(now, stored)
	})
}

// recoverSegments indexes stored one request at a time, so that new chunks are written in between.
func (store *Store) recoverSegments(now clock.Instant, stored []storedSegment) {
	if len(stored) == 0 {
		store.isRecovered = true
		for _, sibling := range store.siblings {
			sibling.deadline = now
		}
		return
	}
	file := &segmentFile{log: store.getMeeting(stored[0].name.Meeting), name: stored[0].name, durableBytes: int(stored[0].sizeBytes)}
	addSegment := func(now clock.Instant) {
		if log := file.log; !log.isDeleted && len(file.durable) > 0 {
			// The segments of this start are the last few, and stay last.
			index := len(log.segments)
			for index > 0 && (log.segments[index-1].durableBytes == 0 || log.segments[index-1].name.Sequence > file.name.Sequence) {
				index--
			}
			log.segments = slices.Insert(log.segments, index, file)
			log.durable.AddSet(file.durable)
			log.accepted.AddSet(file.durable)
		}
		store.recoverSegments(now, stored[1:])
	}
	request := node.DiskRequest{Operation: node.DiskRead, Name: file.name.GetIndexName().String(), Length: segment.MaxFileBytes}
	store.env.Disk.Submit(request, func(now clock.Instant, result node.DiskResult) {
		if index, err := segment.ParseIndex(result.Data); err == nil && index.SizeBytes == stored[0].sizeBytes {
			file.durable = slices.Clone(index.Chunks)
			addSegment(now)
			return
		}
		store.indexSegment(file, addSegment)
	})
}

// indexSegment scans a segment that has no valid index. It syncs the file first: after a crash of the
// process alone, the last records are readable but not yet durable.
func (store *Store) indexSegment(file *segmentFile, done func(now clock.Instant)) {
	store.env.Disk.Submit(node.DiskRequest{Operation: node.DiskSync, Name: file.name.String()}, func(now clock.Instant, result node.DiskResult) {
		if result.Err != nil {
			store.noteUnreadableSegment(file, result.Err)
			done(now)
			return
		}
		store.readSegment(file, func(now clock.Instant, _ []media.Chunk, found ranges.Set) {
			if file.durable = found; len(found) > 0 && !file.log.isDeleted {
				store.writeIndex(file)
			}
			done(now)
		})
	})
}

// readSegment passes the valid chunks of file to done. An unreadable file has none.
func (store *Store) readSegment(file *segmentFile, done func(now clock.Instant, chunks []media.Chunk, found ranges.Set)) {
	request := node.DiskRequest{Operation: node.DiskRead, Name: file.name.String(), Length: min(file.durableBytes, segment.MaxFileBytes)}
	store.env.Disk.Submit(request, func(now clock.Instant, result node.DiskResult) {
		scanned, err := segment.ScanChunks(result.Data)
		if err = cmp.Or(result.Err, err); err != nil {
			store.noteUnreadableSegment(file, err)
			done(now, nil, nil)
			return
		}
		chunks := slices.Collect(scanned)
		var found ranges.Set
		for _, chunk := range chunks {
			found.AddCounter(chunk.Stream, chunk.Counter)
		}
		done(now, chunks, found)
	})
}

func (store *Store) noteUnreadableSegment(file *segmentFile, err error) {
	if !file.log.isDeleted {
		store.env.Logger.Error("recording segment is unreadable", "file", file.name.String(), "error", err)
	}
}

// forgetCorruptChunks reduces file's chunks to found, so that reconciliation fetches the others again.
func (store *Store) forgetCorruptChunks(now clock.Instant, file *segmentFile, found ranges.Set) {
	log := file.log
	store.env.Logger.Error("recording segment is corrupt", "file", file.name.String(), "chunk_count", file.durable.GetDifference(found).GetCounterCount())
	pending := log.accepted.GetDifference(log.durable)
	file.durable, log.durable = found, nil
	for _, other := range log.segments {
		log.durable.AddSet(other.durable)
	}
	log.accepted = slices.Clone(log.durable)
	log.accepted.AddSet(pending)
	store.env.Disk.Submit(node.DiskRequest{Operation: node.DiskRemove, Name: file.name.GetIndexName().String()}, ignoreResult)
	store.markStale(now)
}
