package board

import (
	"cmp"
	"crypto/sha256"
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

// NewInvitation returns the next invitation for the question with questionID, without a Speaker. Servers that get a retry before
// each other's record return the same one.
func (board *Board) NewInvitation(questionID ID) Invitation {
	for index := 0; ; index++ {
		digest := sha256.Sum256(encodeJSON([]any{questionID, index}))
		if _, isKnown := board.invitations[ID(digest[:])]; !isKnown {
			return Invitation{ID: ID(digest[:]), QuestionID: questionID, State: Invited}
		}
	}
}

func (board *Board) applyInvitation(added *Invitation) {
	old := board.invitations[added.ID]
	if cmp.Or(slices.Index(invitationStates, added.State)-slices.Index(invitationStates, old.State), cmp.Compare(old.Speaker, added.Speaker)) > 0 {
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
