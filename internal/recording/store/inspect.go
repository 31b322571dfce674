package store

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
)

var errAbsentChunks = errors.New("chunks that were written are absent")

// segmentContents is a segment file and its valid chunks.
type segmentContents struct {
	segment.Contents
	data  []byte
	found ranges.Set
}

func (store *Store) readSegment(file *segmentFile, done func(now clock.Instant, contents segmentContents, err error)) {
	request := node.DiskRequest{Operation: node.DiskRead, Name: file.name.String(), Length: min(file.durableBytes, segment.MaxFileBytes)}
	store.env.Disk.Submit(request, func(now clock.Instant, result node.DiskResult) {
		scanned, err := segment.ScanFile(result.Data)
		file.log.ledger.extent.addChunks(scanned.Chunks)
		done(now, segmentContents{Contents: scanned, data: result.Data, found: scanned.GetChunkSet()}, cmp.Or(result.Err, err))
	})
}

func (file *segmentFile) hasDeletedChunks() bool {
	return len(file.durable.GetIntersection(file.log.tombstone.Chunks)) > 0
}

// isObsolete reports whether file can be removed without being read: all its chunks are deleted, or it is
// unreadable and they are in other segments again.
func (file *segmentFile) isObsolete() bool {
	if file.isUnreadable {
		return file.log.isDeleted() || len(file.lost) > 0 && len(file.log.getLackedChunks(file.lost)) == 0
	}
	return len(file.durable) > 0 && len(file.durable.GetDifference(file.log.tombstone.Chunks)) == 0
}

// inspectSegment makes a suspect segment and the store agree. Afterwards the file is durable, holds only valid
// chunks that are not deleted, and has an index; or it is removed; or it is in scrubState.failed.
func (store *Store) inspectSegment(now clock.Instant, file *segmentFile, done func(now clock.Instant)) {
	finish := func(now clock.Instant, err error) {
		scrub := &store.scrub
		scrub.failed = slices.DeleteFunc(scrub.failed, func(candidate *segmentFile) bool { return candidate == file })
		file.err, file.isSuspect = err, err != nil
		if err != nil {
			scrub.failed, scrub.retryTime = append(scrub.failed, file), now.Add(inspectionRetryInterval)
		} else if file.hasDeletedChunks() {
			store.suspectSegment(file) // The tombstone has grown meanwhile.
		}
		done(now)
	}
	switch {
	case file.isRemoved:
		finish(now, nil)
	case file.isObsolete():
		store.removeSegment(file, finish)
	default:
		store.readSegment(file, func(now clock.Instant, contents segmentContents, err error) {
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				store.markUnreadable(now, file, err)
				finish(now, err)
				return
			}
			store.dropLostChunks(now, file, contents, err)
			store.repairSegment(file, contents, finish)
		})
	}
}

// dropLostChunks reports the chunks that file should hold and does not, and has them fetched again.
func (store *Store) dropLostChunks(now clock.Instant, file *segmentFile, contents segmentContents, readError error) {
	log := file.log
	expected := file.durable.GetUnion(file.lost)
	if len(expected) == 0 && !log.ledger.isStored {
		expected = contents.EstimateWrittenChunks()
	}
	lost := expected.GetDifference(contents.found).GetDifference(log.tombstone.Chunks)
	// A segment that was being appended to may end with a torn write, which was never acknowledged.
	if len(lost) > 0 || contents.HasInteriorDamage && file.err == nil {
		store.reportDamage(file.name.String(), lost.GetCounterCount(), cmp.Or(readError, contents.Damage, errAbsentChunks))
	}
	file.lost = file.lost.GetIntersection(contents.found)
	store.reduceSegment(file, file.durable.GetIntersection(contents.found))
	store.noteLostChunks(now, log, lost)
}

