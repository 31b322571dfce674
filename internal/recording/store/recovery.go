package store

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/node"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
)

// unreadableRetryInterval is the time between attempts to read a segment that has failed.
const unreadableRetryInterval = time.Second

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
		var stored []*segmentFile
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
				stored = append(stored, &segmentFile{log: log, name: name, durableBytes: int(info.SizeBytes)})
			}
		}
		identity := segment.EncodeIdentity(segment.NewIdentity(store.config.Deployment, store.config.ID))
		store.env.Disk.Submit(node.DiskRequest{Operation: node.DiskReplace, Name: segment.IdentityFileName, Data: identity}, ignoreResult)
		store.recoverSegments(now, stored)
	})
}

// recoverSegments indexes stored one request at a time, so that new chunks are written in between.
func (store *Store) recoverSegments(now clock.Instant, stored []*segmentFile) {
	if len(stored) == 0 {
		store.isRecovered = true
		for _, sibling := range store.siblings {
			sibling.deadline = now
		}
		return
	}
	file := stored[0]
	finishSegment := func(now clock.Instant, err error) {
		if err != nil {
			store.noteUnreadableSegment(now, file, err)
		} else {
			store.addSegment(file)
		}
		store.recoverSegments(now, stored[1:])
	}
	request := node.DiskRequest{Operation: node.DiskRead, Name: file.name.GetIndexName().String(), Length: segment.MaxFileBytes}
	store.env.Disk.Submit(request, func(now clock.Instant, result node.DiskResult) {
		if index, err := segment.ParseIndex(result.Data); err == nil && index.SizeBytes == int64(file.durableBytes) {
			file.durable = slices.Clone(index.Chunks)
			finishSegment(now, nil)
			return
		}
		// After a crash of the process alone, the last records are readable but not yet durable.
		store.indexSegment(file, func([]byte) node.DiskRequest {
			return node.DiskRequest{Operation: node.DiskSync, Name: file.name.String()}
		}, finishSegment)
	})
}

// addSegment makes the chunks of a recovered segment durable ones.
func (store *Store) addSegment(file *segmentFile) {
	log := file.log
	if log.isDeleted || len(file.durable) == 0 {
		return
	}
	// The segments of this start are the last few, and stay last.
	index := len(log.segments)
	for index > 0 && (log.segments[index-1].durableBytes == 0 || log.segments[index-1].name.Sequence > file.name.Sequence) {
		index--
	}
	log.segments = slices.Insert(log.segments, index, file)
	log.durable.AddSet(file.durable)
	log.accepted.AddSet(file.durable)
}

// indexSegment scans file, makes it durable with the result of getSyncRequest, and writes its index.
func (store *Store) indexSegment(file *segmentFile, getSyncRequest func(data []byte) node.DiskRequest, done func(now clock.Instant, err error)) {
	store.readSegment(file, func(now clock.Instant, contents segmentContents, err error) {
		if err != nil || len(contents.found) == 0 || file.log.isDeleted {
			done(now, err)
			return
		}
		store.env.Disk.Submit(getSyncRequest(contents.data), func(now clock.Instant, result node.DiskResult) {
			if result.Err == nil && !file.log.isDeleted {
				file.durable, file.durableBytes = contents.found, len(contents.data)
				store.writeIndex(file)
			}
			done(now, result.Err)
		})
	})
}

// segmentContents is a segment file and its valid chunks, whose bodies alias data.
type segmentContents struct {
	data   []byte
	chunks []media.Chunk
	found  ranges.Set
}

// readSegment passes the contents of file to done. A missing file is empty.
func (store *Store) readSegment(file *segmentFile, done func(now clock.Instant, contents segmentContents, err error)) {
	request := node.DiskRequest{Operation: node.DiskRead, Name: file.name.String(), Length: min(file.durableBytes, segment.MaxFileBytes)}
	store.env.Disk.Submit(request, func(now clock.Instant, result node.DiskResult) {
		scanned, err := segment.ScanChunks(result.Data)
		if err = cmp.Or(result.Err, err); err != nil && !errors.Is(err, fs.ErrNotExist) {
			done(now, segmentContents{}, err)
			return
		}
		contents := segmentContents{data: result.Data, chunks: slices.Collect(scanned)}
		for _, chunk := range contents.chunks {
			contents.found.AddCounter(chunk.Stream, chunk.Counter)
		}
		done(now, contents, nil)
	})
}

// noteUnreadableSegment sets file aside until it can be read. It may hold the last copy of saved chunks, so
// until then this server is stale, and a pass over its chunks proves nothing to a sibling.
func (store *Store) noteUnreadableSegment(now clock.Instant, file *segmentFile, err error) {
	if file.log.isDeleted {
		return
	}
	store.env.Logger.Error("recording segment is unreadable; the server is stale until it is read or removed", "file", file.name.String(), "error", err)
	file.log.segments = slices.DeleteFunc(file.log.segments, func(candidate *segmentFile) bool { return candidate == file })
	if store.unreadable = append(store.unreadable, file); len(store.unreadable) == 1 {
		store.rereadTime = now.Add(unreadableRetryInterval)
	}
}

// rereadSegment tries the first unreadable segment. It rewrites the file, since an fsync that follows a
// failed one may succeed without writing anything.
func (store *Store) rereadSegment() {
	store.rereadTime = clock.Never
	file := store.unreadable[0]
	getReplaceRequest := func(data []byte) node.DiskRequest {
		return node.DiskRequest{Operation: node.DiskReplace, Name: file.name.String(), Data: data}
	}
	store.indexSegment(file, getReplaceRequest, func(now clock.Instant, err error) {
		if store.unreadable = store.unreadable[1:]; err != nil && !file.log.isDeleted {
			store.unreadable, store.rereadTime = append(store.unreadable, file), now.Add(unreadableRetryInterval)
			return
		}
		store.addSegment(file)
		if len(store.unreadable) > 0 {
			store.rereadTime = now
		}
	})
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
