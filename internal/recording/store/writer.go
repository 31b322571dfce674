package store

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
)

const (
	// groupInterval is the time for which chunks gather before one fsync.
	groupInterval = 50 * time.Millisecond
	// maxPendingBytes bounds the chunks that wait for a slow disk: 30 s of 6 speakers.
	maxPendingBytes   = 32 << 20
	slowDiskThreshold = time.Second
	// diskRetryInterval is the time after a failed request during which the disk is not used.
	diskRetryInterval = 500 * time.Millisecond
	// probeFileName exists only during probeDisk. probeBytes exceeds one group of 12 speakers.
	probeFileName = "disk-probe"
	probeBytes    = 256 << 10
)

// segmentFile is one segment. A file is never appended to after a restart or a failed write, so a torn
// record can only be at its end.
type segmentFile struct {
	log  *meetingLog
	name segment.FileName
	// durable lists the chunks in the first durableBytes.
	durable      ranges.Set
	durableBytes int
	// data and chunks are set while the segment is written or cached. The bodies alias data.
	data   []byte
	chunks []media.Chunk
	salt   segment.Salt
	// durableCount is the number of chunks that are durable.
	durableCount int
	// checksum is the node.DiskChecksum of the first durableBytes. It is unknown for a segment that was recovered
	// from its index, until the scrub has scanned it.
	checksum    uint32
	hasChecksum bool
	// needsSync is true for a recovered segment without an index: after a crash of the process alone, its last
	// records are readable but not yet durable.
	needsSync bool
	// A suspect segment is in scrubState.suspects or scrubState.failed. A removed one is no longer in log.segments.
	isSuspect, isUnreadable, isRemoved bool
	// lost has the chunks that an unreadable segment is known to hold.
	lost ranges.Set
	// err is why the last inspection failed.
	err error
}

// writerState is the group commit. At most one append and its fsync are in flight.
type writerState struct {
	// queue has the segments with pending chunks, oldest first.
	queue        []*segmentFile
	pendingBytes int
	// pendingSince is when the oldest pending chunk arrived, or a later time at which the disk made progress.
	pendingSince, flushTime, retryTime clock.Instant
	isBusy, isProbing                  bool
	// err is the result of the last write.
	err error
}

// appendChunk makes chunk pending, and reports whether it was new and accepted.
func (store *Store) appendChunk(now clock.Instant, log *meetingLog, chunk media.Chunk) bool {
	writer := &store.writer
	if log.isDeleted() || log.accepted.HasCounter(chunk.Stream, chunk.Counter) {
		return false
	}
	if writer.pendingBytes >= maxPendingBytes || now < writer.retryTime {
		store.status.DroppedChunkCount++
		return false
	}
	if log.open == nil || len(log.open.data) >= segment.TargetFileBytes {
		store.openSegment(log)
	}
	file := log.open
	if !slices.Contains(writer.queue, file) {
		writer.queue = append(writer.queue, file)
	}
	if writer.pendingBytes == 0 {
		writer.pendingSince = now
	}
	file.data = segment.AppendRecord(file.data, file.salt, chunk)
	chunk.Body = file.data[len(file.data)-len(chunk.Body):]
	file.chunks = append(file.chunks, chunk)
	log.accepted.AddCounter(chunk.Stream, chunk.Counter)
	writer.pendingBytes += len(chunk.Body)
	if !writer.isBusy {
		writer.flushTime = min(writer.flushTime, now.Add(groupInterval))
	}
	return true
}

func (store *Store) openSegment(log *meetingLog) {
	previous := log.open
	log.open = &segmentFile{log: log, salt: segment.Salt(store.env.Random.Uint32()), hasChecksum: true}
	log.segments = append(log.segments, log.open)
	if previous != nil {
		// A meeting that has filled one segment will fill the next, so the buffer is not grown in steps.
		log.open.data = make([]byte, 0, segment.TargetFileBytes+segment.RecordOverheadBytes+media.MaxBodyBytes)
		if !slices.Contains(store.writer.queue, previous) {
			store.closeSegment(previous)
		}
	}
	log.open.data = segment.AppendHeader(log.open.data, log.open.salt)
}

