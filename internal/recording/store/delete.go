package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
)

// A deletion has two phases. The coordinator calls PrepareDeletion on every server, which changes nothing. Only
// if all of them agree does it pass the MergeDeletions of their answers to every server's CommitDeletion, which
// never refuses. That of a sound check names its chunks, so it cannot touch what is recorded after it was prepared.

// minIdleBeforeDeletion keeps a deletion from interrupting a sound check, or the resends after a meeting's end.
const minIdleBeforeDeletion = 5 * time.Second

// ErrDeletionRefused reports a meeting that cannot be deleted now.
var ErrDeletionRefused = errors.New("the deletion is refused")

var errForeignSegments = errors.New("segments were copied into the data directory while the server ran; restart it first")

// Deletion is what one or more servers have agreed to delete of a meeting.
type Deletion struct {
	// IsWaiting is true if the meeting has yet to go live. Then only its media so far is deleted.
	IsWaiting bool `json:"is_waiting"`
	// IsSetAside is true if the servers have left the meeting without an end, and can run it again. It has the effect of IsWaiting.
	IsSetAside bool `json:"is_set_aside,omitempty"`
	// HasEnded is true if a server knows that the meeting has ended, and so cannot run again.
	HasEnded bool `json:"has_ended"`
	// HasFiles is true if a server has a recording or a tombstone of the meeting.
	HasFiles bool       `json:"has_files"`
	Chunks   ranges.Set `json:"chunks"`
	// ReportKeys identifies the files of the meeting's report, in ascending order. The store neither sets nor reads it.
	ReportKeys []string `json:"report_keys,omitempty"`
}

// MergeDeletions returns the deletion that all of prepared add up to.
func MergeDeletions(prepared []Deletion) (merged Deletion) {
	merged.IsSetAside = len(prepared) > 0
	for _, part := range prepared {
		merged.IsWaiting, merged.HasFiles = merged.IsWaiting || part.IsWaiting, merged.HasFiles || part.HasFiles
		merged.IsSetAside = merged.IsSetAside && part.IsSetAside // Another server can know of the meeting's end.
		merged.HasEnded = merged.HasEnded || part.HasEnded
		merged.Chunks.AddSet(part.Chunks)
		merged.ReportKeys = append(merged.ReportKeys, part.ReportKeys...)
	}
	slices.Sort(merged.ReportKeys)
	merged.ReportKeys = slices.Compact(merged.ReportKeys)
	return merged
}

// GetScope returns segment.ListedChunks for a sound check, and otherwise segment.WholeMeeting.
func (deletion Deletion) GetScope() segment.DeletionScope {
	if deletion.IsWaiting || deletion.IsSetAside {
		return segment.ListedChunks
	}
	return segment.WholeMeeting
}

// GetTombstone returns the tombstone that the deletion leaves.
func (deletion Deletion) GetTombstone() segment.Tombstone {
	if deletion.GetScope() == segment.WholeMeeting {
		return segment.Tombstone{Scope: segment.WholeMeeting, Chunks: deletion.Chunks}
	}
	// The history holds no media, and the export of the later meeting needs it.
	isHistory := func(part ranges.Range) bool { return history.IsHistoryStream(part.Stream) }
	return segment.Tombstone{Scope: segment.ListedChunks, Chunks: slices.DeleteFunc(slices.Clone(deletion.Chunks), isHistory)}
}

// PrepareDeletion returns what this server would delete of a meeting, or an error that wraps ErrDeletionRefused.
// It changes nothing.
func (store *Store) PrepareDeletion(now clock.Instant, meeting string) (Deletion, error) {
	log := store.peekMeeting(segment.GetMeetingID(meeting))
	switch idleTime := now.Sub(store.lastChunkTime); {
	case !store.isRecovered:
		return Deletion{}, fmt.Errorf("%w: %w", ErrDeletionRefused, errNotRecovered)
	case log.hasForeignSegments:
		return Deletion{}, fmt.Errorf("%w: %w", ErrDeletionRefused, errForeignSegments)
	case log != store.current:
	case !store.isPhaseKnown:
		return Deletion{}, fmt.Errorf("%w: the server is starting, and does not know yet whether the meeting is live", ErrDeletionRefused)
	case store.phase == control.Live:
		return Deletion{}, fmt.Errorf("%w: the meeting is live; end it first", ErrDeletionRefused)
	case !log.isDeleted() && store.lastChunkTime != 0 && idleTime < minIdleBeforeDeletion:
		return Deletion{}, fmt.Errorf("%w: the meeting is still being recorded; its last chunk arrived %v ago, expected at least %v",
			ErrDeletionRefused, idleTime.Round(time.Millisecond), minIdleBeforeDeletion)
	}
	chunks := log.accepted.GetUnion(log.ledger.expected).GetUnion(log.seal.Chunks).GetPrefixes()
	return Deletion{
		IsWaiting: log == store.current && store.phase == control.Waiting,
		HasEnded:  log == store.current && store.phase == control.Ended,
		HasFiles:  len(chunks) > 0 || len(log.segments) > 0 || log.tombstone.Scope != segment.NoDeletion, Chunks: chunks,
	}, nil
}

