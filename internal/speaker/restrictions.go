package speaker

import (
	"slices"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
)

// restrictionSet has the commands that took the speaker off air on any server. Each lasts until a log that has it lifts it,
// whatever longer logs say.
type restrictionSet struct {
	held []heldRestriction
	// liftedIDs keeps an outdated server from restoring a restriction.
	liftedIDs map[control.EntryID]bool
}

type heldRestriction struct {
	control.Restriction
	// isApplied is false while the restriction comes from a shorter log, and the longest has not said whether it has lifted it.
	isApplied bool
	// isInOwnRegion is true once a server of the speaker's own region has had the command.
	isInOwnRegion bool
	// isReplicated is true once two servers have had it, or the previous start has stored it.
	isReplicated bool
}

func findRestrictionStatus(feedback *speakerwire.Feedback, id control.EntryID) (status control.RestrictionStatus, isFound bool) {
	for _, restriction := range feedback.Restrictions {
		if restriction.ID == id {
			return restriction.Status, true
		}
	}
	return 0, false
}

// addFeedback records the restrictions in feedback, which follows previous in one session.
func (set *restrictionSet) addFeedback(previous, feedback *speakerwire.Feedback, isOwnRegion bool) {
	for _, restriction := range previous.Restrictions {
		// A log only grows, so this needs no ping that names the command.
		if _, isFound := findRestrictionStatus(feedback, restriction.ID); !isFound && restriction.Status.IsInEffect() && feedback.ControlVersion > previous.ControlVersion {
			set.liftRestriction(restriction.ID)
		}
	}
	for _, restriction := range feedback.Restrictions {
		if restriction.Status == control.RestrictionLifted {
			set.liftRestriction(restriction.ID)
		}
		if !restriction.Status.IsInEffect() || set.liftedIDs[restriction.ID] {
			continue
		}
		index := slices.IndexFunc(set.held, func(held heldRestriction) bool { return held.ID == restriction.ID })
		if index < 0 {
			index, set.held = len(set.held), append(set.held, heldRestriction{Restriction: restriction})
		}
		set.held[index].isInOwnRegion = set.held[index].isInOwnRegion || isOwnRegion
	}
}

// addStored adds a restriction of the previous start, unless a server has reported it already.
func (set *restrictionSet) addStored(stored heldRestriction) {
	if set.isUnknown(stored.ID) {
		set.held = append(set.held, stored)
	}
}

func (set *restrictionSet) isUnknown(id control.EntryID) bool {
	return !set.liftedIDs[id] && !slices.ContainsFunc(set.held, func(held heldRestriction) bool { return held.ID == id })
}

func (set *restrictionSet) liftRestriction(id control.EntryID) {
	if set.liftedIDs == nil {
		set.liftedIDs = map[control.EntryID]bool{}
	}
	set.liftedIDs[id] = true
	set.held = slices.DeleteFunc(set.held, func(held heldRestriction) bool { return held.ID == id })
}

// restrictState returns the state in longest, the feedback with the longest log, under the restrictions that this log has not lifted.
func (set *restrictionSet) restrictState(longest *speakerwire.Feedback) livechunk.StageState {
	state := longest.Stage
	for index := range set.held {
		held := &set.held[index]
		_, isAnswered := findRestrictionStatus(longest, held.ID)
		switch held.isApplied = held.isApplied || isAnswered; {
		case !held.isApplied:
		case held.Status == control.RestrictionEndsMeeting:
			state.Phase = control.Ended
		default:
			state.IsMuted, state.IsOnStage = true, state.IsOnStage && held.Status == control.RestrictionMutes
		}
	}
	return state
}

// listPinged returns the restrictions whose status the servers must report.
func (set *restrictionSet) listPinged() []heldRestriction {
	return set.held[max(len(set.held)-speakerwire.MaxRestrictionIDCount, 0):]
}

// isUndecided reports whether kind awaits the answer of the longest log about a restriction from a shorter one.
func (set *restrictionSet) isUndecided(kind media.Kind) bool {
	return slices.ContainsFunc(set.listPinged(), func(held heldRestriction) bool {
		return !held.isApplied && (kind == media.Audio || held.Status != control.RestrictionMutes)
	})
}

func (set *restrictionSet) getPingIDs() (ids []control.EntryID) {
	for _, held := range set.listPinged() {
		ids = append(ids, held.ID)
	}
	return ids
}

// needsFallbackRegion reports whether only the fallback region can lift a restriction.
func (set *restrictionSet) needsFallbackRegion() bool {
	return slices.ContainsFunc(set.held, func(held heldRestriction) bool { return !held.isInOwnRegion })
}

// applyNewRestrictions takes a feedback that acknowledges no new packet, as after a pause of the server. It does not show that the
// link works and can be outdated, so it counts only if it has an unknown restriction.
func (speaker *Speaker) applyNewRestrictions(now clock.Instant, link *serverLink, feedback *speakerwire.Feedback) {
	set := &speaker.stage.restrictions
	isNew := func(restriction control.Restriction) bool {
		return restriction.Status.IsInEffect() && set.isUnknown(restriction.ID)
	}
	if speaker.stage.isKnown && slices.ContainsFunc(feedback.Restrictions, isNew) {
		set.addFeedback(&speakerwire.Feedback{}, feedback, !speaker.isFallback(link))
		speaker.updateStage(now, feedback)
	}
}

// dropLostRestrictions ends each restriction that no responsive server has, if all servers respond or a producer has since moved the speaker
// on stage. A pending command can be lost with a disk, and no log would ever lift it. It applies again if a server reports it.
func (speaker *Speaker) dropLostRestrictions(now clock.Instant) {
	set := &speaker.stage.restrictions
	set.held = slices.DeleteFunc(slices.Clone(set.held), func(held heldRestriction) bool {
		isMissingEverywhere, isOverridden := true, false
		for _, link := range speaker.links {
			status, isFound := findRestrictionStatus(&link.feedback, held.ID)
			switch {
			case !isFound || !link.isResponsive(now):
				isMissingEverywhere = isMissingEverywhere && !speaker.shouldDial(now, link)
			case status.IsInEffect():
				return false
			case status == control.RestrictionOverridden && held.Status != control.RestrictionEndsMeeting:
				isOverridden = true
			}
		}
		return isMissingEverywhere || isOverridden
	})
}
