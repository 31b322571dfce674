package control

import "slices"

// maxRestrictionsPerStatus is the number of concurrent mutes, and of concurrent moves backstage, that GetRestrictions returns.
const maxRestrictionsPerStatus = 3

// RestrictionStatus is what one log says about a command that takes a speaker off air.
type RestrictionStatus uint8

// Speakers receive these values.
const (
	// RestrictionMutes, RestrictionKeepsBackstage and RestrictionEndsMeeting are in effect. A removal keeps the speaker backstage,
	// and a return to the audience ends the meeting for that guest.
	RestrictionMutes RestrictionStatus = iota
	RestrictionKeepsBackstage
	RestrictionEndsMeeting
	// RestrictionLifted means that a command whose issuer had the restriction has ended it.
	RestrictionLifted
	// RestrictionMissing means that the log lacks the command.
	RestrictionMissing
	// RestrictionOverridden is RestrictionMissing in a log that got a move on stage after the speaker had named the command.
	RestrictionOverridden
)

// IsInEffect reports whether the restriction keeps the speaker off air.
func (status RestrictionStatus) IsInEffect() bool { return status < RestrictionLifted }

// Restriction is a mute, a move backstage, a removal or the meeting's end.
type Restriction struct {
	ID     EntryID
	Status RestrictionStatus
}

// findRestrictions returns those of one person's commands that are in effect and take them off air, the latest first.
func (log *Log) findRestrictions(commands []*Entry) (restrictions []Restriction) {
	selectCommands := func(kinds ...ActionKind) []*Entry {
		return slices.DeleteFunc(slices.Clone(commands), func(command *Entry) bool { return !slices.Contains(kinds, command.Kind) })
	}
	addRestrictions := func(status RestrictionStatus, kind ActionKind, liftingKinds ...ActionKind) {
		if candidates := selectCommands(kind); len(candidates) > 0 {
			for _, command := range slices.Backward(slices.DeleteFunc(candidates, log.newAncestry(selectCommands(liftingKinds...)))) {
				restrictions = append(restrictions, Restriction{command.ID, status})
			}
		}
	}
	addRestrictions(RestrictionKeepsBackstage, MoveBackstage, MoveOnStage)
	addRestrictions(RestrictionMutes, MuteSpeaker, MoveOnStage, UnmuteSpeaker)
	return restrictions
}

// GetRestrictions returns the restrictions in effect for the speaker with the token subject: the end, the removal,
// and the latest mutes and moves backstage.
func (snapshot *Snapshot) GetRestrictions(subject string) (restrictions []Restriction) {
	if snapshot.endID != 0 {
		restrictions = append(restrictions, Restriction{snapshot.endID, RestrictionEndsMeeting})
	}
	removalID := snapshot.removalIDs[subject]
	if removalID == 0 && snapshot.hasRevokedPseudonym {
		removalID = snapshot.removalIDs[GetPseudonym(subject)]
	}
	if snapshot.IsReturned(subject) {
		restrictions = append(restrictions, Restriction{removalID, RestrictionEndsMeeting})
	} else if removalID != 0 {
		restrictions = append(restrictions, Restriction{removalID, RestrictionKeepsBackstage})
	}
	var counts [RestrictionLifted]int
	for _, restriction := range snapshot.restrictions[person{subject: subject}] {
		if counts[restriction.Status]++; counts[restriction.Status] <= maxRestrictionsPerStatus {
			restrictions = append(restrictions, restriction)
		}
	}
	return restrictions
}

// GetRestrictionStatus returns the status of the command id for the speaker with the token subject.
func (snapshot *Snapshot) GetRestrictionStatus(subject string, id EntryID) RestrictionStatus {
	for _, restriction := range slices.Concat(snapshot.GetRestrictions(subject), snapshot.restrictions[person{subject: subject}]) {
		if restriction.ID == id {
			return restriction.Status
		}
	}
	if slices.ContainsFunc(snapshot.speakerCommands[person{subject: subject}], func(command *Entry) bool { return command.ID == id }) {
		return RestrictionLifted
	}
	return RestrictionMissing
}

// HasSpeakerCommand reports whether a stage or mute command names subject.
func (snapshot *Snapshot) HasSpeakerCommand(subject string) bool {
	return len(snapshot.speakerCommands[person{subject: subject}]) > 0
}

// CountMovesOnStage returns the number of commands that moved the speaker with the token subject on stage.
func (snapshot *Snapshot) CountMovesOnStage(subject string) (count int) {
	for _, command := range snapshot.speakerCommands[person{subject: subject}] {
		if command.Kind == MoveOnStage {
			count++
		}
	}
	return count
}
