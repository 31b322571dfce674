package speaker

import (
	"fmt"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
	"example.com/meshrelay/internal/recording/spool"
)

// warningDuration is how long a dropped frame shows in the status.
const warningDuration = 5 * time.Second

// maxDeliveryDelay is how long a captured frame can wait in the encoder, a socket or the gateway while this program runs.
const maxDeliveryDelay = time.Second

// State is the speaker's relation to its region's servers.
type State uint8

const (
	// Connecting means that no server has answered yet. Frames are kept for the recording.
	Connecting State = iota
	// Connected means that at least one server receives the live media.
	Connected
	// Reconnecting means that every server is silent. Frames are spooled for the recording.
	Reconnecting
	// Refused means that two servers rejected the token, or one reported a removal, and none is connected.
	// It also follows the expiry of the token, once everything is saved.
	Refused
	// Superseded means that another program has the speaker ID, until a new source connects to this one.
	Superseded
)

func (state State) String() string {
	if state > Superseded {
		return fmt.Sprintf("state-%d", uint8(state))
	}
	return [...]string{"connecting", "connected", "reconnecting", "refused", "superseded"}[state]
}

// MarshalText encodes state as its name.
func (state State) MarshalText() ([]byte, error) { return []byte(state.String()), nil }

// Status is what the speaker's page shows.
type Status struct {
	State State
	// RefusalReason is the cause of the Refused state.
	RefusalReason string
	// OtherProtocolVersion is 0, or that of a server of another release while no server is connected.
	OtherProtocolVersion uint64
	// Epoch is 0 until the program has taken the speaker ID.
	Epoch                media.Epoch
	ConnectedServerCount int
	Phase                control.Phase
	// View has the banner and the names of all speakers. The caller must not modify it.
	View control.View
	// IsLive is true if attendees can receive this speaker: Connected, on stage and in the Live phase.
	IsLive, IsOnStage, IsMuted bool
	// OnAirStart is since when audio and video have been on air, or clock.Never.
	OnAirStart clock.Instant
	// ActiveSpeaker is 0 if no speaker has main video.
	ActiveSpeaker media.SpeakerID
	// IsActive is true if that is this speaker. IsActiveHeld and HasThumbnail are those of speakerwire.Feedback.
	IsActive, IsActiveHeld, HasThumbnail bool
	// MaxBitrates has the limit of each kind in bit/s. An encoder should stay below it.
	MaxBitrates [media.KindCount]int
	// IsRateLimited is true if a frame above MaxBitrates went only to the recording in the last 5 s.
	IsRateLimited bool
	// IsPictureWithheld is true while attendees get no picture because the last key frame is of off-air content.
	IsPictureWithheld bool
	// IsCongested is true if the uplink could not carry the live video in the last 5 s.
	IsCongested bool
	// DeclinesVideo is true while the downlink carries only the other speakers' audio, because their video has congested it.
	DeclinesVideo bool
	// LimitedFrameCount counts the frames that the rate limit kept from the live path.
	LimitedFrameCount uint64
	// KeyFrameRequestCounts counts the requests to the encoder of each kind.
	KeyFrameRequestCounts [media.KindCount]uint64
	// RetransmittedChunkCount counts the live chunks sent again after a loss on the uplink.
	RetransmittedChunkCount uint64
	// MalformedMessageCount counts authenticated messages that could not be parsed.
	MalformedMessageCount uint64
	// Cues has the producers' latest private messages, oldest first. Levels has, for a producer, the speakers who are not silent.
	Cues   []speakerwire.Cue
	Levels []speakerwire.SpeakerLevel
	// Text has the questions and polls for speakers, by their livetext keys. The caller must not change it.
	Text map[string]string
	// Recording tells how much is saved.
	Recording spool.Status
}

func (speaker *Speaker) getState() State {
	switch {
	case speaker.expiryState == expiredRefused:
		return Refused
	case speaker.isSuperseded, speaker.isStandingBy() && speaker.forwarder != nil && speaker.feedback.IsHighestEpochRunning &&
		speaker.feedback.HighestEpoch != speaker.steppedEpoch && !speaker.feedback.HighestEpoch.IsOffline(): // An offline epoch supersedes no program, and can be the standbyEpoch of this one.
		return Superseded
	case speaker.forwarder != nil && (speaker.isAnnounced || speaker.isStandingBy()):
		return Connected
	case speaker.refusalReason != "":
		return Refused
	case speaker.isAnnounced || speaker.steppedEpoch != 0:
		return Reconnecting
	default:
		return Connecting
	}
}

