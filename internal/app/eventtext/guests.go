package eventtext

import (
	"context"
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
	// removalActor is the actor of the command that removes a guest after the attendee behind it, or returns an expired one.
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

// selectGuestSpeakerID derives an unused ID from the first bytes of seed, since servers share no counter. It is 0 if all are used.
func selectGuestSpeakerID(seed []byte, state *board.Board, snapshot *control.Snapshot) media.SpeakerID {
	const idCount = media.MaxSpeakerID + 1 - auth.FirstInvitedSpeakerID
	invitations := state.ListInvitations()
	for offset := range idCount {
		id := auth.FirstInvitedSpeakerID + (media.SpeakerID(binary.BigEndian.Uint16(seed))+offset)%idCount
		if !snapshot.HasSpeaker(id) && !slices.ContainsFunc(invitations, func(other board.Invitation) bool { return other.Speaker == id }) {
			return id
		}
	}
	return 0
}

// newInvitation returns an invitation whose Speaker is the result of selectGuestSpeakerID.
func newInvitation(questionID board.ID, state *board.Board, snapshot *control.Snapshot) board.Invitation {
	invitation := state.NewInvitation(questionID)
	invitation.Speaker = selectGuestSpeakerID(invitation.ID[:], state, snapshot)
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
		invitation = newInvitation(body.QuestionID, state, current.control)
		_, err := state.PrepareInvitation(invitation)
		return err
	}); err != nil {
		return nil, convertToProblem(err)
	}
	if invitation.Speaker == 0 {
		return nil, httpapi.NewProblem(http.StatusConflict, "all speaker IDs from %d on are used", auth.FirstInvitedSpeakerID)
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
	if err != nil {
		return nil, err
	}
	return guest.Invitation, service.returnGuest(current.request.Context(), current.claims.Subject, guest.Invitation, current.control)
}

// returnGuest returns the guest of invitation to the audience by a command of actor, and then ends invitation.
func (service *Service) returnGuest(ctx context.Context, actor string, invitation board.Invitation, snapshot *control.Snapshot) error {
	if subject := invitation.GetGuestSubject(); !snapshot.IsRevoked(subject) {
		if err := service.config.RunAction(ctx, actor, control.Action{Kind: control.RevokeSubject, Text: subject, IsReturn: true}); err != nil {
			return err
		}
	}
	invitation.State = board.Ended
	return service.saveInvitation(ctx, invitation)
}

// ListOtherSubjects returns the other subjects of the person with subject: their own as an attendee, one for each invitation, and a producer's for files.
func (service *Service) ListOtherSubjects(subject string) (subjects []string) {
	_ = service.useBoard(func(state *board.Board) error { // endRemovedGuests makes up for a log that is not readable now.
		guestSubjects, attendee := map[string][]string{}, subject
		for _, invitation := range state.ListAllInvitations() {
			if question, _ := state.FindQuestion(invitation.QuestionID); question.Subject != "" {
				guestSubjects[question.Subject] = append(guestSubjects[question.Subject], invitation.GetGuestSubject())
				if invitation.GetGuestSubject() == subject {
					attendee = question.Subject
				}
			}
		}
		subjects = slices.DeleteFunc(append(guestSubjects[attendee], attendee), func(other string) bool { return other == subject })
		return nil
	})
	if fileSubject, isFound := findFileSubject(service.config.GetControl(), subject); isFound {
		subjects = append(subjects, fileSubject)
	}
	return subjects
}

// isAttendeeLeftOver reports whether a producer has removed the guest of invitation, and attendee is still admitted. No producer removes
// themself. Protocol versions without Action.IsReturn logged a return as a removal, and ended the invitation with it.
func isAttendeeLeftOver(invitation board.Invitation, attendee string, snapshot *control.Snapshot) bool {
	remover, isRemoved := snapshot.FindRemover(invitation.GetGuestSubject())
	return invitation.State != board.Ended && isRemoved && attendee != "" && remover != attendee && !snapshot.IsRevoked(attendee)
}

// endRemovedGuests completes each removal of a guest or of their attendee by a server that lacked the invitation, and then ends the
// invitations of revoked or expired guests. An erasure counts as a removal, since none could find the invitation afterwards.
func (service *Service) endRemovedGuests(ctx context.Context, snapshot *control.Snapshot) {
	var removedSubjects []string
	var endedInvitations []board.Invitation
	_ = service.useBoard(func(state *board.Board) error { // The store reports an unreadable log.
		for _, invitation := range state.ListAllInvitations() {
			question, _ := state.FindQuestion(invitation.QuestionID)
			subject := invitation.GetGuestSubject()
			switch {
			case !snapshot.IsRemoved(subject) && (state.IsQuestionErased(invitation.QuestionID) || snapshot.IsRevoked(question.Subject)):
				removedSubjects = append(removedSubjects, subject)
			case isAttendeeLeftOver(invitation, question.Subject, snapshot):
				removedSubjects = append(removedSubjects, question.Subject)
			case invitation.State == board.Ended:
			case snapshot.IsRevoked(subject), snapshot.Phase != control.Ended && state.HasGuestExpired(invitation.ID, time.Now().UnixMilli()):
				endedInvitations = append(endedInvitations, invitation)
			}
		}
		return nil
	})
	// The next call repeats what fails.
	for _, subject := range removedSubjects {
		_ = service.config.RunAction(ctx, removalActor, control.Action{Kind: control.RevokeSubject, Text: subject})
	}
	for _, invitation := range endedInvitations {
		_ = service.returnGuest(ctx, removalActor, invitation, snapshot)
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
	expiry := slices.MinFunc([]time.Time{current.claims.Expiry, time.Now().Add(guestTokenLifetime)}, time.Time.Compare)
	token, err := auth.IssueToken(suite.Standard{}, config.SigningKey, auth.Claims{
		Meeting: config.Meeting, Subject: guest.GetGuestSubject(), Name: strings.ToValidUTF8(name[:min(len(name), auth.MaxNameBytes)], ""),
		Region: config.Deployment.Regions[config.ID.Region].Name, Role: auth.Speaker, Speaker: guest.Speaker, Expiry: expiry,
	})
	if err == nil {
		err = service.saveGuestToken(current.request.Context(), token, guest.ID, expiry)
	}
	return GuestLink{ServerURL: config.Deployment.GetServer(config.ID).URL, Token: token}, err
}
