package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/node"
	"example.com/meshrelay/internal/recording/segment"
)

// minIdleBeforeDeletion keeps a mistyped deletion from ending the recording of a running meeting.
const minIdleBeforeDeletion = 5 * time.Second

// ErrMeetingActive reports a deletion of a meeting that is still receiving media.
var ErrMeetingActive = errors.New("the meeting is still being recorded")

// DeleteMeeting removes a meeting's recording from this server, and leaves a tombstone that reconciliation
// passes to the siblings. Nothing is recorded under that name again. It calls done once, in the machine's
// serialized context, after the tombstone is durable and the files are gone.
func (store *Store) DeleteMeeting(now clock.Instant, meeting string, done func(err error)) {
	log := store.getMeeting(segment.GetMeetingID(meeting))
	if idle := now.Sub(store.lastChunkTime); log == store.current && !log.isDeleted && store.lastChunkTime != 0 && idle < minIdleBeforeDeletion {
		done(fmt.Errorf("%w: its last chunk arrived %v ago, expected at least %v", ErrMeetingActive, idle.Round(time.Millisecond), minIdleBeforeDeletion))
		return
	}
	store.deleteLog(log, done)
}

func (store *Store) deleteLog(log *meetingLog, done func(err error)) {
	if log == store.current {
		store.env.Logger.Warn("the current meeting's recording is deleted; nothing is recorded", "meeting", store.config.Meeting)
	}
	store.writer.queue = slices.DeleteFunc(store.writer.queue, func(file *segmentFile) bool { return file.log == log })
	for _, file := range log.segments {
		for _, chunk := range file.chunks[min(file.durableCount, len(file.chunks)):] {
			store.writer.pendingBytes -= len(chunk.Body)
		}
		file.data, file.chunks = nil, nil
	}
	*log = meetingLog{id: log.id, isDeleted: true}
	for index, file := range store.cached {
		if file != nil && file.log == log {
			store.cached[index] = nil
		}
	}
	// The tombstone comes first, so that the next start completes the deletion. A full disk refuses it, so
	// it is written again after the removals, and only that result counts.
	tombstone := node.DiskRequest{
		Operation: node.DiskReplace, Name: segment.FileName{Meeting: log.id, Type: segment.TombstoneFile}.String(), Data: segment.EncodeTombstone(),
	}
	store.env.Disk.Submit(tombstone, ignoreResult)
	store.env.Disk.Submit(node.DiskRequest{Operation: node.DiskList}, func(_ clock.Instant, result node.DiskResult) {
		firstError := result.Err
		for _, info := range result.Files {
			if name, isValid := segment.ParseFileName(info.Name); isValid && name.Meeting == log.id && name.Type != segment.TombstoneFile {
				store.env.Disk.Submit(node.DiskRequest{Operation: node.DiskRemove, Name: info.Name}, func(_ clock.Instant, result node.DiskResult) {
					firstError = cmp.Or(firstError, result.Err)
				})
			}
		}
		store.env.Disk.Submit(tombstone, func(_ clock.Instant, result node.DiskResult) {
			if err := cmp.Or(firstError, result.Err); err != nil {
				done(fmt.Errorf("delete recording: %w", err))
				return
			}
			done(nil)
		})
	})
}
