package store

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
)

// The name of a meeting that was deleted before its end can be used again. A server that runs it reopens the tombstone.
// If it reaches no holder of the tombstone, it leaves isolation notes, for which the holders reopen it when they return.

// isolationNoteInterval is the minimum time between two isolation notes.
const isolationNoteInterval = time.Second

// minIsolationDuration ignores lost packets. A sibling that has answered needs a restart and a deletion to get a new tombstone.
const minIsolationDuration = 5 * time.Second

type isolationState struct {
	noteCount               uint32
	startTime, nextNoteTime clock.Instant
}

// reopenCurrentMeeting resumes the recording of a meeting that has run since its deletion.
func (store *Store) reopenCurrentMeeting() {
	if log := store.current; store.isPhaseKnown && (store.phase != control.Ended || log.tombstone.Timing == segment.BeforeEnd) {
		store.reopenMeeting(log)
	}
}

func (store *Store) reopenMeeting(log *meetingLog) {
	if log.isDeleted() {
		store.env.Logger.Info("a meeting with a deleted recording runs again, and is recorded", "file", log.getFileName(segment.TombstoneFile))
		store.mergeTombstone(log, segment.Tombstone{Generation: log.tombstone.Generation + 1})
	}
}

// noteIsolation adds an isolation note if a sibling can hold a tombstone that this server would have to reopen.
func (store *Store) noteIsolation(now clock.Instant) {
	isUnreachable := func(sibling *siblingState) bool {
		return sibling.replyTime == 0 || now.Sub(sibling.replyTime) >= minIsolationDuration
	}
	state := &store.isolation
	if now >= state.nextNoteTime && store.isPhaseKnown && store.phase != control.Ended && slices.ContainsFunc(store.siblings, isUnreachable) {
		store.appendChunk(now, store.current, store.recorder.CreateIsolationNote(state.noteCount))
		state.noteCount, state.nextNoteTime = state.noteCount+1, now.Add(isolationNoteInterval)
	}
}

// noteIdleIsolation adds one isolation note for each outage of a sibling, since a meeting without chunks still has a report.
func (store *Store) noteIdleIsolation(now clock.Instant) {
	lacksNote := func(sibling *siblingState) bool {
		outageTime := max(sibling.replyTime, store.isolation.startTime).Add(minIsolationDuration)
		return now >= outageTime && store.isolation.nextNoteTime <= outageTime
	}
	if slices.ContainsFunc(store.siblings, lacksNote) {
		store.noteIsolation(now)
	}
}

// NoteAudience tells the store that the server has an attendee. A live meeting then has a report, so its first isolation note
// does not wait for minIsolationDuration.
func (store *Store) NoteAudience(now clock.Instant) {
	if store.isRecovered && store.phase == control.Live && store.isolation.noteCount == 0 {
		store.noteIsolation(now)
	}
}

// canFollowDeletion reports whether chunks can include a use of the meeting's name after the deletion that left tombstone.
// A meeting that has ended never runs again, and a server start with deleted notes belongs to the deleted meeting.
func canFollowDeletion(chunks ranges.Set, tombstone segment.Tombstone) bool {
	isOfLaterStart := func(part ranges.Range) bool {
		return history.IsIsolationStream(part.Stream) && !slices.ContainsFunc(tombstone.Chunks, func(deleted ranges.Range) bool {
			return history.IsHistoryStream(deleted.Stream) && deleted.Stream.Epoch == part.Stream.Epoch
		})
	}
	return tombstone.IsClosed() && tombstone.Timing != segment.AfterEnd && slices.ContainsFunc(chunks, isOfLaterStart)
}

// isDeletionUnconfirmed reports whether a sibling's chunks can still reopen the current meeting's tombstone.
func (store *Store) isDeletionUnconfirmed() bool {
	return store.current.isDeleted() && store.current.tombstone.Timing != segment.AfterEnd && store.isStale()
}