// isCongested reports whether the uplink has recently been too slow for kind.
func (speaker *Speaker) isCongested(now clock.Instant, kind media.Kind) bool {
	congestionTime := speaker.streams[kind].congestionTime
	return congestionTime != 0 && now.Sub(congestionTime) < warningDuration
}

func (speaker *Speaker) isRateLimited(now clock.Instant) bool {
	return speaker.limitTime != 0 && now.Sub(speaker.limitTime) < warningDuration
}

func (speaker *Speaker) isPictureWithheld(now clock.Instant) bool {
	return speaker.withheldTime != 0 && now.Sub(speaker.withheldTime) < warningDuration
}

// SetEncoderWarnings replaces the source's problems, which the speaker reports to producers with its own.
func (speaker *Speaker) SetEncoderWarnings(warnings media.Warnings) {
	speaker.encoderWarnings = warnings
}

func (speaker *Speaker) getWarnings(now clock.Instant) media.Warnings {
	warnings := speaker.encoderWarnings
	if speaker.isRateLimited(now) {
		warnings |= media.RateLimitWarning
	}
	if speaker.isCongested(now, media.MainVideo) {
		warnings |= media.CongestionWarning
	}
	if speaker.isPictureWithheld(now) {
		warnings |= media.KeyFrameWarning
	}
	return warnings
}

// getUndelayedTime returns the capture time of frame without the delay that the gateway has added.
func getUndelayedTime(frame *media.Frame) clock.Instant {
	if frame.Repeat == media.Original {
		return frame.GetSourceTime()
	}
	return frame.CaptureTime
}

// getRecordingStatus adds to the spool's status the frames that have yet to reach the spool.
func (speaker *Speaker) getRecordingStatus(now clock.Instant) spool.Status {
	status := speaker.spool.GetStatus(now)
	status.IsAirStatePending = status.IsAirStatePending || (speaker.stage.state.Phase == control.Ended && speaker.isEncoderBehindAirEnd())
	for kind := range media.RecordedKindCount {
		if stream := &speaker.streams[kind]; stream.frameTime != 0 && stream.silence < maxDeliveryDelay {
			status.SavedUpTo = min(status.SavedUpTo, stream.captureTime)
		}
	}
	for _, frame := range speaker.heldFrames {
		status.SavedUpTo, status.Lag = min(status.SavedUpTo, getUndelayedTime(&frame.Frame)), max(status.Lag, now.Sub(frame.CaptureTime))
	}
	if speaker.getState() != Refused {
		status.UnsavedBytes += int64(speaker.heldBytes)
		status.MaxUnwrittenBytes += int64(speaker.heldBytes)
		status.HasUnwrittenOnAirMedia = status.HasUnwrittenOnAirMedia || speaker.heldBytes > 0
	}
	return status
}

// GetStatus returns the current state.
func (speaker *Speaker) GetStatus(now clock.Instant) Status {
	status, stage := speaker.status, speaker.stage.state
	status.State, status.RefusalReason, status.Epoch = speaker.getState(), speaker.refusalReason, speaker.epoch
	if speaker.expiryState == expiredRefused {
		status.RefusalReason = auth.ErrExpired.Error()
	}
	status.Phase, status.IsOnStage, status.IsMuted, status.ActiveSpeaker = stage.Phase, stage.IsOnStage, stage.IsMuted, speaker.feedback.ActiveSpeaker
	status.IsActive, status.IsActiveHeld, status.HasThumbnail = status.ActiveSpeaker == speaker.id, speaker.feedback.IsActiveHeld, speaker.feedback.HasThumbnail
	if !speaker.hasView {
		status.View.Phase = stage.Phase // The first view can follow the feedback that makes the state Connected.
	}
	status.IsLive = status.State == Connected && status.IsOnStage && status.Phase == control.Live
	status.OnAirStart = speaker.stage.getOnAirStart()
	status.MaxBitrates = speaker.config.Settings.Speaker.GetMaxBitrates()
	status.IsRateLimited, status.IsPictureWithheld = speaker.isRateLimited(now), speaker.isPictureWithheld(now)
	status.IsCongested, status.DeclinesVideo = speaker.isCongested(now, media.MainVideo), speaker.downlink.isCongested(now)
	status.Recording, status.Text = speaker.getRecordingStatus(now), speaker.text.getValues(now)
	for _, link := range speaker.links {
		if link.isResponsive(now) {
			status.ConnectedServerCount++
		}
		if speaker.forwarder == nil {
			status.OtherProtocolVersion = max(status.OtherProtocolVersion, link.otherVersion)
		}
	}
	return status
}
