package control

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/media"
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
	ID media.SpeakerID `json:"id"`
	// Subject is empty until the speaker has connected to a server that writes version 2 entries.
	Subject   string `json:"subject"`
	Name      string `json:"name"`
	IsOnStage bool   `json:"is_on_stage"`
	IsMuted   bool   `json:"is_muted"`
	// Language is media.OriginalLanguage unless the speaker is an interpreter.
	Language media.Language `json:"language,omitzero"`
}

// person is the target of speaker commands: a subject, or the speaker ID if no subject is known.
type person struct {
	subject string
	id      media.SpeakerID
}

type stageState struct{ isOnStage, isMuted bool }

// binding assigns a speaker ID to a person, from firstEpoch on.
type binding struct {
	firstEpoch media.Epoch
	person     person
	name       string
	language   media.Language
}

type speakerEpoch struct {
	id    media.SpeakerID
	epoch media.Epoch
}

// Snapshot is the state that results from a log. It is immutable, so machines share it.
type Snapshot struct {
	// Version is the number of entries in effect. It increases with every change on one server, and is equal on
	// servers that have converged.
	Version uint64
	Meeting string
	Phase   Phase
	Banner  string
	// PinnedSpeaker is 0 if audio levels select the active speaker.
	PinnedSpeaker media.SpeakerID
	// Schedule and Erasures come from the installation's log.
	Schedule Schedule
	Erasures Erasures
	// Rebroadcast is that of Meeting in Schedule.
	Rebroadcast Rebroadcast
	// GoLiveTime is the Time of the first GoLive, also if the meeting started live, or zero.
	GoLiveTime time.Time
	// IsRewindOff and RewindCuts result from the producers' commands on rewinding.
	IsRewindOff bool
	RewindCuts  []RewindCut

	startsLive, hasRevokedPseudonym bool
	raisedCap                       float64
	// liveTime is the Time of the first GoLive, or zero if the meeting started live.
	liveTime time.Time
	// endTime is the earliest Time of an EndMeeting, or zero.
	endTime time.Time
	// bindings has each ID that an entry names. An ID's bindings are ordered by firstEpoch.
	bindings    map[media.SpeakerID][]binding
	stageStates map[person]stageState
	// offlineBindings each apply to one offline epoch, and are not in bindings.
	offlineBindings map[speakerEpoch]binding
	// speakerCommands has each person's stage and mute commands in order, and endID is the last EndMeeting.
	speakerCommands map[person][]*Entry
	endID           EntryID
	// restrictions has those of each person's mutes and moves backstage that no command has lifted, the latest first.
	restrictions map[person][]Restriction
	// offAirPeriods has the times at which a command kept each person off air.
	offAirPeriods map[person][]offAirPeriod
	// removalIDs has the last RevokeSubject for each of revokedSubjects.
	removalIDs       map[string]EntryID
	revokedSubjects  map[string]bool
	revokedOperators map[string]bool
	// sourceRemovals has the pseudonyms of those who may not watch the replay that a rebroadcast plays.
	sourceRemovals map[string]bool
	// returnedGuests is true for those of revokedSubjects whose every RevokeSubject has IsReturn.
	returnedGuests map[string]bool
	// firstRemovers has the actor of each subject's first RevokeSubject, unless that has IsReturn.
	firstRemovers map[string]string
	// replayCommands has the publications, withdrawals and removals of viewers of all meetings.
	replayCommands []Entry
	disabledSites  map[string]bool
	view           []byte
}

// GetEgressCap returns the cap in effect, as a share of delivery. An operator can only raise the configured one.
func (snapshot *Snapshot) GetEgressCap(configured float64) float64 {
	return max(configured, snapshot.raisedCap)
}

// StartsLive reports whether the meeting is live without a producer's command.
func (snapshot *Snapshot) StartsLive() bool { return snapshot.startsLive }

// IsRevoked reports whether a producer has removed the participant with the token subject.
func (snapshot *Snapshot) IsRevoked(subject string) bool {
	return snapshot.revokedSubjects[subject] || snapshot.hasRevokedPseudonym && snapshot.revokedSubjects[GetPseudonym(subject)] ||
		len(snapshot.sourceRemovals) > 0 && snapshot.sourceRemovals[GetPseudonym(subject)]
}

// IsReturned reports whether subject is that of a guest whose turn has ended, and whom nobody has removed. IsRevoked is then true too.
func (snapshot *Snapshot) IsReturned(subject string) bool { return snapshot.returnedGuests[subject] }

// IsRemoved reports whether the servers take nothing from the speaker with subject, not even what was captured on air.
func (snapshot *Snapshot) IsRemoved(subject string) bool {
	return snapshot.IsRevoked(subject) && !snapshot.IsReturned(subject)
}

// FindRemover returns the actor who removed subject. isFound is false if nobody has, or if subject had returned to the audience before.
func (snapshot *Snapshot) FindRemover(subject string) (actor string, isFound bool) {
	actor, isFound = snapshot.firstRemovers[subject]
	return actor, isFound
}