func (store *Store) reportDamage(name string, lostChunkCount uint64, err error) {
	store.status.DamagedFileCount++
	store.env.Logger.Error("recording file is damaged; the other servers restore what they hold of it",
		"file", name, "lost_chunk_count", lostChunkCount, "error", err)
}

// reduceSegment replaces the chunks of file by their subset remaining.
func (store *Store) reduceSegment(file *segmentFile, remaining ranges.Set) {
	if slices.Equal(remaining, file.durable) {
		return
	}
	log := file.log
	store.uncacheSegment(file)
	log.accepted = log.accepted.GetDifference(log.durable)
	file.durable, log.durable = remaining, nil
	for _, other := range log.segments {
		log.addDurableChunks(other)
	}
}

// repairSegment makes the valid chunks of contents that are not deleted the durable contents of file.
func (store *Store) repairSegment(file *segmentFile, contents segmentContents, done func(now clock.Instant, err error)) {
	deleted := file.log.tombstone.Chunks
	kept, data := contents.found.GetDifference(deleted), contents.data
	request := node.DiskRequest{Operation: node.DiskSync, Name: file.name.String()}
	switch {
	case len(kept) == 0:
		store.removeSegment(file, done)
		return
	// An fsync that follows a failed one may succeed without writing anything, so an unreadable file is rewritten too.
	case file.isUnreadable || !slices.Equal(kept, contents.found) || contents.HasInteriorDamage:
		chunks := slices.DeleteFunc(contents.Chunks, func(chunk media.Chunk) bool { return deleted.HasCounter(chunk.Stream, chunk.Counter) })
		data = segment.EncodeFile(segment.Salt(store.env.Random.Uint32()), chunks)
		request.Operation, request.Data = node.DiskReplace, data
	}
	isIndexStale := file.needsSync || contents.Damage != nil || len(data) != file.durableBytes
	store.env.Disk.Submit(request, func(now clock.Instant, result node.DiskResult) {
		switch {
		case result.Err == nil:
			store.uncacheSegment(file)
			file.durable, file.durableBytes, file.lost = slices.Clone(kept), len(data), nil
			file.checksum, file.hasChecksum, file.needsSync, file.isUnreadable = node.UpdateChecksum(0, data), true, false, false
			if isIndexStale {
				file.log.addDurableChunks(file)
				store.writeIndex(file)
			}
		case file.needsSync:
			store.markUnreadable(now, file, result.Err)
		}
		done(now, result.Err)
	})
}

// markUnreadable sets the chunks of file aside until it can be read. It may hold the last copy of saved chunks,
// so until then this server is stale, and a pass over its chunks proves nothing to a sibling.
func (store *Store) markUnreadable(now clock.Instant, file *segmentFile, err error) {
	if !file.isUnreadable {
		store.env.Logger.Error("recording segment is unreadable; the server is stale until it is read or restored",
			"file", file.name.String(), "error", err)
	}
	file.lost, file.isUnreadable, file.needsSync = file.lost.GetUnion(file.durable), true, true
	store.reduceSegment(file, nil)
	store.noteLostChunks(now, file.log, file.lost)
}

// removeSegment removes a segment that holds no needed chunk, and its index.
func (store *Store) removeSegment(file *segmentFile, done func(now clock.Instant, err error)) {
	store.env.Disk.Submit(node.DiskRequest{Operation: node.DiskRemove, Name: file.name.GetIndexName().String()}, ignoreResult)
	store.env.Disk.Submit(node.DiskRequest{Operation: node.DiskRemove, Name: file.name.String()},
		func(now clock.Instant, result node.DiskResult) {
			if result.Err == nil {
				store.forgetSegment(file)
			}
			done(now, result.Err)
		})
}

func (store *Store) forgetSegment(file *segmentFile) {
	store.uncacheSegment(file)
	file.durable, file.isRemoved = nil, true
	file.log.segments = slices.DeleteFunc(file.log.segments, func(candidate *segmentFile) bool { return candidate == file })
}