// sealSegment makes the open segment of log take no more chunks.
func (store *Store) sealSegment(log *meetingLog) {
	file := log.open
	log.open = nil
	if file != nil && !slices.Contains(store.writer.queue, file) {
		store.closeSegment(file)
	}
}

func (log *meetingLog) allocateName() segment.FileName {
	log.nextSequence++
	return segment.FileName{Meeting: log.id, Sequence: log.nextSequence - 1, Type: segment.SegmentFile}
}

// closeSegment writes the index of a segment that has no pending chunks and takes no more.
func (store *Store) closeSegment(file *segmentFile) {
	file.data, file.durable = nil, slices.Clone(file.durable)
	store.cacheSegment(file, file.chunks[:file.durableCount])
	store.writeIndex(file)
}

// writeIndex ignores a failure, after which the next start scans the segment.
func (store *Store) writeIndex(file *segmentFile) {
	data := segment.EncodeIndex(segment.Index{SizeBytes: int64(file.durableBytes), Chunks: file.durable})
	store.env.Disk.Submit(node.DiskRequest{Operation: node.DiskReplace, Name: file.name.GetIndexName().String(), Data: data}, ignoreResult)
}

func ignoreResult(clock.Instant, node.DiskResult) {}

// flushSegment appends the pending chunks of the oldest segment that has any, and syncs it.
func (store *Store) flushSegment(now clock.Instant) {
	writer := &store.writer
	writer.flushTime = clock.Never
	if len(writer.queue) == 0 || writer.isBusy {
		return
	}
	if !store.isListed {
		writer.flushTime = now.Add(groupInterval)
		return
	}
	file := writer.queue[0]
	if file.durableBytes == 0 {
		file.name = file.log.allocateName()
	}
	writer.isBusy = true
	name, endBytes, endCount, startTime := file.name.String(), len(file.data), len(file.chunks), now
	store.appendDurably(name, file.durableBytes, file.data[file.durableBytes:endBytes:endBytes], func(now clock.Instant, err error) {
		writer.isBusy = false
		if err != nil {
			store.handleWriteFailure(now, file, err)
		} else {
			store.commitChunks(file, endBytes, endCount)
		}
		if len(writer.queue) > 0 {
			writer.pendingSince, writer.flushTime = startTime, max(now, startTime.Add(groupInterval))
		}
	})
}

// appendDurably appends data to the file name, which must have sizeBytes, and syncs it. After a failed fsync the kernel may show
// data that is not on the disk, and a second fsync may succeed without writing it, so the file is cut back to sizeBytes.
func (store *Store) appendDurably(name string, sizeBytes int, data []byte, done func(now clock.Instant, err error)) {
	var appendError error
	store.env.Disk.Submit(node.DiskRequest{Operation: node.DiskAppend, Name: name, Data: data, Offset: int64(sizeBytes), IsExclusive: true},
		func(_ clock.Instant, result node.DiskResult) { appendError = result.Err })
	store.env.Disk.Submit(node.DiskRequest{Operation: node.DiskSync, Name: name}, func(now clock.Instant, result node.DiskResult) {
		err := cmp.Or(appendError, result.Err)
		switch {
		case errors.Is(err, node.ErrFileChanged):
			store.scrub.listTime = now
			store.wakeScrub()
			if parsed, isValid := segment.ParseFileName(name); isValid && sizeBytes == 0 {
				store.noteForeignSegment(parsed)
			}
		case err != nil && sizeBytes == 0:
			store.env.Disk.Submit(node.DiskRequest{Operation: node.DiskRemove, Name: name}, ignoreResult)
		case err != nil:
			store.env.Disk.Submit(node.DiskRequest{Operation: node.DiskTruncate, Name: name, Offset: int64(sizeBytes)}, ignoreResult)
		}
		done(now, err)
	})
}

