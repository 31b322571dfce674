package store

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/recording/segment"
)

const (
	// scrubStepInterval is the time between the checks of two segments: 40 MB/s.
	scrubStepInterval = 100 * time.Millisecond
	// A round over all segments is followed by a pause of scrubPauseFactor times its duration, and of at
	// least minScrubPause. That makes 8 MB/s on average.
	scrubPauseFactor = 4
	minScrubPause    = 5 * time.Second
	// The directory is listed every minListInterval, plus listIntervalPerFile so that a large one costs
	// under 1% of the disk's time.
	minListInterval     = 5 * time.Second
	listIntervalPerFile = time.Millisecond
	// inspectionRetryInterval is the time between attempts at segments whose inspection has failed.
	inspectionRetryInterval = time.Second
)

// scrubState is the background check of the segments. At most one of its steps is in flight.
type scrubState struct {
	// suspects wait for inspectSegment, and failed for another attempt at retryTime.
	suspects, failed []*segmentFile
	// round has the segments that the current round has yet to check.
	round                                               []*segmentFile
	deadline, roundStart, stepTime, listTime, retryTime clock.Instant
	isBusy                                              bool
}

// suspectSegment has file inspected as soon as it has no pending chunks.
func (store *Store) suspectSegment(file *segmentFile) {
	if file.isSuspect || file.isRemoved {
		return
	}
	if file == file.log.open {
		store.sealSegment(file.log)
	}
	file.isSuspect, store.scrub.suspects = true, append(store.scrub.suspects, file)
	store.wakeScrub()
}

func (store *Store) wakeScrub() {
	if store.isRecovered && !store.scrub.isBusy {
		store.scrub.deadline = 0
	}
}

// advanceScrub starts the most urgent step.
func (store *Store) advanceScrub(now clock.Instant) {
	scrub := &store.scrub
	store.finishDeletions()
	scrub.isBusy, scrub.deadline = true, clock.Never
	finishStep := func(now clock.Instant) { scrub.isBusy, scrub.deadline = false, now }
	index := slices.IndexFunc(scrub.suspects, func(file *segmentFile) bool { return !slices.Contains(store.writer.queue, file) })
	switch {
	case index >= 0:
		file := scrub.suspects[index]
		scrub.suspects = slices.Delete(scrub.suspects, index, index+1)
		store.inspectSegment(now, file, finishStep)
	case len(scrub.failed) > 0 && now >= scrub.retryTime:
		store.inspectSegment(now, scrub.failed[0], finishStep)
	case now >= scrub.listTime:
		store.checkIdentityFiles()
		store.checkFileSizes(finishStep)
	case now >= scrub.stepTime:
		store.checkNextSegment(now, finishStep)
	default:
		scrub.isBusy, scrub.deadline = false, min(scrub.listTime, scrub.stepTime)
		if len(scrub.failed) > 0 {
			scrub.deadline = min(scrub.deadline, scrub.retryTime)
		}
		if len(scrub.suspects) > 0 {
			scrub.deadline = now.Add(groupInterval)
		}
	}
}

func (store *Store) getWrittenSegments() (files []*segmentFile) {
	for _, log := range store.meetings {
		for _, file := range log.segments {
			if file.durableBytes > 0 {
				files = append(files, file)
			}
		}
	}
	return files
}

// checkFileSizes finds the segments that were removed or truncated, and those that another program has added.
func (store *Store) checkFileSizes(done func(now clock.Instant)) {
	files, deletionCount := store.getWrittenSegments(), len(store.deletions)
	// The disk keeps the order of requests, so the list shows every write that has completed by its callback.
	store.env.Disk.Submit(node.DiskRequest{Operation: node.DiskList}, func(now clock.Instant, result node.DiskResult) {
		for _, file := range files {
			if info, isFound := findListedFile(result.Files, file.name.String()); result.Err == nil && (!isFound || info.SizeBytes < int64(file.durableBytes)) {
				store.suspectSegment(file)
			}
		}
		if result.Err == nil {
			store.checkMetadataFiles(result.Files)
		}
		for _, info := range result.Files {
			name, isValid := segment.ParseFileName(info.Name)
			if isValid && name.Type == segment.SegmentFile && store.peekMeeting(name.Meeting).isForeignSegment(name) {
				store.noteForeignSegment(name)
			}
		}
		store.scrub.listTime = now.Add(minListInterval + time.Duration(len(result.Files))*listIntervalPerFile)
		for index := range store.deletions[:deletionCount] {
			store.deletions[index].isListed = true
		}
		if len(store.deletions) > deletionCount {
			store.scrub.listTime = now
		}
		done(now)
	})
}

// isForeignSegment reports whether the listed segment name is one that this server has not written yet, or has deleted.
func (log *meetingLog) isForeignSegment(name segment.FileName) bool {
	return name.Sequence >= log.nextSequence || (log.isDeleted() || len(log.tombstone.Chunks) > 0) &&
		!slices.ContainsFunc(log.segments, func(file *segmentFile) bool { return file.name == name })
}

// noteForeignSegment keeps new segments clear of one that another program has added, as by restoring a backup.
func (store *Store) noteForeignSegment(name segment.FileName) {
	log := store.getMeeting(name.Meeting)
	if !log.hasForeignSegments {
		store.env.Logger.Error("a segment was copied into the data directory of the running server; restart the server to load it", "file", name.String())
	}
	log.hasForeignSegments, log.nextSequence = true, max(log.nextSequence, name.Sequence+1)
}

// checkNextSegment compares one segment with its checksum. A round starts with the newest segments.
func (store *Store) checkNextSegment(now clock.Instant, done func(now clock.Instant)) {
	scrub := &store.scrub
	if len(scrub.round) == 0 {
		scrub.round, scrub.roundStart = store.getWrittenSegments(), now
	}
	var file *segmentFile
	if last := len(scrub.round) - 1; last >= 0 {
		file, scrub.round = scrub.round[last], scrub.round[:last]
	}
	scrub.stepTime = now.Add(scrubStepInterval)
	if len(scrub.round) == 0 {
		scrub.round, scrub.stepTime = nil, now.Add(max(minScrubPause, scrubPauseFactor*now.Sub(scrub.roundStart)))
	}
	switch {
	case file == nil || file.isRemoved || file.isSuspect:
		done(now)
	case !file.hasChecksum:
		store.suspectSegment(file)
		done(now)
	default:
		expected := file.checksum
		request := node.DiskRequest{Operation: node.DiskChecksum, Name: file.name.String(), Length: file.durableBytes}
		store.env.Disk.Submit(request, func(now clock.Instant, result node.DiskResult) {
			if result.Err != nil || result.Checksum != expected {
				store.suspectSegment(file)
			}
			done(now)
		})
	}
}

// countUnreadableSegments counts those of log, or of all meetings if log is nil.
func (store *Store) countUnreadableSegments(log *meetingLog) (count int) {
	for _, file := range store.scrub.failed {
		if file.isUnreadable && (log == nil || file.log == log) {
			count++
		}
	}
	return count
}
