package control

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"example.com/meshrelay/internal/binenc"
	"example.com/meshrelay/internal/media"
)

const (
	// MaxBannerBytes bounds a banner, so that the view fits one datagram with the speakers' names.
	MaxBannerBytes = 280
	// MaxNameBytes bounds a subject, a site name, a speaker name and an actor.
	MaxNameBytes = 256
)

// ActionKind selects what an Action does.
type ActionKind uint8

// The comment of each kind names the field of Action that it uses.
const (
	// GoLive replaces the waiting slate with the programme.
	GoLive ActionKind = iota + 1
	// EndMeeting ends the programme. It cannot be undone.
	EndMeeting
	// PinSpeaker makes Speaker the active speaker regardless of audio levels.
	PinSpeaker
	// UnpinSpeaker returns to selection by audio levels.
	UnpinSpeaker
	// MuteSpeaker stops Speaker's audio.
	MuteSpeaker
	// UnmuteSpeaker resumes Speaker's audio.
	UnmuteSpeaker
	// MoveOnStage puts Speaker on stage and unmutes them.
	MoveOnStage
	// MoveBackstage takes Speaker off stage and mutes them.
	MoveBackstage
	// SetBanner shows Text to every attendee. An empty Text removes the banner.
	SetBanner
	// DisablePeering turns off peering in the site named Text.
	DisablePeering
	// EnablePeering reverts DisablePeering for the site named Text.
	EnablePeering
	// RevokeSubject removes the participant whose token has the subject Text. It cannot be undone.
	RevokeSubject
	// NameSpeaker sets Speaker's name to Text. Servers issue it from the speaker's token.
	NameSpeaker
	endActionKind
)

var actionKindNames = [endActionKind]string{
	"", "go_live", "end_meeting", "pin_speaker", "unpin_speaker", "mute_speaker", "unmute_speaker", "move_on_stage",
	"move_backstage", "set_banner", "disable_peering", "enable_peering", "revoke_subject", "name_speaker",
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

// Action is one change of the meeting's state.
type Action struct {
	Kind    ActionKind      `json:"kind"`
	Speaker media.SpeakerID `json:"speaker,omitempty"`
	Text    string          `json:"text,omitempty"`
}

// Validate returns an error that names the field that is missing or out of range for the kind.
func (action Action) Validate() error {
	minSpeaker, minTextBytes, maxTextBytes := media.SpeakerID(0), 0, MaxNameBytes
	switch action.Kind {
	case GoLive, EndMeeting, UnpinSpeaker:
	case PinSpeaker, MuteSpeaker, UnmuteSpeaker, MoveOnStage, MoveBackstage, NameSpeaker:
		minSpeaker = 1
	case SetBanner:
		maxTextBytes = MaxBannerBytes
	case DisablePeering, EnablePeering, RevokeSubject:
		minTextBytes = 1
	default:
		return fmt.Errorf("action kind is %d, expected 1 to %d", uint8(action.Kind), endActionKind-1)
	}
	switch {
	case action.Speaker < minSpeaker || action.Speaker > media.MaxSpeakerID:
		return fmt.Errorf("%v: speaker is %d, expected %d to %d", action.Kind, action.Speaker, minSpeaker, media.MaxSpeakerID)
	case len(action.Text) < minTextBytes || len(action.Text) > maxTextBytes:
		return fmt.Errorf("%v: text is %d bytes, expected %d to %d", action.Kind, len(action.Text), minTextBytes, maxTextBytes)
	case !utf8.ValidString(action.Text):
		return fmt.Errorf("%v: text is %q, expected valid UTF-8", action.Kind, action.Text)
	}
	return nil
}

// Entry is one element of the replicated log.
type Entry struct {
	Action
	// Actor is the subject of the producer's token. It is empty for an entry that a server issued.
	Actor string `json:"actor"`
	// Time is the issuing server's calendar time, with a resolution of 1 ms.
	Time time.Time `json:"time"`

	// counter is a hybrid logical clock; randomID orders entries with equal counters.
	counter, randomID uint64
}

func (entry *Entry) validate() error {
	if len(entry.Actor) > MaxNameBytes {
		return fmt.Errorf("%v: actor is %d bytes, expected at most %d", entry.Kind, len(entry.Actor), MaxNameBytes)
	}
	return entry.Validate()
}

func appendEntry(buffer []byte, entry *Entry) []byte {
	buffer = binary.BigEndian.AppendUint64(binary.AppendUvarint(buffer, entry.counter), entry.randomID)
	buffer = binary.AppendVarint(buffer, entry.Time.UnixMilli())
	buffer = binary.BigEndian.AppendUint16(append(buffer, byte(entry.Kind)), uint16(entry.Speaker))
	return binenc.AppendPrefixedBytes(binenc.AppendPrefixedBytes(buffer, []byte(entry.Text)), []byte(entry.Actor))
}

// parseEntries decodes a concatenation of entries.
func parseEntries(data []byte) ([]Entry, error) {
	var entries []Entry
	for reader := binenc.NewReader(data); reader.GetRemainingBytes() > 0; {
		entry := Entry{counter: reader.ReadUvarint(), randomID: reader.ReadUint64(), Time: time.UnixMilli(reader.ReadVarint()).UTC()}
		entry.Kind, entry.Speaker = ActionKind(reader.ReadUint8()), media.SpeakerID(reader.ReadUint16())
		entry.Text, entry.Actor = string(reader.ReadPrefixedBytes()), string(reader.ReadPrefixedBytes())
		if err := errors.Join(reader.GetError(), entry.validate()); err != nil {
			return nil, fmt.Errorf("parse control entry %d: %w", len(entries), err)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}