type pendingDeletion struct {
	log  *meetingLog
	done func(err error)
	// isListed is true once the directory has been listed after the commit.
	isListed bool
}

// CommitDeletion removes the chunks of deletion from this server, and leaves a tombstone that reconciliation passes
// to the siblings. It calls done once, in the machine's serialized context, after the tombstone is durable and the
// chunks are gone. After an error the server keeps trying.
func (store *Store) CommitDeletion(meeting string, deletion Deletion, done func(err error)) {
	log := store.getMeeting(segment.GetMeetingID(meeting))
	store.mergeTombstone(log, deletion.GetTombstone())
	store.deleteUnlistedChunks(log)
	store.deletions = append(store.deletions, pendingDeletion{log: log, done: done})
	store.scrub.listTime = 0
	store.wakeScrub()
}

// mergeTombstone applies tombstone, and stores the result if it is new.
func (store *Store) mergeTombstone(log *meetingLog, tombstone segment.Tombstone) {
	if tombstone.Scope <= log.tombstone.Scope && len(tombstone.Chunks.GetDifference(log.tombstone.Chunks)) == 0 {
		return
	}
	store.applyTombstone(log, tombstone)
	// The tombstone precedes the removals, so that the next start completes them. A full disk refuses it, and
	// takes it afterwards.
	store.writeTombstone(log, func(error) {})
}

// deleteUnlistedChunks adds to a final tombstone the chunks that this server had while it was left out, or has from a restored disk.
func (store *Store) deleteUnlistedChunks(log *meetingLog) {
	if log.isDeleted() {
		store.mergeTombstone(log, segment.Tombstone{Chunks: log.accepted.GetUnion(log.ledger.expected).GetPrefixes()})
	}
}

func (store *Store) applyTombstone(log *meetingLog, tombstone segment.Tombstone) {
	log.tombstone.Scope = max(log.tombstone.Scope, tombstone.Scope)
	log.tombstone.Chunks.AddSet(tombstone.Chunks)
	log.accepted.AddSet(tombstone.Chunks)
	log.durable = log.durable.GetDifference(tombstone.Chunks)
	log.ledger.isDirty = true
	if len(tombstone.Chunks) == 0 {
		return
	}
	store.sealSegment(log)
	for _, file := range log.segments {
		if file.hasDeletedChunks() || slices.Contains(store.writer.queue, file) {
			store.suspectSegment(file)
		}
	}
	// A segment that failed its inspection gets another one before the deletion counts as done.
	store.scrub.failed = slices.DeleteFunc(store.scrub.failed, func(file *segmentFile) bool {
		isRetried := file.log == log && log.isDeleted() && !slices.Contains(store.scrub.suspects, file)
		if isRetried {
			store.scrub.suspects = append(store.scrub.suspects, file)
		}
		return isRetried
	})
	store.wakeScrub()
}

// NotePhase tells the store the phase of the current meeting.
func (store *Store) NotePhase(phase control.Phase) {
	if store.isRecovered && phase == control.Ended && store.phase != phase {
		store.ledgerTime = 0 // The servers may switch to the next meeting at once.
	}
	if phase == control.Ended {
		store.recorder.NoteMeetingEnd()
	}
	store.phase, store.isPhaseKnown = phase, true
}

func (store *Store) writeTombstone(log *meetingLog, done func(err error)) {
	if !store.isRecovered { // The stored tombstone may not be merged yet.
		log.isTombstoneDirty = true
		return
	}
	log.isTombstoneDirty = false
	request := node.DiskRequest{Operation: node.DiskReplace, Name: log.getFileName(segment.TombstoneFile),
		Data: segment.EncodeTombstone(log.tombstone)}
	chunks := slices.Clone(log.tombstone.Chunks)
	store.env.Disk.Submit(request, func(_ clock.Instant, result node.DiskResult) {
		if result.Err == nil {
			log.durablyDeleted = chunks
		}
		log.isTombstoneDirty = log.isTombstoneDirty || result.Err != nil
		log.storedTombstone = describeMetadata(request.Data, result.Err)
		done(result.Err)
	})
}

// finishDeletions answers the deletions whose segments have all been inspected. No inspection is in flight.
func (store *Store) finishDeletions() {
	store.deletions = slices.DeleteFunc(store.deletions, func(pending pendingDeletion) bool {
		if !pending.isListed || slices.ContainsFunc(store.scrub.suspects, func(file *segmentFile) bool { return file.log == pending.log }) {
			return false
		}
		var segmentError error
		if pending.log.hasForeignSegments {
			segmentError = errForeignSegments
		}
		for _, file := range pending.log.segments {
			segmentError = cmp.Or(segmentError, file.err)
		}
		store.writeLedger(pending.log)
		store.writeTombstone(pending.log, func(err error) {
			if segmentError != nil || err != nil {
				err = fmt.Errorf("delete recording: %w", cmp.Or(segmentError, err))
			}
			pending.done(err)
		})
		return true
	})
}
