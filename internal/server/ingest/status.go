package ingest

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/store"
	"example.com/meshrelay/internal/server/backbone"
)

// warningTimeout is how long a speaker's warnings hold without a presence message that repeats them.
const warningTimeout = 2 * time.Second

// SpeakerStatus describes one speaker of any region.
type SpeakerStatus struct {
	control.SpeakerState
	// Region is the index of the region to which the speaker last published.
	Region int `json:"region"`
	// IsPresent is true while the speaker's program runs and its region is reachable.
	IsPresent bool `json:"is_present"`
	IsTalking bool `json:"is_talking"`
	// IsMicrophoneOff is true if the speaker has muted their own page.
	IsMicrophoneOff bool `json:"is_microphone_off"`
	// HasAudio, HasMainVideo and HasThumbnail tell which streams the speaker publishes.
	HasAudio     bool `json:"has_audio"`
	HasMainVideo bool `json:"has_main_video"`
	HasThumbnail bool `json:"has_thumbnail"`
	// HasScreen is true if the main video is a shared screen.
	HasScreen bool `json:"has_screen"`
	// Warnings describes the problems that the speaker's program reports.
	Warnings     []string       `json:"warnings,omitempty"`
	WarningFlags media.Warnings `json:"-"`
	// HasLeft is true if the speaker's program had no source when it was last present.
	HasLeft bool `json:"-"`
	// IsLate is true while the speaker's chunks arrive too late to play.
	IsLate bool `json:"-"`
	// Uplink counts the packets of the speaker's open sessions with this server.
	Uplink LossCounts `json:"-"`
}

// LossCounts counts the packets that were sent on a path, and those of them that did not arrive.
type LossCounts struct{ SentCount, LostCount int64 }

// PeerStatus describes the link to another server.
type PeerStatus struct {
	ID deployment.ServerID
	// IsReachable is true while messages pass in both directions.
	IsReachable bool
	RoundTrip   time.Duration
	// Loss counts the messages to the peer since the start.
	Loss LossCounts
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
	// IsReady is true while the server should get participants. Otherwise UnreadyReason names the cause.
	IsReady       bool
	UnreadyReason string
	Availability  Availability
	ControlHealth control.Health
	IsDraining    bool
	Clock         clock.Region
	// Control is nil until the server has a region clock and its control log has caught up.
	Control *control.Snapshot
	// ControlHeads is the control.Request.SeenIDs of somebody who sees Control.
	ControlHeads []control.EntryID
	// ActiveSpeaker is 0 if no speaker on stage has main video.
	ActiveSpeaker media.SpeakerID
	// ThumbnailSpeakers has the speaker of each thumbnail channel, or 0.
	ThumbnailSpeakers []media.SpeakerID
	// Speakers has every speaker that has connected or that a producer has named, ordered by ID.
	Speakers  []SpeakerStatus
	Peers     []PeerStatus
	Counters  Counters
	Recording store.Status
	// LostGuestRegions names the regions whose attendees this server takes because they have no available server.
	LostGuestRegions []string
	// HostedGuestRegions has the indices of those regions, until their attendees return.
	HostedGuestRegions []uint8
}

// GetStatus returns a copy of the current state.
func (machine *Machine) GetStatus(now clock.Instant) Status {
	status := Status{
		UnreadyReason: machine.getUnreadyReason(), Availability: machine.availability.value, ControlHealth: machine.replica.GetHealth(),
		IsDraining: machine.isDraining, Clock: machine.region, Counters: machine.counters,
		ActiveSpeaker: machine.layout.GetActiveSpeaker(), ThumbnailSpeakers: machine.layout.GetThumbnailSpeakers(), Recording: machine.recording.GetStatus(now),
	}
	status.LostGuestRegions, status.HostedGuestRegions = machine.listServedGuestRegions(), machine.ListHostedGuestRegions()
	status.IsReady = status.UnreadyReason == ""
	if machine.isReady() {
		status.Control, status.ControlHeads = machine.snapshot, machine.replica.GetHeads()
	}
	sessions := machine.table.GetCounters()
	status.Counters.Counters = machine.relay.GetCounters()
	status.Counters.RejectedPacketCount = sessions.GetRejectedPacketCount()
	for _, state := range machine.speakers {
		speaker := SpeakerStatus{SpeakerState: state, HasLeft: machine.layout.HasLeft(state.ID)}
		if source := machine.relay.GetSource(state.ID); source != nil {
			activity := machine.layout.GetActivity(now, state.ID, source.Epoch)
			speaker.Region, speaker.IsPresent, speaker.IsTalking = int(source.Region), activity.IsPresent, activity.IsTalking
			speaker.HasAudio, speaker.HasMainVideo, speaker.HasThumbnail = activity.HasAudio, activity.HasMainVideo, activity.HasThumbnail
			speaker.HasScreen = activity.HasScreen
			if now.Sub(source.WarningTime) < warningTimeout {
				speaker.Warnings, speaker.WarningFlags = source.Warnings.ListTexts(), source.Warnings&^media.MicrophoneOff
				speaker.IsMicrophoneOff = source.Warnings&media.MicrophoneOff != 0
			}
			speaker.IsLate = source.ExpiredArrivalTime != 0 && now.Sub(source.ExpiredArrivalTime) < warningTimeout
		}
		for _, open := range machine.connections {
			if open.claims.Speaker == state.ID {
				sentCount := int64(open.receipts.LargestCounter) + 1
				speaker.Uplink.SentCount += sentCount
				speaker.Uplink.LostCount += sentCount - open.receivedPacketCount
			}
		}
		status.Speakers = append(status.Speakers, speaker)
	}
	for _, peer := range machine.links.GetPeers() {
		status.Peers = append(status.Peers, PeerStatus{
			ID: peer.ID, IsReachable: peer.IsReachable(now), RoundTrip: peer.Clock.GetSmoothedRoundTrip(),
			Loss: LossCounts{SentCount: peer.SentCount, LostCount: peer.LostCount},
		})
	}
	return status
}
