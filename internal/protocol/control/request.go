package control

import (
	"errors"
	"fmt"
	"slices"
)

// The refusals of a Request, beside those of Replica.SubmitAction.
var (
	// ErrConflict is returned for a request that would override a command that its sender had not seen.
	ErrConflict = errors.New("the request is outdated")
	// ErrRateLimited is described at Replica.CheckRate.
	ErrRateLimited = errors.New("you have given too many commands of this kind")
	// ErrActorRevoked is returned if a producer has removed the sender.
	ErrActorRevoked = errors.New("a producer has removed you from the meeting")
)

// Request is a person's command with its precondition.
type Request struct {
	Action
	// SeenIDs are the latest entries that the sender had seen, as from Replica.GetHeads. With nil there is no precondition.
	SeenIDs []EntryID `json:"seen_ids,omitzero"`
}

// GetHeads returns the latest entries of the meeting's log, which stand for all of it. The result is not nil.
func (replica *Replica) GetHeads() []EntryID {
	return append([]EntryID{}, replica.logs[meetingLog].local.received.heads...)
}

// GetEntriesAfter returns the meeting's entries other than heads and their ancestors. isKnown is false if the log lacks one of heads.
func (replica *Replica) GetEntriesAfter(heads []EntryID) (entries []Entry, isKnown bool) {
	log := replica.logs[meetingLog]
	seen := log.newSet()
	for _, id := range heads {
		if !log.hasEntry(id) {
			return nil, false
		}
		seen.addClosure(id)
	}
	for index, entry := range log.entries {
		if !seen.hasIndex(index) {
			entries = append(entries, *entry)
		}
	}
	return entries, true
}

// GetInstallationEntryCount returns the length of the installation's log.
func (replica *Replica) GetInstallationEntryCount() int {
	return len(replica.logs[installationLog].entries)
}

// GetInstallationEntriesFrom is GetEntriesFrom for the installation's log.
func (replica *Replica) GetInstallationEntriesFrom(index int) []Entry {
	return copyEntries(replica.logs[installationLog].entries[index:])
}

// CheckSwitch returns ErrConflict for a StartMeeting after a GoLive and for the reverse, either of which would end a live
// meeting. The earlier command need not be in effect yet.
func (replica *Replica) CheckSwitch(action Action) error {
	switch action.Kind {
	case StartMeeting:
		hasGoLive := slices.ContainsFunc(replica.logs[meetingLog].entries, func(entry *Entry) bool { return entry.Kind == GoLive })
		if hasGoLive && replica.GetSnapshot().Phase != Ended {
			return fmt.Errorf("%w: meeting %q has gone live meanwhile; end it first", ErrConflict, replica.config.Meeting)
		}
	case GoLive:
		selection := replica.selection
		for _, entry := range replica.logs[installationLog].entries {
			selection.applyEntry(entry)
		}
		if selection.Meeting != "" && selection.Meeting != replica.config.Meeting {
			return fmt.Errorf("%w: meeting %q has been started meanwhile", ErrConflict, selection.Meeting)
		}
	}
	return nil
}

// Overrides reports whether action reverts or replaces the effect of other. Speaker commands must have their Subject.
func (action Action) Overrides(other Action) bool {
	switch action.Kind {
	case MoveBackstage: // An unmute is no decision about the stage, so it must not keep the speaker on air.
		return other.Kind == MoveOnStage && other.Subject == action.Subject
	case MuteSpeaker, UnmuteSpeaker, MoveOnStage:
		if other.IsHandover && !action.IsHandover {
			return false // A producer's command must not fail because an interpreter has just taken over.
		}
		return other.Kind.IsSpeakerCommand() && other.Kind != PinSpeaker && other.Subject == action.Subject && other.Kind.IsOnAir() != action.Kind.IsOnAir()
	case PinSpeaker, UnpinSpeaker:
		return (other.Kind == PinSpeaker || other.Kind == UnpinSpeaker) && other.Subject != action.Subject
	case DisablePeering, EnablePeering:
		return (other.Kind == DisablePeering || other.Kind == EnablePeering) && other.Text == action.Text && other.Kind != action.Kind
	case EnableRewind:
		return other.Kind == DisableRewind
	case ScheduleMeeting:
		return other.Kind == action.Kind && other.Meeting == action.Meeting && other != action
	case StartMeeting:
		return other.Kind == action.Kind && other.Meeting != action.Meeting
	case PublishReplay:
		return other.Kind == WithdrawReplay && other.Meeting == action.Meeting
	case SetBanner, SetEgressCap, SetRetention:
		return other.Kind == action.Kind && other.Text != action.Text
	default:
		return false
	}
}
