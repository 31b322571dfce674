package store

import (
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
)

// LiveChunk describes how a server treated a chunk on the live path.
type LiveChunk = history.LiveChunk

// NoteLiveChunk adds a live chunk of any region to the history from which an export rebuilds the programme.
func (store *Store) NoteLiveChunk(now clock.Instant, chunk LiveChunk) {
	store.recorder.NoteLiveChunk(chunk)
	store.lastChunkTime = now
}

// GetHistoryRecorder returns the recorder whose notes the store writes.
func (store *Store) GetHistoryRecorder() *history.Recorder { return store.recorder }

func (store *Store) writeHistory(now clock.Instant) {
	log := store.current
	store.recorder.FlushNotes(now, store.env.GetWallTime(), log.durable, func(note media.Chunk) { store.appendChunk(now, log, note) })
	if log.isDeleted() {
		store.recorder.DiscardNotes()
	}
}
