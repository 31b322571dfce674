package spool

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
)

const (
	// A file takes no more chunks after maxFileBytes or maxFileAge. It is removed once all are saved.
	maxFileBytes = 1 << 20
	maxFileAge   = 10 * time.Second
	// maxFileCount bounds the spool at 8 GiB, about 13 hours of a speaker's streams.
	maxFileCount = 8192
	// backlogFileCount is the number of oldest files that stay in memory to be resent. So do as many of the oldest
	// files that are not deferred.
	backlogFileCount = 2
	// maxResidentBytes bounds memory when the disk fails or falls behind: about 6 minutes of media.
	maxResidentBytes = 64 << 20
	// WriteInterval is about the amount of unsaved media that a crash of the speaker loses.
	WriteInterval      = 100 * time.Millisecond
	writeRetryInterval = time.Second
)

// file is a group of chunks that share a segment on the speaker's disk.
type file struct {
	name string
	salt segment.Salt
	// entries is empty unless isLoaded. It may include saved entries until the next maintainFiles.
	entries []*entry
	// firstAddTime is 0 for a file of an earlier start.
	firstAddTime, lastAddTime clock.Instant
	addedBytes, unsavedBytes  int64
	// minCaptureTime is at or before the capture time of every unsaved chunk of a file of this start.
	minCaptureTime clock.Instant
	// isDeferred is true if the file is closed and all its unsaved entries are deferred.
	isDeferred bool
	// unsavedCount is 0 for a file of an earlier start that is not loaded yet.
	unsavedCount int
	// onAirCount is the part of unsavedCount for which canBeOnAir is true.
	onAirCount int
	// needsRewrite is true after a failed write, which leaves the file's contents unknown.
	isLoaded, isOnDisk, hasUnwrittenEntries, needsRewrite, isDropped bool
}

// fileQueue holds the unsaved chunks, oldest first. It has at most one read or write in flight.
type fileQueue struct {
	env node.Environment
	// namePrefix names the meeting and the speaker; startID makes this start's names unique.
	namePrefix, startID string
	startNonce          uint32
	nextSequence        int
	files               []*file
	// current takes new chunks. It is nil or the last of files.
	current     *file
	provisional provisionalFile
	entries     map[chunkID]*entry
	// saved keeps a reloaded file from reporting chunks as saved a second time.
	saved             ranges.Set
	residentBytes     int64
	isListing, isBusy bool
	nextWriteTime     clock.Instant
	startTime         clock.Instant
	discardedCount    uint64
	damagedCount      int
	hasOverflowed     bool
	// hasReadError is true if the disk can have a file that only a later start will read.
	hasReadError bool
	diskError    string
}

// startListing finds the files with namePrefix, and passes the names of all others to noteOtherFile.
func (queue *fileQueue) startListing(env node.Environment, namePrefix string, noteOtherFile func(name string)) {
	queue.env, queue.entries, queue.namePrefix = env, make(map[chunkID]*entry), namePrefix
	queue.startNonce = env.Random.Uint32()
	queue.startID = fmt.Sprintf("%08x%08x", uint32(env.GetWallTime().Unix()), queue.startNonce)
	if env.Disk == nil {
		return
	}
	queue.isListing = true
	env.Disk.Submit(node.DiskRequest{Operation: node.DiskList}, func(now clock.Instant, result node.DiskResult) {
		queue.isListing, queue.startTime = false, now
		if queue.noteDiskResult("list", result.Err); result.Err != nil {
			queue.noteDamage(queue.namePrefix+"*", result.Err)
			queue.hasReadError = true
		}
		var earlier []*file
		for _, info := range result.Files {
			if strings.HasPrefix(info.Name, queue.namePrefix) && strings.HasSuffix(info.Name, ".seg") {
				earlier = append(earlier, &file{name: info.Name, unsavedBytes: max(info.SizeBytes, 1), isOnDisk: true})
			} else {
				noteOtherFile(info.Name)
			}
		}
		queue.files = append(earlier, queue.files...)
	})
}

// canBeOnAir counts all of an offline epoch as on air, because only the control log can tell.
func canBeOnAir(chunk media.Chunk) bool {
	header, _, _ := media.ParseBody(chunk.Body)
	return header.Mark == media.OnAir || chunk.Stream.Epoch.IsOffline()
}