// probeDisk tries a write if the last one has failed and no chunk has caused another. Speakers resend nothing to a failing disk.
func (store *Store) probeDisk(now clock.Instant) {
	writer := &store.writer
	if writer.err == nil || writer.isProbing || len(writer.queue) > 0 || now < writer.retryTime.Add(diskRetryInterval) {
		return
	}
	writer.isProbing = true
	retryTime, removal := writer.retryTime, node.DiskRequest{Operation: node.DiskRemove, Name: probeFileName}
	store.env.Disk.Submit(removal, ignoreResult)
	store.appendDurably(probeFileName, 0, make([]byte, probeBytes), func(_ clock.Instant, err error) {
		writer.isProbing = false
		if err == nil && writer.retryTime == retryTime {
			store.clearWriteError()
		}
	})
	store.env.Disk.Submit(removal, ignoreResult)
}

func (store *Store) clearWriteError() {
	if store.writer.err != nil {
		store.writer.err = nil
		store.env.Logger.Info("recording disk recovered")
	}
}

// commitChunks marks the first endCount chunks of file, which end at endBytes, as durable.
func (store *Store) commitChunks(file *segmentFile, endBytes, endCount int) {
	writer := &store.writer
	file.log.ledger.extent.addChunks(file.chunks[file.durableCount:endCount])
	for _, chunk := range file.chunks[file.durableCount:endCount] {
		file.durable.AddCounter(chunk.Stream, chunk.Counter)
		if !file.log.tombstone.Chunks.HasCounter(chunk.Stream, chunk.Counter) {
			file.log.durable.AddCounter(chunk.Stream, chunk.Counter)
		}
		writer.pendingBytes -= len(chunk.Body)
		store.status.StoredChunkCount++
	}
	file.checksum = node.UpdateChecksum(file.checksum, file.data[file.durableBytes:endBytes])
	file.durableBytes, file.durableCount, file.log.ledger.isDirty = endBytes, endCount, true
	store.clearWriteError()
	writer.queue = writer.queue[1:]
	if endCount < len(file.chunks) {
		writer.queue = append(writer.queue, file)
	} else if file != file.log.open {
		store.closeSegment(file)
	}
}

// handleWriteFailure drops every pending chunk. Their segments are never appended to again.
func (store *Store) handleWriteFailure(now clock.Instant, failed *segmentFile, err error) {
	if store.writer.err == nil {
		store.env.Logger.Error("recording disk failed", "file", failed.name.String(), "error", err)
	}
	store.writer.err, store.writer.retryTime = err, now.Add(diskRetryInterval)
	for _, file := range store.writer.queue {
		store.status.DroppedChunkCount += uint64(len(file.chunks) - file.durableCount)
		log := file.log
		log.accepted = log.durable.GetUnion(log.tombstone.Chunks)
		if file == log.open {
			log.open = nil
		}
		if file.durableBytes > 0 {
			store.closeSegment(file)
		} else {
			store.forgetSegment(file)
		}
	}
	store.writer.queue, store.writer.pendingBytes = nil, 0
	if errors.Is(err, node.ErrFileChanged) && failed.durableBytes > 0 {
		store.rewriteChunks(now, failed)
	}
}

// rewriteChunks appends the durable chunks of a segment that another program has changed to a new one, from memory.
func (store *Store) rewriteChunks(now clock.Instant, changed *segmentFile) {
	chunks, lost := changed.chunks, changed.durable
	store.reportDamage(changed.name.String(), lost.GetCounterCount(), node.ErrFileChanged)
	store.reduceSegment(changed, nil)
	store.noteLostChunks(now, changed.log, lost)
	changed.durableBytes, changed.needsSync, store.writer.retryTime = segment.MaxFileBytes, true, now
	store.suspectSegment(changed)
	for _, chunk := range chunks {
		store.appendChunk(now, changed.log, chunk)
	}
}
