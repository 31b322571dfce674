// Package speakerstate describes a speaker for the speaker page, whether the speaker runs in that page or in the agent.
package speakerstate

import (
	"fmt"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/speaker"
)

// State is SpeakerState in speaker_view.js.
type State struct {
	State        speaker.State `json:"state"`
	View         control.View  `json:"view"`
	IsOnStage    bool          `json:"is_on_stage"`
	IsMuted      bool          `json:"is_muted"`
	IsActive     bool          `json:"is_active"`
	HasThumbnail bool          `json:"has_thumbnail"`
	// HeldSpeaker keeps the main picture whoever talks, or is 0.
	HeldSpeaker  media.SpeakerID `json:"held_speaker"`
	SessionID    string          `json:"session_id"`
	IsPublishing bool            `json:"is_publishing"`
	IsStopping   bool            `json:"is_stopping"`
	// IsFinished is true once the meeting has ended for the speaker, and the servers have all its media and know that none follows.
	IsFinished bool `json:"is_finished"`
	// SavedUntil is Unix time in milliseconds, or 0. Both durations are whole seconds.
	SavedUntil int64             `json:"saved_until_ms"`
	SavedLag   int64             `json:"saved_lag_ms"`
	Warnings   []string          `json:"warnings"`
	Cues       []speakerwire.Cue `json:"cues"`
	// Text is speaker.Status.Text, whose values are JSON.
	Text map[string]string `json:"text,omitempty"`
	// MayLackMedia is true if media of an earlier program, from before SavedUntil, can be lost. Warnings then has the cause.
	MayLackMedia bool `json:"may_lack_media"`
}

// Describe leaves SessionID, IsPublishing and IsStopping to the caller. oldestHeldTime is the capture time of the oldest
// frame that has yet to reach the speaker, or clock.Never.
func Describe(now clock.Instant, status *speaker.Status, oldestHeldTime clock.Instant) State {
	state := State{
		State: status.State, View: status.View, IsOnStage: status.IsOnStage, IsMuted: status.IsMuted, IsActive: status.IsActive, HasThumbnail: status.HasThumbnail,
		SavedLag: status.Recording.Lag.Truncate(time.Second).Milliseconds(), Warnings: listWarnings(status), Cues: status.Cues,
		MayLackMedia: status.Recording.HasAbandonedSource, Text: status.Text,
	}
	state.IsFinished = status.Phase == control.Ended && oldestHeldTime == clock.Never && status.Recording.UnsavedBytes == 0 && !status.Recording.IsAirStatePending
	if status.IsActiveHeld {
		state.HeldSpeaker = status.ActiveSpeaker
	}
	if savedUpTo := status.Recording.SavedUpTo; savedUpTo != 0 && status.Recording.SavedChunkCount > 0 {
		state.SavedUntil = time.Now().Add(min(savedUpTo, oldestHeldTime).Sub(now)).Truncate(time.Second).UnixMilli()
	}
	return state
}

func listWarnings(status *speaker.Status) []string {
	warnings := []string{}
	if status.RefusalReason != "" {
		warnings = append(warnings, status.RefusalReason)
	}
	if status.OtherProtocolVersion != 0 {
		warnings = append(warnings, fmt.Sprintf("the servers run another release, with protocol version %d: reload this page or, if you use the meshrelay agent, install their release", status.OtherProtocolVersion))
	}
	if status.IsCongested {
		warnings = append(warnings, "your connection is too slow for the video, so attendees miss frames")
	}
	if status.DeclinesVideo {
		warnings = append(warnings, "your connection is too slow for the other speakers' video, so you receive only their sound")
	}
	if status.IsRateLimited {
		warnings = append(warnings, "the encoder's bit rate is above the meeting's limit, so attendees miss frames; the recording has them")
	}
	if status.Recording.DiskError != "" {
		warnings = append(warnings, "this computer cannot store unsaved media: "+status.Recording.DiskError)
	}
	if count := status.Recording.DiscardedChunkCount; count > 0 {
		warnings = append(warnings, fmt.Sprintf("%d chunks could not be kept and are missing from the recording", count))
	}
	if status.Recording.DamagedFileCount > 0 {
		warnings = append(warnings, "unsaved media on this computer was damaged, so part of it may be missing from the recording")
	}
	if status.Recording.HasAbandonedSource {
		warnings = append(warnings, "an earlier page or program of yours stopped on air, so the recording may lack its last part. "+
			"If that was another browser or computer, open your link there again without joining")
	}
	for index, health := range status.Recording.Servers {
		if health != recording.Healthy && health != recording.Unreachable {
			warnings = append(warnings, fmt.Sprintf("recording server %d reports: %v", index+1, health))
		}
	}
	if status.State == speaker.Connected && status.ConnectedServerCount < 2 {
		warnings = append(warnings, "only one server is reachable: you are heard, but nothing counts as saved until a second one returns")
	}
	return warnings
}
