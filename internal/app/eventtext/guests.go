package eventtext

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"net/http"
	"slices"
	"strings"
	"time"

	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// guestTokenLifetime bounds the access of a guest whose invitation no producer ends.
	guestTokenLifetime = 3 * time.Hour
	// removalActor is the actor of the command that removes a guest after the attendee behind it.
	removalActor = "meshrelay"
)

// Guest is an invitation that has not ended, and its question.
type Guest struct {
	board.Invitation
	Question board.Question `json:"question"`
}

// InvitationRequest is the body of POST /api/console/invitations.
type InvitationRequest struct {
	QuestionID board.ID `json:"question_id"`
}

// GuestLink is the response to an accepted invitation.
type GuestLink struct {
	ServerURL string `json:"server_url,omitempty"`
	Token     string `json:"token,omitempty"`
}

func listGuests(state *board.Board) []Guest {
	guests := []Guest{}
	for _, invitation := range state.ListInvitations() {
		question, _ := state.FindQuestion(invitation.QuestionID) // An erased one is empty.
		guests = append(guests, Guest{invitation, question.Question})
	}
	return guests
}

// newInvitation draws an unused speaker ID at random, since servers share no counter. Speaker is 0 if all are used.
func newInvitation(questionID board.ID, others []board.Invitation, snapshot *control.Snapshot) board.Invitation {
	const idCount = media.MaxSpeakerID + 1 - auth.FirstGuestSpeakerID
	invitation := board.Invitation{QuestionID: questionID, State: board.Invited}
	_, _ = rand.Read(invitation.ID[:]) // It never fails.
	for offset := range idCount {
		id := auth.FirstGuestSpeakerID + (media.SpeakerID(binary.BigEndian.Uint16(invitation.ID[:]))+offset)%idCount
		if !snapshot.HasSpeaker(id) && !slices.ContainsFunc(others, func(other board.Invitation) bool { return other.Speaker == id }) {
			invitation.Speaker = id
			break
		}
	}
	return invitation
}

func (service *Service) saveInvitation(ctx context.Context, invitation board.Invitation) error {
	return service.saveRecord(ctx, func(state *board.Board) ([]byte, error) { return state.PrepareInvitation(invitation) })
}

func (service *Service) postInvitation(current call) (any, error) {
	var body InvitationRequest
	if err := current.readBody(&body); err != nil {
		return nil, err
	}
	var invitation board.Invitation
	if err := service.useBoard(func(state *board.Board) error {
		invitation = newInvitation(body.QuestionID, state.ListInvitations(), current.control)
		_, err := state.PrepareInvitation(invitation)
		return err
	}); err != nil {
		return nil, convertToProblem(err)
	}
	if invitation.Speaker == 0 {
		return nil, httpapi.NewProblem(http.StatusConflict, "all speaker IDs from %d on are used", auth.FirstGuestSpeakerID)
	}
	ctx := current.request.Context()
	if current.control.StartsLive() { // A new speaker would be on stage at once.
		if err := service.config.RunAction(ctx, current.claims.Subject, control.Action{Kind: control.MoveBackstage, Subject: invitation.GetGuestSubject()}); err != nil {
			return nil, err
		}
	}
	return invitation, service.saveInvitation(ctx, invitation)
}

// readGuest returns the invitation that the request names, with the request's state, which must be one of states.
func (service *Service) readGuest(current call, states ...board.InvitationState) (guest Guest, err error) {
	var body StateRequest[board.InvitationState]
	if err := current.readBody(&body); err != nil {
		return Guest{}, err
	}
	if !slices.Contains(states, body.State) {
		return Guest{}, httpapi.NewProblem(http.StatusBadRequest, "state is %.40q, expected one of %q", body.State, states)
	}
	if err := service.useBoard(func(state *board.Board) error {
		guest.Invitation, err = state.FindInvitation(body.ID)
		question, _ := state.FindQuestion(guest.QuestionID) // An erased one has no author.
		guest.State, guest.Question = body.State, question.Question
		return err
	}); err != nil {
		return Guest{}, convertToProblem(err)
	}
	return guest, nil
}

// endInvitation revokes the guest's token also if this server knows of none, since another may be issuing it.
func (service *Service) endInvitation(current call) (any, error) {
	guest, err := service.readGuest(current, board.Ended)
	if err == nil {
		err = service.endGuest(current.request.Context(), current.claims.Subject, guest.Invitation, current.control)
	}
	return guest.Invitation, err
}

func (service *Service) endGuest(ctx context.Context, actor string, invitation board.Invitation, snapshot *control.Snapshot) error {
	if subject := invitation.GetGuestSubject(); !snapshot.IsRevoked(subject) {
		if err := service.config.RunAction(ctx, actor, control.Action{Kind: control.RevokeSubject, Text: subject}); err != nil {
			return err
		}
	}
	invitation.State = board.Ended
	return service.saveInvitation(ctx, invitation)
}

// endRemovedGuests ends the invitations whose attendee or guest a producer has removed. So does an erasure, after which no
// removal of the attendee could find their invitation.
func (service *Service) endRemovedGuests(ctx context.Context, snapshot *control.Snapshot) {
	var guests []Guest
	_ = service.useBoard(func(state *board.Board) error { // The store reports an unreadable log.
		guests = slices.DeleteFunc(listGuests(state), func(guest Guest) bool {
			return !state.IsQuestionErased(guest.QuestionID) && !snapshot.IsRevoked(guest.Question.Subject) && !snapshot.IsRevoked(guest.GetGuestSubject())
		})
		return nil
	})
	for _, guest := range guests {
		_ = service.endGuest(ctx, removalActor, guest.Invitation, snapshot) // The next call repeats it.
	}
}

// replyToInvitation records the author's consent or refusal. Only their consent issues a token.
func (service *Service) replyToInvitation(current call) (any, error) {
	guest, err := service.readGuest(current, board.Accepted, board.Declined)
	if err != nil {
		return nil, err
	}
	if guest.Question.Subject == "" || guest.Question.Subject != current.claims.Subject {
		return nil, httpapi.NewProblem(http.StatusForbidden, "the invitation is for another person")
	}
	if err := service.saveInvitation(current.request.Context(), guest.Invitation); err != nil || guest.State == board.Declined {
		return GuestLink{}, err
	}
	config, name := &service.config, guest.Question.Name
	token, err := auth.IssueToken(suite.Standard{}, config.SigningKey, auth.Claims{
		Meeting: config.Meeting, Subject: guest.GetGuestSubject(), Name: strings.ToValidUTF8(name[:min(len(name), auth.MaxNameBytes)], ""),
		Region: config.Deployment.Regions[config.ID.Region].Name, Role: auth.Speaker, Speaker: guest.Speaker,
		Expiry: slices.MinFunc([]time.Time{current.claims.Expiry, time.Now().Add(guestTokenLifetime)}, time.Time.Compare),
	})
	return GuestLink{ServerURL: config.Deployment.GetServer(config.ID).URL, Token: token}, err
}
