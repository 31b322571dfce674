package control

import (
	"fmt"
	"maps"
	"slices"

	"example.com/meshrelay/internal/media"
)

// Phase is the stage of a meeting. It only advances.
type Phase uint8

// Attendees receive media only while the meeting is Live.
const (
	Waiting Phase = iota
	Live
	Ended
)

func (phase Phase) String() string {
	if phase > Ended {
		return fmt.Sprintf("phase-%d", uint8(phase))
	}
	return [...]string{"waiting", "live", "ended"}[phase]
}

// MarshalText encodes phase as its name.
func (phase Phase) MarshalText() ([]byte, error) { return []byte(phase.String()), nil }

// SpeakerState is what the log says about one speaker.
type SpeakerState struct {
	ID        media.SpeakerID `json:"id"`
	Name      string          `json:"name"`
	IsOnStage bool            `json:"is_on_stage"`
	IsMuted   bool            `json:"is_muted"`
}

// Snapshot is the state that results from a log. It is immutable, so machines share it.
type Snapshot struct {
	// Version is the number of entries. It increases with every change on one server, and is equal on
	// servers that have converged.
	Version uint64
	Meeting string
	Phase   Phase
	Banner  string
	// PinnedSpeaker is 0 if audio levels select the active speaker.
	PinnedSpeaker media.SpeakerID

	startsLive      bool
	speakers        map[media.SpeakerID]SpeakerState
	revokedSubjects map[string]bool
	disabledSites   map[string]bool
	view            []byte
}

// NewSnapshot returns the state after actions. With startLive, the meeting begins Live and speakers
// join on stage and unmuted; otherwise it begins Waiting and they join backstage and muted.
func NewSnapshot(meeting string, startLive bool, actions ...Action) *Snapshot {
	snapshot := &Snapshot{
		Version: uint64(len(actions)), Meeting: meeting, startsLive: startLive,
		speakers: map[media.SpeakerID]SpeakerState{}, revokedSubjects: map[string]bool{}, disabledSites: map[string]bool{},
	}
	if startLive {
		snapshot.Phase = Live
	}
	for _, action := range actions {
		snapshot.applyAction(action)
	}
	snapshot.view = encodeView(snapshot, false)
	return snapshot
}

func (snapshot *Snapshot) applyAction(action Action) {
	speaker := snapshot.GetSpeaker(action.Speaker)
	switch action.Kind {
	case GoLive:
		snapshot.Phase = max(snapshot.Phase, Live)
	case EndMeeting:
		snapshot.Phase = Ended
	case PinSpeaker:
		snapshot.PinnedSpeaker = action.Speaker
	case UnpinSpeaker:
		snapshot.PinnedSpeaker = 0
	case MuteSpeaker, UnmuteSpeaker:
		speaker.IsMuted = action.Kind == MuteSpeaker
	case MoveOnStage, MoveBackstage:
		speaker.IsOnStage, speaker.IsMuted = action.Kind == MoveOnStage, action.Kind == MoveBackstage
	case SetBanner:
		snapshot.Banner = action.Text
	case DisablePeering:
		snapshot.disabledSites[action.Text] = true
	case EnablePeering:
		delete(snapshot.disabledSites, action.Text)
	case RevokeSubject:
		snapshot.revokedSubjects[action.Text] = true
	case NameSpeaker:
		speaker.Name = action.Text
	}
	if action.Speaker != 0 {
		snapshot.speakers[action.Speaker] = speaker
	}
}

// IsRevoked reports whether a producer has removed the participant with the token subject.
func (snapshot *Snapshot) IsRevoked(subject string) bool { return snapshot.revokedSubjects[subject] }

// IsPeeringDisabled reports whether a producer has turned off peering in site.
func (snapshot *Snapshot) IsPeeringDisabled(site string) bool { return snapshot.disabledSites[site] }

// GetRevokedSubjects returns the removed participants in sorted order.
func (snapshot *Snapshot) GetRevokedSubjects() []string {
	return slices.Sorted(maps.Keys(snapshot.revokedSubjects))
}

// GetDisabledSites returns the sites without peering in sorted order.
func (snapshot *Snapshot) GetDisabledSites() []string {
	return slices.Sorted(maps.Keys(snapshot.disabledSites))
}

// GetSpeaker returns the state of a speaker, or the initial state if no entry names id.
func (snapshot *Snapshot) GetSpeaker(id media.SpeakerID) SpeakerState {
	if speaker, isKnown := snapshot.speakers[id]; isKnown {
		return speaker
	}
	return SpeakerState{ID: id, IsOnStage: snapshot.startsLive, IsMuted: !snapshot.startsLive}
}

// GetSpeakers returns every speaker that an entry names, ordered by ID.
func (snapshot *Snapshot) GetSpeakers() []SpeakerState {
	speakers := make([]SpeakerState, 0, len(snapshot.speakers))
	for _, id := range slices.Sorted(maps.Keys(snapshot.speakers)) {
		speakers = append(speakers, snapshot.speakers[id])
	}
	return speakers
}

// GetView returns the encoded View, at most MaxViewBytes long. The caller must not modify it.
func (snapshot *Snapshot) GetView() []byte { return snapshot.view }

// GetSpeakerView returns the encoded View for speakers, which also names those backstage.
func (snapshot *Snapshot) GetSpeakerView() []byte { return encodeView(snapshot, true) }
