package control

import (
	"cmp"
	"slices"

	"example.com/meshrelay/internal/protocol/media"
)

// NewSnapshot returns the state after actions, each of which follows the one before it. With startLive, the meeting
// begins Live and speakers join on stage and unmuted; otherwise it begins Waiting and they join backstage and muted.
func NewSnapshot(meeting string, startLive bool, actions ...Action) *Snapshot {
	log := NewLog()
	for index, action := range actions {
		id := EntryID(index + 1)
		log.addEntry(&Entry{Action: action.Normalize(), ID: id, counter: uint64(id), parents: []EntryID{id - 1}})
	}
	return log.GetSnapshot(meeting, startLive, nil)
}

// GetSnapshot returns the state after the entries that isIncluded selects, or after all if it is nil. A command that takes
// something off air stays in effect until an included command that causally follows it reverts it. For startLive, see NewSnapshot.
func (log *Log) GetSnapshot(meeting string, startLive bool, isIncluded func(entry *Entry) bool) *Snapshot {
	entries := log.ordered
	if isIncluded != nil {
		entries = slices.DeleteFunc(slices.Clone(entries), func(entry *Entry) bool { return !isIncluded(entry) })
	}
	snapshot := &Snapshot{
		Version: uint64(len(entries)), Meeting: meeting, startsLive: startLive, removalIDs: map[string]EntryID{}, bindings: map[media.SpeakerID][]binding{},
		returnedGuests: map[string]bool{}, firstRemovers: map[string]string{},
		stageStates: map[person]stageState{}, revokedSubjects: map[string]bool{}, revokedOperators: map[string]bool{}, disabledSites: map[string]bool{},
	}
	if startLive {
		snapshot.Phase = Live
	}
	snapshot.bindSpeakers(entries)
	snapshot.offAirPeriods = map[person][]offAirPeriod{}
	var pins, banners, caps []*Entry
	speakerCommands, siteCommands := map[person][]*Entry{}, map[string][]*Entry{}
	for _, entry := range entries {
		switch entry.Kind {
		case GoLive:
			snapshot.GoLiveTime = cmp.Or(snapshot.GoLiveTime, entry.Time)
			if snapshot.Phase == Waiting {
				snapshot.Phase, snapshot.liveTime = Live, entry.Time
			}
		case EndMeeting:
			snapshot.Phase, snapshot.endID = Ended, entry.ID
			if snapshot.endTime.IsZero() || entry.Time.Before(snapshot.endTime) {
				snapshot.endTime = entry.Time
			}
		case PinSpeaker, UnpinSpeaker:
			pins = append(pins, entry)
		case MuteSpeaker, UnmuteSpeaker, MoveOnStage, MoveBackstage:
			target := snapshot.getTarget(entry)
			speakerCommands[target] = append(speakerCommands[target], entry)
		case SetBanner:
			banners = append(banners, entry)
		case SetEgressCap:
			caps = append(caps, entry)
		case DisablePeering, EnablePeering:
			siteCommands[entry.Text] = append(siteCommands[entry.Text], entry)
		case RevokeSubject:
			if !entry.IsReturn && !snapshot.revokedSubjects[entry.Text] {
				snapshot.firstRemovers[entry.Text] = entry.Actor
			}
			snapshot.returnedGuests[entry.Text] = entry.IsReturn && (snapshot.returnedGuests[entry.Text] || !snapshot.revokedSubjects[entry.Text])
			snapshot.revokedSubjects[entry.Text], snapshot.removalIDs[entry.Text] = true, entry.ID
			snapshot.addOffAirPeriods(person{subject: entry.Text}, offAirPeriod{start: entry.Time, commands: OffAirSpan{Start: entry}})
			snapshot.hasRevokedPseudonym = snapshot.hasRevokedPseudonym || isPseudonym(entry.Text)
		}
	}
	snapshot.speakerCommands, snapshot.restrictions = speakerCommands, map[person][]Restriction{}
	for target, commands := range speakerCommands {
		snapshot.restrictions[target] = log.findRestrictions(commands)
		snapshot.addOffAirPeriods(target, log.listOffAirPeriods(commands)...)
		snapshot.stageStates[target] = stageState{
			isOnStage: log.evaluateSwitch(commands, startLive, []ActionKind{MoveOnStage}, []ActionKind{MoveBackstage}),
			isMuted:   !log.evaluateSwitch(commands, startLive, []ActionKind{MoveOnStage, UnmuteSpeaker}, []ActionKind{MoveBackstage, MuteSpeaker}),
		}
	}
	for site, commands := range siteCommands {
		if !log.evaluateSwitch(commands, true, []ActionKind{EnablePeering}, []ActionKind{DisablePeering}) {
			snapshot.disabledSites[site] = true
		}
	}
	if latest := log.findLatest(banners); latest != nil {
		snapshot.Banner = latest.Text
	}
	if latest := log.findLatest(caps); latest != nil {
		snapshot.raisedCap = latest.GetEgressCap()
	}
	if latest := log.findLatest(pins); latest != nil && latest.Kind == PinSpeaker {
		pinned := snapshot.getTarget(latest)
		snapshot.PinnedSpeaker = pinned.id
		if pinned.subject != "" {
			snapshot.PinnedSpeaker = snapshot.GetPerson(pinned.subject).ID
		}
	}
	log.evaluateRewind(snapshot, entries)
	snapshot.view = encodeView(snapshot, false)
	return snapshot
}

