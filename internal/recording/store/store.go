// Package store is a server's half of the recording.
package store

import (
	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/deployment"
	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/node"
	"example.com/meshrelay/internal/recording"
)

// Config connects a Store to its server. Siblings are named by their index in the region.
type Config struct {
	Deployment *deployment.Deployment
	ID         deployment.ServerID
	// Meeting is the meeting to which speakers' chunks belong.
	Meeting string
	// SendToSibling delivers message to the sibling's Store.HandleSiblingMessage, or drops it if there
	// is no session. It must not retain message.
	SendToSibling func(now clock.Instant, sibling int, message []byte)
}

// Status is what the producer's console and the metrics show about one server's recording.
type Status struct {
	Health recording.Health
	// IsStale is true from the start until the server has reconciled with all its siblings.
	IsStale bool
	// StoredBytes is the size of the current meeting's segments.
	StoredBytes int64
	// PendingBytes is the size of the chunks that wait for the disk.
	PendingBytes int64
	// The counts are since the start. A dropped chunk was not acknowledged, and is sent again.
	StoredChunkCount, RepairedChunkCount, DroppedChunkCount, MalformedMessageCount uint64
	// DiskError is the error that made Health DiskFailing.
	DiskError string
}

// LiveChunk describes how a server treated a chunk on the live path.
type LiveChunk struct {
	Stream media.StreamID
	// Timestamp is the chunk's media.Header.Timestamp.
	Timestamp uint32
	// CaptureTime is on this server's local clock.
	CaptureTime clock.Instant
	// IsOnAir is false if attendees must not get the chunk: backstage, muted, or before or after the show.
	IsOnAir bool
	// Channels are the video channels that carried the chunk.
	Channels media.ChannelSet
}

// Store records the chunks of a region's speakers on one server.
type Store struct{}

// New returns a store, and starts recovering its index from env.Disk.
func New(now clock.Instant, env node.Environment, config Config) *Store { return &Store{} }

// AddChunk records a chunk of a speaker of this region, from the speaker or from a sibling.
// Duplicates are ignored. It does not retain chunk.Body.
func (store *Store) AddChunk(now clock.Instant, chunk media.Chunk) {}

// NoteLiveChunk adds a live chunk of any region to the history from which an export rebuilds the programme.
func (store *Store) NoteLiveChunk(now clock.Instant, chunk LiveChunk) {}

// HandleSpeakerMessage processes a message of the authenticated speaker's Spool. It returns the
// reply for the same session, or nil. The reply is valid until the next call of the store.
func (store *Store) HandleSpeakerMessage(now clock.Instant, speaker media.SpeakerID, message []byte) []byte {
	return nil
}

// HandleSiblingMessage processes a message of a sibling's Store. It does not retain message.
func (store *Store) HandleSiblingMessage(now clock.Instant, sibling int, message []byte) {}

// HandleTimeout processes every timer whose deadline is at or before now.
func (store *Store) HandleTimeout(now clock.Instant) {}

// GetNextDeadline returns the earliest timer deadline.
func (store *Store) GetNextDeadline() clock.Instant { return clock.Never }

// GetHighestGeneration returns the highest epoch generation recorded for speaker, or 0.
func (store *Store) GetHighestGeneration(speaker media.SpeakerID) uint32 { return 0 }

// GetStatus returns the state of the server's recording.
func (store *Store) GetStatus(now clock.Instant) Status { return Status{} }