func (queue *fileQueue) noteDiskResult(operation string, err error) {
	if err == nil {
		queue.diskError = ""
		return
	}
	if queue.diskError == "" {
		queue.env.Logger.Warn("spool disk failed", "operation", operation, "error", err)
	}
	queue.diskError = err.Error()
}

func (queue *fileQueue) noteDamage(name string, err error) {
	queue.damagedCount++
	queue.env.Logger.Error("spool file is damaged or unreadable; its unsaved chunks may be missing from the recording", "file", name,
		"error", err)
}

func (queue *fileQueue) createFile(salt uint32) *file {
	name := fmt.Sprintf("%s%s-%08x.seg", queue.namePrefix, queue.startID, queue.nextSequence)
	queue.nextSequence++
	return &file{name: name, salt: segment.Salt(salt), isLoaded: true}
}

func (queue *fileQueue) openFile(now clock.Instant, created *file) {
	created.firstAddTime, queue.current, queue.files = now, created, append(queue.files, created)
}

func (queue *fileQueue) addChunk(now clock.Instant, chunk media.Chunk, captureTime clock.Instant) {
	if queue.current == nil || queue.current.addedBytes >= maxFileBytes && queue.current != queue.provisional.file {
		queue.openFile(now, queue.createFile(queue.env.Random.Uint32()))
	}
	current := queue.current
	if current.unsavedCount == 0 || captureTime < current.minCaptureTime {
		current.minCaptureTime = captureTime
	}
	current.lastAddTime, current.hasUnwrittenEntries = now, true
	current.addedBytes += int64(segment.RecordOverheadBytes + len(chunk.Body))
	queue.addEntry(&entry{chunk: chunk, file: current, addTime: now, captureTime: captureTime, lastSendTime: now})
}

func (queue *fileQueue) addEntry(added *entry) {
	id := chunkID{added.chunk.Stream, added.chunk.Counter}
	if queue.entries[id] != nil || queue.saved.HasCounter(id.stream, id.counter) {
		return
	}
	queue.entries[id] = added
	added.file.entries = append(added.file.entries, added)
	added.file.unsavedCount++
	if canBeOnAir(added.chunk) {
		added.file.onAirCount++
	}
	added.file.unsavedBytes += int64(len(added.chunk.Body))
	queue.residentBytes += int64(len(added.chunk.Body))
}

func (queue *fileQueue) releaseEntry(released *entry) {
	delete(queue.entries, chunkID{released.chunk.Stream, released.chunk.Counter})
	queue.residentBytes -= int64(len(released.chunk.Body))
}

func (queue *fileQueue) markSaved(saved *entry) {
	queue.releaseEntry(saved)
	queue.saved.AddCounter(saved.chunk.Stream, saved.chunk.Counter)
	saved.isSaved = true
	saved.file.unsavedCount--
	if canBeOnAir(saved.chunk) {
		saved.file.onAirCount--
	}
	saved.file.unsavedBytes -= int64(len(saved.chunk.Body))
}

func (queue *fileQueue) unloadFile(target *file) {
	target.minCaptureTime = target.getOldestCaptureTime()
	for _, unsaved := range target.entries {
		if !unsaved.isSaved {
			queue.releaseEntry(unsaved)
		}
	}
	target.entries, target.isLoaded = nil, false
}

// dropFile forgets target and removes it from the disk. The caller removes it from queue.files.
func (queue *fileQueue) dropFile(target *file) {
	queue.unloadFile(target)
	queue.discardedCount += uint64(target.unsavedCount)
	target.isDropped = true
	if target == queue.current {
		queue.current = nil
	}
	if target.isOnDisk {
		queue.removeFile(target.name)
	}
}

// removeFile ignores a failure, since the next start loads the file, finds it saved and removes it.
func (queue *fileQueue) removeFile(name string) {
	queue.env.Disk.Submit(node.DiskRequest{Operation: node.DiskRemove, Name: name}, func(clock.Instant, node.DiskResult) {})
}

func (queue *fileQueue) discardAll() {
	for _, target := range queue.files {
		queue.dropFile(target)
	}
	queue.files = nil
}

