// Package spool is the speaker's half of the recording.
package spool

import (
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/node"
	"example.com/meshrelay/internal/recording"
)

// Config connects a Spool to its speaker. Servers are named by their index in the speaker's region.
type Config struct {
	Meeting     string
	Speaker     media.SpeakerID
	ServerCount int
	// Send delivers message to the server's Store.HandleSpeakerMessage, or drops it if there is no
	// session. It must not retain message.
	Send func(now clock.Instant, server int, message []byte)
	// NoteAcknowledgment reports that a server holds the chunks durably. It may be nil.
	NoteAcknowledgment func(now clock.Instant, server int, stream media.StreamID, firstCounter, endCounter uint32)
	// NoteChunksSaved reports chunks that two servers have acknowledged. It may be nil.
	NoteChunksSaved func(now clock.Instant, stream media.StreamID, firstCounter, endCounter uint32)
}

// Status is what a speaker's page shows about the recording.
type Status struct {
	// SavedUpTo is the time before which every added chunk is saved. It is 0 while chunks of an
	// earlier start are unsaved, and after a chunk was discarded.
	SavedUpTo clock.Instant
	// Lag is the time since the oldest unsaved chunk was added, or 0 if all are saved.
	Lag time.Duration
	// UnsavedBytes is the size of the chunks that wait for acknowledgments.
	UnsavedBytes int64
	// SavedChunkCount, ResentChunkCount and DiscardedChunkCount count since the start.
	SavedChunkCount, ResentChunkCount, DiscardedChunkCount, MalformedMessageCount uint64
	// Servers has the health of each server of the region.
	Servers []recording.Health
	// DiskError is the last failure of the speaker's own disk, or empty.
	DiskError string
}

// Spool tracks a speaker's chunks until they are saved.
type Spool struct{}

// New returns a spool, and starts loading the unsaved chunks of earlier starts from env.Disk.
func New(now clock.Instant, env node.Environment, config Config) *Spool { return &Spool{} }

// AddChunk tracks a chunk that the caller sends live. The spool retains chunk.Body.
func (spool *Spool) AddChunk(now clock.Instant, chunk media.Chunk) {}

// HandleMessage processes a reply of a server's Store. It does not retain message.
func (spool *Spool) HandleMessage(now clock.Instant, server int, message []byte) {}

// HandleTimeout processes every timer whose deadline is at or before now.
func (spool *Spool) HandleTimeout(now clock.Instant) {}

// GetNextDeadline returns the earliest timer deadline.
func (spool *Spool) GetNextDeadline() clock.Instant { return clock.Never }

// GetStatus returns the state of the speaker's recording.
func (spool *Spool) GetStatus(now clock.Instant) Status { return Status{} }
