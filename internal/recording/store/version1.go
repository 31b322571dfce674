package store

import (
	"slices"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
)

// A tombstone of version 1 lists no chunks, and that version recorded nothing more under a deleted name. So any deletion of
// a name covers all chunks that version 1 recorded under it, and a server that finds some adds them to the tombstone.

// identifyVersion1Chunks sets ledgerState.version1 if the disk has no ledger or tombstone of log, and version 1 wrote its latest notes.
func (store *Store) identifyVersion1Chunks(log *meetingLog) {
	if log.hasMetadata {
		return
	}
	var chunks ranges.Set
	var latestStream media.StreamID
	var latestFile *segmentFile
	for _, file := range log.segments {
		if file.name.Sequence >= log.firstNewSequence {
			continue
		}
		chunks.AddSet(file.durable)
		for _, part := range file.durable {
			if history.IsHistoryStream(part.Stream) && part.Stream.Epoch >= latestStream.Epoch {
				latestStream, latestFile = part.Stream, file
			}
		}
	}
	if latestFile == nil {
		return
	}
	store.readSegment(latestFile, func(now clock.Instant, contents segmentContents, _ error) { // The scrub reports a failure.
		if slices.ContainsFunc(contents.Chunks, func(chunk media.Chunk) bool { return chunk.Stream == latestStream && history.IsVersion1Note(chunk) }) {
			log.ledger.version1, log.ledger.isDirty, store.ledgerTime = chunks.GetPrefixes(), true, now
		}
	})
}

// deleteVersion1Chunks applies a deletion to a disk of version 1. A server whose siblings all know of none was upgraded and not
// restored, and later deletions list its chunks.
func (store *Store) deleteVersion1Chunks(log *meetingLog) {
	if ledger := &log.ledger; len(ledger.version1) > 0 {
		if log.tombstone.Scope != segment.NoDeletion {
			store.mergeTombstone(log, segment.Tombstone{Chunks: ledger.version1})
		} else if !store.isStale() {
			ledger.version1, ledger.isDirty = nil, true
		}
	}
}
