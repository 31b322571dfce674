package control

import (
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// MaxBannerBytes bounds a banner, so that its log entry fits one datagram, and the view another with the speakers' names.
	MaxBannerBytes = 400
	// MaxNameBytes bounds a subject, a site name, a speaker name and an actor.
	MaxNameBytes = 256
	// maxEgressCapPercent is the limit of the setting egress.cap.
	maxEgressCapPercent = 10_000
)

// ActionKind selects what an Action does.
type ActionKind uint8

// The comment of each kind names the fields of Action that it uses. Stored logs hold the values.
const (
	// GoLive replaces the waiting slate with the programme.
	GoLive ActionKind = iota + 1
	// EndMeeting ends the programme. It cannot be undone.
	EndMeeting
	// PinSpeaker makes Subject the active speaker regardless of audio levels.
	PinSpeaker
	// UnpinSpeaker returns to selection by audio levels.
	UnpinSpeaker
	// MuteSpeaker stops Subject's audio.
	MuteSpeaker
	// UnmuteSpeaker resumes Subject's audio.
	UnmuteSpeaker
	// MoveOnStage puts Subject on stage and unmutes them.
	MoveOnStage
	// MoveBackstage takes Subject off stage and mutes them.
	MoveBackstage
	// SetBanner shows Text to every attendee. An empty Text removes the banner.
	SetBanner
	// DisablePeering turns off peering in the site named Text.
	DisablePeering
	// EnablePeering reverts DisablePeering for the site named Text.
	EnablePeering
	// RevokeSubject removes the participant whose token has the subject Text. It cannot be undone.
	RevokeSubject
	// NameSpeaker records that from Epoch on, the ID Speaker belongs to Subject, whose name is Text. Servers
	// issue it from the speaker's token.
	NameSpeaker
	// RevokeOperator revokes the operator's and relay's tokens with the subject Text, for all meetings. It cannot be undone.
	RevokeOperator
	// ForceStart records that an operator started the server named Text without a catch-up, so that earlier
	// commands may be missing. Its entry's parents are the entries that are known to be lost.
	ForceStart
	// SetEgressCap raises the egress cap to Text, a percentage such as "50%". An empty Text restores the configured cap.
	SetEgressCap
	// ScheduleMeeting creates Meeting or changes it. Text is its title, and StartTime may be 0.
	ScheduleMeeting
	// StartMeeting makes the servers run Meeting instead of the meeting named Text.
	StartMeeting
	// RecordEnd records that Meeting has ended, for the servers that no longer run it. Servers issue it.
	RecordEnd
	// DeleteMeeting removes Meeting from the schedule. Text is RecordingDeleted if its recording was deleted before, and empty
	// for a meeting that has never run.
	DeleteMeeting
	// SetRetention sets the days for which an ended meeting is kept to the number in Text. An empty Text keeps all.
	SetRetention
	// ErasePerson replaces the subject whose GetPseudonym is Text by that pseudonym, in all meetings. It cannot be undone.
	ErasePerson
	// ReturnToWaiting dates the end of start_live in a meeting that regions ran with different values. Servers issue it.
	ReturnToWaiting
	// PublishReplay asks the servers to publish the recording of Meeting. NewReplayRequest encodes Text.
	PublishReplay
	// WithdrawReplay reverts PublishReplay for Meeting.
	WithdrawReplay
	// RecordReplay names the files of the replay of Meeting. Servers issue it, and NewReplayResult encodes Text.
	RecordReplay
	// RecordReplayFailure is RecordReplay for a build that failed.
	RecordReplayFailure
	// RemoveViewer refuses the replay of Meeting to the subject whose GetPseudonym is Text. It cannot be undone.
	RemoveViewer
	// AcceptLoss lets the recording of Meeting count as complete without the media of the speaker whose GetPseudonym is Text. It cannot be undone.
	AcceptLoss
	// ScheduleRebroadcast creates Meeting, which plays another's replay from StartTime on. NewRebroadcast encodes Text.
	ScheduleRebroadcast
	// DisableRewind stops all rewinding.
	DisableRewind
	// EnableRewind reverts DisableRewind.
	EnableRewind
	// CutRewind withholds a span from rewinding. FormatRewindCut encodes Text. It cannot be undone.
	CutRewind
	endActionKind
)

