package board

import (
	"fmt"
	"maps"
	"slices"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
)

// MaxInvitationCount bounds the invitations that have not ended.
const MaxInvitationCount = 10

// InvitationState only advances in the order of invitationStates.
type InvitationState string

// The states of an invitation. Accepted supersedes a concurrent Declined, because a token was issued.
const (
	Invited  InvitationState = "invited"
	Declined InvitationState = "declined"
	Accepted InvitationState = "accepted"
	Ended    InvitationState = "ended"
)

var invitationStates = []InvitationState{Invited, Declined, Accepted, Ended}

// Invitation asks the author of a question to speak.
type Invitation struct {
	ID         ID              `json:"id"`
	QuestionID ID              `json:"question_id"`
	Speaker    media.SpeakerID `json:"speaker"`
	State      InvitationState `json:"state"`
}

// GetGuestSubject returns the subject under which the author speaks.
func (invitation Invitation) GetGuestSubject() string {
	return fmt.Sprintf("%s%x", auth.GuestSubjectPrefix, invitation.ID[:4])
}

func (board *Board) applyInvitation(added *Invitation) {
	if slices.Index(invitationStates, added.State) > slices.Index(invitationStates, board.invitations[added.ID].State) {
		board.invitations[added.ID] = *added
	}
}

// FindInvitation returns ErrUnknown if no record names id.
func (board *Board) FindInvitation(id ID) (Invitation, error) {
	invitation, isKnown := board.invitations[id]
	if !isKnown {
		return Invitation{}, ErrUnknown
	}
	return invitation, nil
}

// ListAllInvitations returns the invitations in any state, ordered by ID.
func (board *Board) ListAllInvitations() []Invitation {
	return slices.SortedFunc(maps.Values(board.invitations), func(left, right Invitation) int { return slices.Compare(left.ID[:], right.ID[:]) })
}

// ListInvitations returns the invitations that have not ended, ordered by ID.
func (board *Board) ListInvitations() []Invitation {
	return slices.DeleteFunc(board.ListAllInvitations(), func(invitation Invitation) bool { return invitation.State == Ended })
}

// PrepareInvitation returns the record of a new invitation, or of a later state of a known one.
func (board *Board) PrepareInvitation(invitation Invitation) ([]byte, error) {
	old, isKnown := board.invitations[invitation.ID]
	question, err := board.FindQuestion(invitation.QuestionID)
	switch others := board.ListInvitations(); {
	case isKnown && old.State != Invited && invitation.State != old.State && invitation.State != Ended:
		return nil, fmt.Errorf("%w: the invitation was already %s", ErrConflict, old.State)
	case isKnown:
	case err != nil:
		return nil, err
	case question.Subject == "":
		return nil, fmt.Errorf("%w: the question is anonymous", ErrConflict)
	case slices.ContainsFunc(others, func(other Invitation) bool { return other.QuestionID == invitation.QuestionID }):
		return nil, fmt.Errorf("%w: the question's author has an invitation", ErrConflict)
	case len(others) >= MaxInvitationCount:
		return nil, fmt.Errorf("%w: %d attendees are invited, which is the limit", ErrConflict, MaxInvitationCount)
	}
	return encodeRecord(invitationKind, invitation), nil
}
