package ingest

import (
	"time"

	"example.com/meshrelay/internal/backbone"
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
	backbone.Counters
	// PublishedChunkCount counts the chunks that entered manifests.
	PublishedChunkCount uint64
	// LimitedChunkCount counts the chunks dropped because their speaker exceeded the rate limit.
	LimitedChunkCount uint64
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

// GetStatus returns a copy of the current state.
func (machine *Machine) GetStatus(now clock.Instant) Status {
	status := Status{
		IsReady: machine.isReady(), IsDraining: machine.isDraining, Clock: machine.region, Counters: machine.counters,
		ActiveSpeaker: machine.layout.GetActiveSpeaker(), ThumbnailSpeakers: machine.layout.GetThumbnailSpeakers(), Recording: machine.recording.GetStatus(now),
	}
	if status.IsReady {
		status.Control = machine.snapshot
	}
	sessions := machine.table.GetCounters()
	status.Counters.Counters = machine.relay.GetCounters()
	status.Counters.RejectedPacketCount = sessions.GetRejectedPacketCount()
	for _, state := range machine.snapshot.GetSpeakers() {
		speaker := SpeakerStatus{SpeakerState: state}
		if source := machine.relay.GetSource(state.ID); source != nil {
			activity := machine.layout.GetActivity(now, state.ID, source.Epoch)
			speaker.Region, speaker.IsPresent, speaker.IsTalking = int(source.Region), activity.IsPresent, activity.IsTalking
			speaker.HasMainVideo, speaker.HasThumbnail = activity.HasMainVideo, activity.HasThumbnail
		}
		status.Speakers = append(status.Speakers, speaker)
	}
	for _, peer := range machine.links.GetPeers() {
		status.Peers = append(status.Peers, PeerStatus{ID: peer.ID, IsReachable: peer.IsReachable(now), RoundTrip: peer.Clock.GetSmoothedRoundTrip()})
	}
	return status
}
