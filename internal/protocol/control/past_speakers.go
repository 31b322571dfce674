package control

import "example.com/meshrelay/internal/protocol/media"

// GetPastSpeakerName returns the name of the speaker with id, if a View of the live meeting has had it. It returns "" for
// a speaker who has only been backstage, and for an ID that speakers of different names have had.
func (snapshot *Snapshot) GetPastSpeakerName(id media.SpeakerID) (name string) {
	for _, holder := range snapshot.bindings[id] {
		if holder.name == "" || holder.language != media.OriginalLanguage || !snapshot.wasOnLiveStage(holder.person) {
			continue
		}
		if name != "" && name != holder.name {
			return ""
		}
		name = holder.name
	}
	return name
}

func (snapshot *Snapshot) wasOnLiveStage(target person) bool {
	isOnStage := snapshot.startsLive
	for _, command := range snapshot.speakerCommands[target] {
		if command.Kind == MoveBackstage && isOnStage && !command.Time.Before(snapshot.liveTime) {
			break
		}
		isOnStage = command.Kind == MoveOnStage || isOnStage && command.Kind != MoveBackstage
	}
	isRemovedBeforeLive := false
	for _, period := range snapshot.offAirPeriods[target] {
		isRemovedBeforeLive = isRemovedBeforeLive || period.commands.Start.Kind == RevokeSubject && period.start.Before(snapshot.liveTime)
	}
	return isOnStage && !isRemovedBeforeLive && snapshot.Phase != Waiting
}