// ListReplayCommands returns the users' commands on the replay of meeting, the oldest first and without their Text.
func (snapshot *Snapshot) ListReplayCommands(meeting string) []Entry {
	return slices.DeleteFunc(slices.Clone(snapshot.replayCommands), func(entry Entry) bool { return entry.Meeting != meeting })
}

// IsOperatorRevoked reports whether the operator's and relay's tokens with subject are revoked for all meetings.
func (snapshot *Snapshot) IsOperatorRevoked(subject string) bool {
	return snapshot.revokedOperators[subject]
}

// IsPeeringDisabled reports whether a producer has turned off peering in site.
func (snapshot *Snapshot) IsPeeringDisabled(site string) bool { return snapshot.disabledSites[site] }

// GetRevokedSubjects returns the removed participants in sorted order.
func (snapshot *Snapshot) GetRevokedSubjects() []string {
	return slices.Sorted(maps.Keys(snapshot.revokedSubjects))
}

// GetRevokedCount returns the number of removed participants.
func (snapshot *Snapshot) GetRevokedCount() int {
	return len(snapshot.revokedSubjects) + len(snapshot.sourceRemovals)
}

// GetDisabledSites returns the sites without peering in sorted order.
func (snapshot *Snapshot) GetDisabledSites() []string {
	return slices.Sorted(maps.Keys(snapshot.disabledSites))
}

// GetSpeaker returns the state of the person who has id now, or the initial state if no entry names id.
func (snapshot *Snapshot) GetSpeaker(id media.SpeakerID) SpeakerState {
	return snapshot.GetSpeakerAt(id, ^media.Epoch(0))
}

// GetSpeakerAt returns the state of the person who had id in epoch. An ID's first holder also has the earlier epochs that no entry names.
func (snapshot *Snapshot) GetSpeakerAt(id media.SpeakerID, epoch media.Epoch) SpeakerState {
	holder := binding{person: person{id: id}}
	for index, candidate := range snapshot.bindings[id] {
		if index == 0 || candidate.firstEpoch <= epoch {
			holder = candidate
		}
	}
	if offline, isBound := snapshot.offlineBindings[speakerEpoch{id, epoch}]; isBound {
		holder = offline
	}
	stage := snapshot.getStageState(holder.person)
	return SpeakerState{ID: id, Subject: holder.person.subject, Name: holder.name, IsOnStage: stage.isOnStage, IsMuted: stage.isMuted, Language: holder.language}
}

// GetPerson returns the state of the speaker with the token subject. ID is that of their latest epoch, or 0 before the first.
func (snapshot *Snapshot) GetPerson(subject string) SpeakerState {
	stage := snapshot.getStageState(person{subject: subject})
	state, latestEpoch := SpeakerState{Subject: subject, IsOnStage: stage.isOnStage, IsMuted: stage.isMuted}, media.Epoch(0)
	for id, bindings := range snapshot.bindings {
		if len(bindings) == 0 {
			continue
		}
		holder := bindings[len(bindings)-1]
		if holder.person == (person{subject: subject}) && cmp.Or(cmp.Compare(holder.firstEpoch, latestEpoch), cmp.Compare(id, state.ID)) > 0 {
			state.ID, state.Name, state.Language, latestEpoch = id, holder.name, holder.language, holder.firstEpoch
		}
	}
	return state
}

func (snapshot *Snapshot) getStageState(target person) stageState {
	if snapshot.IsRevoked(target.subject) {
		return stageState{isMuted: true}
	}
	if state, isKnown := snapshot.stageStates[target]; isKnown {
		state.isMuted = state.isMuted || snapshot.hasMutedOriginal(target.subject)
		return state
	}
	return stageState{isOnStage: snapshot.startsLive, isMuted: !snapshot.startsLive}
}

// HasSpeaker reports whether an entry names id.
func (snapshot *Snapshot) HasSpeaker(id media.SpeakerID) bool {
	_, isNamed := snapshot.bindings[id]
	return isNamed
}

// HasBinding reports whether a NameSpeaker entry has subject.
func (snapshot *Snapshot) HasBinding(subject string) bool {
	hasSubject := func(other binding) bool { return other.person.subject == subject }
	return slices.ContainsFunc(slices.Collect(maps.Values(snapshot.offlineBindings)), hasSubject) ||
		slices.ContainsFunc(slices.Concat(slices.Collect(maps.Values(snapshot.bindings))...), hasSubject)
}

// GetSpeakers returns every speaker whose ID an entry names, ordered by ID.
func (snapshot *Snapshot) GetSpeakers() []SpeakerState {
	speakers := make([]SpeakerState, 0, len(snapshot.bindings))
	for _, id := range slices.Sorted(maps.Keys(snapshot.bindings)) {
		speakers = append(speakers, snapshot.GetSpeaker(id))
	}
	return speakers
}

// GetView returns the encoded View, at most MaxViewBytes long. The caller must not modify it.
func (snapshot *Snapshot) GetView() []byte { return snapshot.view }

// GetSpeakerView returns the encoded View for speakers, which also names those backstage.
func (snapshot *Snapshot) GetSpeakerView() []byte { return encodeView(snapshot, true) }
