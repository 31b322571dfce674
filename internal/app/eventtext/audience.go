package eventtext

import (
	"cmp"
	"crypto/rand"
	"errors"
	"net/http"
	"time"

	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/control"
)

// responseBytes covers the responses to a submission and to its CORS preflight, with the headers of TLS and TCP.
const responseBytes = 900

// reservedRecordCount lets producers and captioners go on after the audience has filled the log.
const reservedRecordCount = 100_000

// These limits apply to each person on each server.
var (
	questionLimit = rateLimit{name: "questions", interval: 20 * time.Second, burstCount: 5}
	voteLimit     = rateLimit{name: "votes", interval: time.Second, burstCount: 30}
	replyLimit    = rateLimit{name: "replies", interval: time.Second, burstCount: 5}
)

// QuestionRequest is the body of POST /api/audience/questions.
type QuestionRequest struct {
	Text        string `json:"text"`
	IsAnonymous bool   `json:"is_anonymous"`
	// Nonce is random, and equal in each retry. Without it, each request is a new question.
	Nonce string `json:"nonce,omitempty"`
}

// VoteRequest is the body of POST /api/audience/votes. See board.Vote.
type VoteRequest struct {
	ID       board.ID `json:"id"`
	Choice   *int     `json:"choice"`
	Revision uint32   `json:"revision,omitempty"`
	// ClientID names the device that counts Revision.
	ClientID string `json:"client_id,omitempty"`
}

// admitAttendee wraps an endpoint that the whole audience may call at once. The limit comes first, so that no single person
// can spend the egress budget.
func (service *Service) admitAttendee(limit rateLimit, handle endpoint) endpoint {
	return func(current call) (any, error) {
		if current.control.Phase == control.Ended {
			return nil, httpapi.NewProblem(http.StatusConflict, "the meeting has ended")
		}
		log := service.config.Store.GetCurrentLog()
		if !log.IsCaughtUp() {
			return nil, httpapi.ErrUnavailable
		}
		if log.CountRecords() >= textlog.MaxRecordCount-reservedRecordCount {
			return nil, convertToProblem(textlog.ErrFull)
		}
		if err := service.limits.admitRequest(native.ReadClock(), limit, current.claims.Subject); err != nil {
			return nil, err
		}
		if err := service.reserveResponse(current, limit, responseBytes); err != nil {
			return nil, err
		}
		return handle(current)
	}
}

// reserveResponse debits byteCount to the egress budget. If that refuses, the request does not count against limit.
func (service *Service) reserveResponse(current call, limit rateLimit, byteCount int) error {
	if service.config.ReserveResponse(byteCount, current.request.TLS != nil) {
		return nil
	}
	service.limits.refundRequest(limit, current.claims.Subject)
	return httpapi.NewProblem(http.StatusServiceUnavailable, "the server's egress budget is in use")
}

func (service *Service) postQuestion(current call) (any, error) {
	var body QuestionRequest
	if err := current.readBody(&body); err != nil {
		return nil, err
	}
	question := board.Question{Text: body.Text, Time: time.Now().UnixMilli()}
	if claims := current.claims; !body.IsAnonymous && !current.control.Erasures[control.GetPseudonym(claims.Subject)] {
		question.Subject, question.Name = claims.Subject, cmp.Or(claims.Name, claims.Subject)
	}
	err := service.saveRecord(current.request.Context(), func(state *board.Board) ([]byte, error) {
		return state.PrepareQuestion(&question, cmp.Or(body.Nonce, rand.Text()))
	})
	// An earlier attempt can have stored the question on another server, and its author needs the ID to see an invitation.
	if problem, isProblem := errors.AsType[*httpapi.Problem](err); isProblem && problem.Status == http.StatusConflict {
		problem.Extensions = map[string]any{"id": question.ID}
	}
	return Receipt{ID: question.ID.String()}, err
}

func (service *Service) postVote(current call) (any, error) {
	var body struct {
		VoteRequest
		// Revision is nil without one, since a client can count from 0.
		Revision *uint32 `json:"revision"`
	}
	if err := current.readBody(&body); err != nil {
		return nil, err
	}
	if body.Choice == nil {
		return nil, httpapi.NewProblem(http.StatusBadRequest, "the vote has no choice, expected a number")
	}
	vote := board.Vote{Target: body.ID, Subject: current.claims.Subject, Choice: *body.Choice, Client: body.ClientID}
	if body.Revision != nil {
		vote.Revision, vote.HasRevision = *body.Revision, body.ClientID != ""
	}
	now, err := service.readRequestTime(current) // Only that time orders the votes of different clients.
	if err != nil {
		return nil, err
	}
	if !vote.HasRevision {
		vote.Client = board.UnknownClient
	}
	return struct{}{}, service.saveRecord(current.request.Context(), func(state *board.Board) ([]byte, error) { return state.PrepareVote(vote, now) })
}