// maintainFiles removes saved files, keeps memory within its bound, and starts the next read or write.
func (queue *fileQueue) maintainFiles(now clock.Instant) {
	if queue.current != nil && now.Sub(queue.current.firstAddTime) > maxFileAge {
		queue.current = nil
	}
	backlogIndex := 0
	for index, target := range queue.files {
		target.entries = slices.DeleteFunc(target.entries, func(candidate *entry) bool { return candidate.isSaved })
		isClosed := target.isLoaded && target != queue.current
		if isClosed {
			target.isDeferred = !slices.ContainsFunc(target.entries, func(candidate *entry) bool { return !candidate.isDeferred })
		}
		isInBacklog := !target.isDeferred && backlogIndex < backlogFileCount
		if isInBacklog {
			backlogIndex++
		}
		// The oldest files are the backlog again as soon as a second server takes chunks.
		isResident := isInBacklog || index < backlogFileCount
		switch {
		case isClosed && target.unsavedCount == 0:
			queue.dropFile(target)
		case index < len(queue.files)-maxFileCount:
			queue.hasOverflowed = true
			queue.dropFile(target)
		case isClosed && target.hasUnwrittenEntries && queue.residentBytes > maxResidentBytes:
			queue.env.Logger.Error("unsaved chunks discarded", "chunk_count", target.unsavedCount, "disk_error", queue.diskError)
			queue.hasOverflowed = true
			queue.dropFile(target)
		case isClosed && !target.hasUnwrittenEntries && !isResident && now.Sub(target.lastAddTime) > liveWindow:
			queue.unloadFile(target)
		}
	}
	queue.files = slices.DeleteFunc(queue.files, func(candidate *file) bool { return candidate.isDropped })
	if queue.env.Disk == nil || queue.isListing || queue.isBusy || queue.provisional.isReplacing {
		return
	}
	backlog := queue.getBacklogFiles()
	if index := slices.IndexFunc(backlog, func(candidate *file) bool { return !candidate.isLoaded }); index >= 0 {
		queue.loadFile(backlog[index])
	} else if index := slices.IndexFunc(queue.files, hasUnwrittenEntries); index >= 0 && now >= queue.nextWriteTime {
		queue.writeFile(now, queue.files[index])
	}
}

// getBacklogFiles returns the oldest files that are not deferred.
func (queue *fileQueue) getBacklogFiles() (backlog []*file) {
	for _, source := range queue.files {
		if len(backlog) == backlogFileCount {
			break
		}
		if !source.isDeferred {
			backlog = append(backlog, source)
		}
	}
	return backlog
}

// hasBacklog reports whether a chunk from before the last liveWindow is neither saved nor deferred.
func (queue *fileQueue) hasBacklog(now clock.Instant) bool {
	return slices.ContainsFunc(queue.getBacklogFiles(), func(source *file) bool {
		return !source.isLoaded || slices.ContainsFunc(source.entries, func(candidate *entry) bool {
			return !candidate.isSaved && !candidate.isDeferred && (candidate.addTime == 0 || now.Sub(candidate.addTime) > liveWindow)
		})
	})
}

func (queue *fileQueue) resumeDeferredChunks() {
	for _, target := range queue.files {
		target.isDeferred = false
		for _, unsaved := range target.entries {
			unsaved.isDeferred = false
		}
	}
}

func hasUnwrittenEntries(target *file) bool {
	return target.hasUnwrittenEntries && len(target.entries) > 0
}

func (queue *fileQueue) loadFile(target *file) {
	queue.isBusy = true
	request := node.DiskRequest{Operation: node.DiskRead, Name: target.name, Length: 2 * MaxProvisionalBytes}
	queue.env.Disk.Submit(request, func(_ clock.Instant, result node.DiskResult) {
		queue.isBusy = false
		if target.isDropped {
			return
		}
		expectedCount := target.unsavedCount
		target.isLoaded, target.unsavedCount, target.onAirCount, target.unsavedBytes = true, 0, 0, 0
		contents, err := segment.ScanFile(result.Data)
		if err = cmp.Or(result.Err, err); err != nil {
			queue.noteDiskResult("read", err)
			queue.noteDamage(target.name, err)
			target.isOnDisk, queue.hasReadError = false, true // Leaves the file for the next start.
			queue.discardedCount += uint64(max(expectedCount, 1))
			return
		}
		if contents.Damage != nil {
			queue.noteDamage(target.name, contents.Damage)
		}
		for _, chunk := range contents.Chunks {
			queue.addEntry(&entry{chunk: chunk, file: target, isWritten: true})
		}
		queue.discardedCount += uint64(max(expectedCount-target.unsavedCount, 0))
	})
}

