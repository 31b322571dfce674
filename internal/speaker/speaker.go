// Package speaker publishes one speaker's frames to the servers of a region.
package speaker

import (
	"errors"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/deployment"
	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/node"
	"example.com/meshrelay/internal/settings"
)

// PublishFrame returns these errors for a valid frame that it drops without numbering it. The caller
// goes on with the next frame.
var (
	ErrNotConnected = errors.New("no server has admitted the speaker")
	ErrSuperseded   = errors.New("a later program publishes with the same speaker ID")
	ErrRateLimited  = errors.New("the stream is above its bit rate limit")
)

// Observer receives the speaker's events, in the machine's serialized context.
type Observer interface {
	// NoteFrameSent reports that frame was numbered. It must not retain frame.
	NoteFrameSent(now clock.Instant, stream media.StreamID, firstCounter uint32, frame *media.Frame, bodies [][]byte)
	// NoteAcknowledgment reports that server holds the chunks from firstCounter up to endCounter on disk.
	NoteAcknowledgment(now clock.Instant, server deployment.ServerID, stream media.StreamID, firstCounter, endCounter uint32)
	// NoteChunksSaved reports that two servers have acknowledged the chunks.
	NoteChunksSaved(now clock.Instant, stream media.StreamID, firstCounter, endCounter uint32)
}

// Config is the input of New.
type Config struct {
	Deployment *deployment.Deployment
	// Region is an index of Deployment.Regions.
	Region   int
	Token    string
	Settings settings.Settings
	// RequestKeyFrame asks the encoder of kind for a key frame. It must not call the Speaker.
	RequestKeyFrame func(now clock.Instant, kind media.Kind)
	// Observer may be nil.
	Observer Observer
	// Player receives the other speakers' audio and the active speaker's main video. It may be nil.
	Player media.Player
}

// Speaker is a node.Machine. Its Disk holds the spool.
type Speaker struct{}

// New returns a speaker that starts to connect.
func New(now clock.Instant, env node.Environment, config Config) *Speaker { return &Speaker{} }

// PublishFrame numbers frame and sends it. It does not retain frame.Payload.
func (speaker *Speaker) PublishFrame(now clock.Instant, frame media.Frame) error {
	return ErrNotConnected
}

// GetStatus returns the current state.
func (speaker *Speaker) GetStatus(now clock.Instant) Status { return Status{} }

// HandlePacket implements node.Machine.
func (speaker *Speaker) HandlePacket(now clock.Instant, source node.Endpoint, packet []byte) {}

// HandleTimeout implements node.Machine.
func (speaker *Speaker) HandleTimeout(now clock.Instant) {}

// GetNextDeadline implements node.Machine.
func (speaker *Speaker) GetNextDeadline() clock.Instant { return clock.Never }