var actionKindNames = [endActionKind]string{
	"", "go_live", "end_meeting", "pin_speaker", "unpin_speaker", "mute_speaker", "unmute_speaker", "move_on_stage",
	"move_backstage", "set_banner", "disable_peering", "enable_peering", "revoke_subject", "name_speaker", "revoke_operator", "force_start",
	"set_egress_cap", "schedule_meeting", "start_meeting", "record_end", "delete_meeting", "set_retention", "erase_person", "return_to_waiting",
	"publish_replay", "withdraw_replay", "record_replay", "record_replay_failure", "remove_viewer", "accept_loss", "schedule_rebroadcast",
	"disable_rewind", "enable_rewind", "cut_rewind",
}

func (kind ActionKind) String() string {
	if kind == 0 || kind >= endActionKind {
		return fmt.Sprintf("action-%d", uint8(kind))
	}
	return actionKindNames[kind]
}

// MarshalText encodes kind as its name, such as "go_live".
func (kind ActionKind) MarshalText() ([]byte, error) { return []byte(kind.String()), nil }

// UnmarshalText decodes a name that MarshalText wrote.
func (kind *ActionKind) UnmarshalText(text []byte) error {
	for candidate := GoLive; candidate < endActionKind; candidate++ {
		if actionKindNames[candidate] == string(text) {
			*kind = candidate
			return nil
		}
	}
	return fmt.Errorf("action kind is %q, expected one of %q", text, actionKindNames[1:])
}

// IsOnAir reports whether kind exposes something that was private. It takes effect only once it is durable.
func (kind ActionKind) IsOnAir() bool {
	return kind == GoLive || kind == MoveOnStage || kind == UnmuteSpeaker || kind == EnablePeering || kind == StartMeeting || kind == PublishReplay || kind == EnableRewind
}

// IsScheduleCommand reports whether kind changes the Schedule.
func (kind ActionKind) IsScheduleCommand() bool {
	return kind >= ScheduleMeeting && kind <= SetRetention || kind.isReplayCommand() || kind == AcceptLoss || kind == ScheduleRebroadcast
}

// hasMeeting reports whether kind uses Action.Meeting.
func (kind ActionKind) hasMeeting() bool { return kind.IsScheduleCommand() && kind != SetRetention }

// IsSpeakerCommand reports whether kind is a producer's command about one speaker.
func (kind ActionKind) IsSpeakerCommand() bool {
	return kind == PinSpeaker || kind == MuteSpeaker || kind == UnmuteSpeaker || kind == MoveOnStage || kind == MoveBackstage
}

// getTextLimits returns the range of the length of Action.Text, in bytes.
func (kind ActionKind) getTextLimits() (minBytes, maxBytes int) {
	switch kind {
	case SetBanner, RecordReplay, RecordReplayFailure, ScheduleRebroadcast:
		return 0, MaxBannerBytes
	case NameSpeaker, ForceStart, SetEgressCap, ScheduleMeeting, StartMeeting, DeleteMeeting, SetRetention:
		return 0, MaxNameBytes
	case DisablePeering, EnablePeering, RevokeSubject, RevokeOperator, ErasePerson, PublishReplay, RemoveViewer, AcceptLoss, CutRewind:
		return 1, MaxNameBytes
	default:
		return 0, 0
	}
}

// Action is one change of the meeting's state.
type Action struct {
	Kind ActionKind `json:"kind"`
	// Subject is the person that a speaker command names. A submitter may give Speaker instead, and the server
	// that accepts the command looks up the person. Speaker decides only where Subject is empty, as in version 1.
	Subject string          `json:"subject,omitempty"`
	Speaker media.SpeakerID `json:"speaker,omitempty"`
	Text    string          `json:"text,omitempty"`
	Epoch   media.Epoch     `json:"-"`
	// Language is that of the interpreter whom a NameSpeaker names.
	Language media.Language `json:"-"`
	Meeting  string         `json:"meeting,omitempty"`
	// StartTime is a Unix time in seconds.
	StartTime int64 `json:"start_time,omitempty"`
	// IsBlock marks a RevokeSubject whose issuer found nobody connected with that subject. It changes only the description.
	IsBlock bool `json:"is_block,omitempty"`
	// IsHandover marks a MuteSpeaker or UnmuteSpeaker of an interpreter who takes over. Such a mute lets its target take over again.
	IsHandover bool `json:"is_handover,omitempty"`
	// IsReturn marks a RevokeSubject that returns a guest to the audience. The guest's program may still send what it captured before.
	IsReturn bool `json:"-"`
}