// appendRecords appends the entries that the disk lacks to data, and marks them as written.
func (source *file) appendRecords(data []byte) []byte {
	for _, unsaved := range source.entries {
		if source.needsRewrite || !unsaved.isWritten {
			data, unsaved.isWritten = segment.AppendRecord(data, source.salt, unsaved.chunk), true
		}
	}
	return data
}

// writeFile makes target's unsaved entries durable.
func (queue *fileQueue) writeFile(now clock.Instant, target *file) {
	request := node.DiskRequest{Operation: node.DiskAppend, Name: target.name}
	if target.needsRewrite {
		request.Operation = node.DiskReplace
	}
	if target.needsRewrite || !target.isOnDisk {
		request.Data = segment.AppendHeader(nil, target.salt)
	}
	request.Data = target.appendRecords(request.Data)
	addedBytes := target.addedBytes
	target.isOnDisk, queue.isBusy = true, true
	if target == queue.current {
		queue.nextWriteTime = now.Add(WriteInterval)
	}
	var writeError error
	queue.env.Disk.Submit(request, func(_ clock.Instant, result node.DiskResult) { writeError = result.Err })
	queue.env.Disk.Submit(node.DiskRequest{Operation: node.DiskSync, Name: target.name}, func(now clock.Instant, result node.DiskResult) {
		err := cmp.Or(writeError, result.Err)
		queue.noteDiskResult("write", err)
		queue.isBusy, target.needsRewrite = false, err != nil
		target.hasUnwrittenEntries = err != nil || target.addedBytes != addedBytes
		if err != nil {
			queue.nextWriteTime = now.Add(writeRetryInterval)
		}
	})
}

// selectWindows appends the newest entries of the last liveWindow to live, and the oldest other entries
// to backlog. It follows maintainFiles, so no entry is saved.
func (queue *fileQueue) selectWindows(now clock.Instant, live, backlog []*entry) (newLive, newBacklog []*entry) {
newest:
	for _, source := range slices.Backward(queue.files) {
		for _, unsaved := range slices.Backward(source.entries) {
			if unsaved.addTime == 0 || now.Sub(unsaved.addTime) > liveWindow || len(live) == maxWindowChunkCount {
				break newest
			}
			live = append(live, unsaved)
		}
	}
	slices.Reverse(live)
	for _, source := range queue.getBacklogFiles() {
		for _, unsaved := range source.entries {
			if len(backlog) == maxWindowChunkCount || len(live) > 0 && (unsaved == live[0] || unsaved.addTime > live[0].addTime) {
				return live, backlog
			}
			if !unsaved.isDeferred {
				backlog = append(backlog, unsaved)
			}
		}
	}
	return live, backlog
}

func (queue *fileQueue) getUnsavedBytes() int64 {
	var total int64
	for _, source := range queue.files {
		total += source.unsavedBytes
	}
	return total
}

func (queue *fileQueue) getMaxUnwrittenBytes() (total int64) {
	for _, source := range queue.files {
		if source.hasUnwrittenEntries {
			total += source.unsavedBytes
		}
	}
	return total
}

func (source *file) hasUnwrittenOnAirEntries() bool {
	return source.hasUnwrittenEntries && source.onAirCount > 0
}

// getOldestCaptureTime returns a time before which no unsaved chunk of a file of this start was captured.
func (source *file) getOldestCaptureTime() clock.Instant {
	if !source.isLoaded {
		return source.minCaptureTime
	}
	oldestTime := clock.Never
	for _, unsaved := range source.entries {
		if !unsaved.isSaved {
			oldestTime = min(oldestTime, max(unsaved.captureTime, source.minCaptureTime))
		}
	}
	return oldestTime
}

// getOldestCaptureTime returns a time before which no unsaved chunk was captured, or now if
// there is none. For a chunk of an earlier start it returns the time of this start.
func (queue *fileQueue) getOldestCaptureTime(now clock.Instant) (oldestTime clock.Instant, isOfEarlierStart bool) {
	oldestTime = now
	for _, source := range queue.files {
		if source.unsavedBytes == 0 {
			continue
		}
		if source.firstAddTime == 0 {
			return queue.startTime, true
		}
		oldestTime = min(oldestTime, source.getOldestCaptureTime())
	}
	return oldestTime, queue.isListing
}