// findLatest returns the one of commands that no other follows, or nil. Of concurrent ones, it takes the latest by the calendar.
func (log *Log) findLatest(commands []*Entry) (latest *Entry) {
	if len(commands) == 1 {
		return commands[0]
	}
	isSuperseded := log.newAncestry(commands)
	for _, command := range commands {
		if !isSuperseded(command) && (latest == nil || !command.Time.Before(latest.Time)) {
			latest = command
		}
	}
	return latest
}

// evaluateSwitch reports whether a switch is on: it starts on or has a command of onKinds, and each command of
// offKinds happens before one of onKinds.
func (log *Log) evaluateSwitch(commands []*Entry, startsOn bool, onKinds, offKinds []ActionKind) bool {
	var onCommands, offCommands []*Entry
	for _, command := range commands {
		if slices.Contains(onKinds, command.Kind) {
			onCommands = append(onCommands, command)
		} else if slices.Contains(offKinds, command.Kind) {
			offCommands = append(offCommands, command)
		}
	}
	if len(offCommands) == 0 {
		return startsOn || len(onCommands) > 0
	}
	isReverted := log.newAncestry(onCommands)
	return !slices.ContainsFunc(offCommands, func(command *Entry) bool { return !isReverted(command) })
}

// bindSpeakers fills snapshot.bindings. Version 1 recorded a speaker's name and no subject, so its binding passes
// to the ID's next holder only if they have the same name.
func (snapshot *Snapshot) bindSpeakers(entries []*Entry) {
	for _, entry := range entries {
		bindings, isNamed := snapshot.bindings[entry.Speaker]
		switch {
		case entry.Kind == NameSpeaker && entry.Subject == "":
			snapshot.bindings[entry.Speaker] = append(
				slices.DeleteFunc(bindings, func(other binding) bool { return other.person.subject == "" }),
				binding{person: person{id: entry.Speaker}, name: entry.Text})
		case entry.Kind == NameSpeaker && entry.Epoch.IsOffline():
			if snapshot.offlineBindings == nil {
				snapshot.offlineBindings = map[speakerEpoch]binding{}
			}
			snapshot.offlineBindings[speakerEpoch{entry.Speaker, entry.Epoch}] = binding{person: person{subject: entry.Subject}, name: entry.Text, language: entry.Language}
		case entry.Kind == NameSpeaker:
			snapshot.bindings[entry.Speaker] = append(bindings, binding{firstEpoch: entry.Epoch, person: person{subject: entry.Subject}, name: entry.Text, language: entry.Language})
		case entry.Speaker != 0 && entry.Subject == "" && !isNamed:
			snapshot.bindings[entry.Speaker] = nil
		}
	}
	for _, bindings := range snapshot.bindings {
		slices.SortStableFunc(bindings, func(left, right binding) int { return cmp.Compare(left.firstEpoch, right.firstEpoch) })
		if len(bindings) > 1 && bindings[0].person.subject == "" && bindings[0].name == bindings[1].name {
			bindings[0].person = bindings[1].person
		}
	}
}

// getTarget returns the person whom a speaker command names. A command without a subject names the ID's first holder.
func (snapshot *Snapshot) getTarget(command *Entry) person {
	if command.Subject != "" {
		return person{subject: command.Subject}
	}
	if bindings := snapshot.bindings[command.Speaker]; len(bindings) > 0 {
		return bindings[0].person
	}
	return person{id: command.Speaker}
}
