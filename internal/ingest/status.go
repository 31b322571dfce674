package ingest

import (
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/control"
	"example.com/meshrelay/internal/deployment"
	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/recording/store"
)

// SpeakerStatus describes one speaker of any region.
type SpeakerStatus struct {
	control.SpeakerState
	// Region is the index of the region to which the speaker last published.
	Region int `json:"region"`
	// IsPresent is true while the speaker's program runs and its region is reachable.
	IsPresent bool `json:"is_present"`
	IsTalking bool `json:"is_talking"`
	// HasMainVideo and HasThumbnail tell which video layers the speaker publishes.
	HasMainVideo bool `json:"has_main_video"`
	HasThumbnail bool `json:"has_thumbnail"`
}

// PeerStatus describes the link to another server.
type PeerStatus struct {
	ID deployment.ServerID
	// IsReachable is true while messages pass in both directions.
	IsReachable bool
	RoundTrip   time.Duration
}

// Counters count events since the start.
type Counters struct {
	// PublishedChunkCount counts the chunks that entered manifests.
	PublishedChunkCount uint64
	// ExpiredChunkCount counts the chunks that arrived too late to play.
	ExpiredChunkCount uint64
	// LostChunkCount counts the chunks of displayed or audible streams that never arrived.
	LostChunkCount uint64
	// RecoveredChunkCount counts the chunks rebuilt from parity.
	RecoveredChunkCount uint64
	// LimitedChunkCount counts the chunks dropped because their speaker exceeded the rate limit.
	LimitedChunkCount uint64
	// FirstCopyBytes, ResentBytes and ParityBytes are the message bytes sent to other regions.
	FirstCopyBytes, ResentBytes, ParityBytes uint64
	// MalformedMessageCount counts authenticated messages that were invalid.
	MalformedMessageCount uint64
	// RejectedPacketCount counts the packets that the session layer discarded.
	RejectedPacketCount uint64
}

// Status is what the console, the health endpoints and the metrics show about the ingest machine.
type Status struct {
	// IsReady is true once the server has a region clock and has merged the control state.
	IsReady    bool
	IsDraining bool
	Clock      clock.Region
	// Control is nil until IsReady.
	Control *control.Snapshot
	// ActiveSpeaker is 0 if no speaker on stage has main video.
	ActiveSpeaker media.SpeakerID
	// ThumbnailSpeakers has the speaker of each thumbnail channel, or 0.
	ThumbnailSpeakers []media.SpeakerID
	// Speakers has every speaker that has connected or that a producer has named, ordered by ID.
	Speakers  []SpeakerStatus
	Peers     []PeerStatus
	Counters  Counters
	Recording store.Status
}