// Normalize returns action with its subjects in normal form, and without the fields that its kind does not use.
func (action Action) Normalize() Action {
	normal := Action{Kind: action.Kind}
	if action.Kind.IsSpeakerCommand() || action.Kind == NameSpeaker {
		normal.Subject, normal.Speaker = auth.NormalizeSubject(action.Subject), action.Speaker
	}
	if _, maxBytes := action.Kind.getTextLimits(); maxBytes > 0 {
		normal.Text = action.Text
	}
	if action.Kind.hasMeeting() {
		normal.Meeting = action.Meeting
	}
	switch action.Kind {
	case NameSpeaker:
		normal.Epoch, normal.Language = action.Epoch, action.Language
	case MuteSpeaker, UnmuteSpeaker:
		normal.IsHandover = action.IsHandover
	case ScheduleMeeting, ScheduleRebroadcast:
		normal.StartTime = action.StartTime
	case RevokeSubject, RevokeOperator:
		normal.Text, normal.IsBlock = auth.NormalizeSubject(action.Text), action.IsBlock && action.Kind == RevokeSubject
		normal.IsReturn = action.IsReturn && action.Kind == RevokeSubject
	}
	return normal
}

// Validate returns an error that names the field that is missing or out of range for the kind.
func (action Action) Validate() error {
	minSpeaker := media.SpeakerID(0)
	if action.Kind == NameSpeaker || (action.Kind.IsSpeakerCommand() && action.Subject == "") {
		minSpeaker = 1
	}
	minTextBytes, maxTextBytes := action.Kind.getTextLimits()
	switch {
	case action.Kind == 0 || action.Kind >= endActionKind:
		return fmt.Errorf("action kind is %d, expected 1 to %d", uint8(action.Kind), endActionKind-1)
	case action.Speaker < minSpeaker || action.Speaker > media.MaxSpeakerID:
		return fmt.Errorf("%v: speaker is %d, expected %d to %d", action.Kind, action.Speaker, minSpeaker, media.MaxSpeakerID)
	case len(action.Subject) > MaxNameBytes:
		return fmt.Errorf("%v: subject is %d bytes, expected at most %d", action.Kind, len(action.Subject), MaxNameBytes)
	case len(action.Text) < minTextBytes || len(action.Text) > maxTextBytes:
		return fmt.Errorf("%v: text is %d bytes, expected %d to %d", action.Kind, len(action.Text), minTextBytes, maxTextBytes)
	case !utf8.ValidString(action.Text):
		return fmt.Errorf("%v: text is %q, expected valid UTF-8", action.Kind, action.Text)
	case action.Kind == SetEgressCap && action.Text != "" && action.GetEgressCap() == 0:
		return fmt.Errorf("%v: text is %q, expected a whole percentage from 1%% to %d%%", action.Kind, action.Text, maxEgressCapPercent)
	case action.Kind.hasMeeting() && (action.Meeting == "" || len(action.Meeting) > auth.MaxMeetingBytes):
		return fmt.Errorf("%v: meeting is %d bytes, expected 1 to %d", action.Kind, len(action.Meeting), auth.MaxMeetingBytes)
	case action.Kind == SetRetention && action.Text != "" && action.GetRetentionDays() == 0:
		return fmt.Errorf("%v: text is %q, expected a number of days from 1 to %d", action.Kind, action.Text, MaxRetentionDays)
	case action.Kind == ScheduleRebroadcast:
		_, err := parseRebroadcast(action.Text)
		return err
	case action.Kind == CutRewind:
		_, err := ParseRewindCut(action.Text)
		return err
	}
	return nil
}

// GetEgressCap returns the share that a SetEgressCap action sets, or 0 if its Text is no percentage.
func (action Action) GetEgressCap() float64 {
	number, hasSign := strings.CutSuffix(action.Text, "%")
	percent, err := strconv.Atoi(strings.TrimSpace(number))
	if err != nil || !hasSign || percent < 1 || percent > maxEgressCapPercent {
		return 0
	}
	return float64(percent) / 100
}

// ConcernsSpeaker reports whether action can change whether attendees see or hear speaker.
func (action Action) ConcernsSpeaker(speaker SpeakerState) bool {
	switch action.Kind {
	case GoLive, EndMeeting:
		return true
	case RevokeSubject:
		return action.Text == speaker.Subject || action.Text == GetPseudonym(speaker.Subject)
	case MuteSpeaker, UnmuteSpeaker, MoveOnStage, MoveBackstage:
		if action.Subject == "" {
			return action.Speaker == speaker.ID
		}
		return action.Subject == speaker.Subject
	default:
		return false
	}
}
