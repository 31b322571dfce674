package eventtext

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
)

// maxListedCount bounds Overview.Questions.
const maxListedCount = 100

// closeTimeout is how long the closing of a poll waits for its final totals. The last votes reach all servers within a second.
const closeTimeout = 3 * time.Second

// PollReceipt is the response to PATCH /api/console/polls. With PendingServers its status is 202. See board.PollStatus.
type PollReceipt struct {
	StateRequest[board.PollState]
	PendingServers []string `json:"pending_servers,omitempty"`
}

// Overview is the response to GET /api/console/audience.
type Overview struct {
	AcceptsQuestions bool `json:"accepts_questions"`
	// QuestionPage is selected by the parameters state, query, sort and cursor.
	board.QuestionPage
	// SentQuestions is the speakers' list.
	SentQuestions []board.QuestionStatus `json:"sent_questions,omitempty"`
	Polls         []board.PollStatus     `json:"polls"`
	// A moderator gets no Guests, no CaptionSources, and no question's Subject.
	Guests         []Guest              `json:"guests"`
	CaptionSources []board.SourceStatus `json:"caption_sources,omitempty"`
}

// SettingsRequest is the body of POST /api/console/audience.
type SettingsRequest struct {
	AcceptsQuestions bool `json:"accepts_questions"`
}

// SendingRequest is the body of PATCH /api/console/speaker-questions.
type SendingRequest struct {
	ID     board.ID `json:"id"`
	IsSent bool     `json:"is_sent"`
	// SpeakerRevision is optional: the one that the moderator has seen.
	SpeakerRevision *int `json:"speaker_revision,omitempty"`
}

// PollRequest is the body of POST /api/console/polls. Nonce is as in QuestionRequest.
type PollRequest struct {
	Text    string   `json:"text"`
	Options []string `json:"options"`
	Nonce   string   `json:"nonce,omitempty"`
}

// StateRequest is the body that changes the state of a question, a poll or an invitation.
type StateRequest[State ~string] struct {
	ID    board.ID `json:"id"`
	State State    `json:"state"`
	// Revision is optional, and only for a question: the one that the producer has seen.
	Revision *int `json:"revision,omitempty"`
}

func (service *Service) getOverview(current call) (any, error) {
	log := service.config.Store.GetCurrentLog()
	if err := httpapi.DelayRequest(current.request, func() bool { return !log.IsCaughtUp() }); err != nil {
		return nil, err
	}
	parameters := current.request.URL.Query()
	search := board.QuestionSearch{
		State: board.QuestionState(parameters.Get("state")), Query: parameters.Get("query"), Order: board.QuestionOrder(parameters.Get("sort")),
		Cursor: parameters.Get("cursor"), MaxCount: maxListedCount,
	}
	overview, isProducer := Overview{Guests: []Guest{}}, current.claims.Role == auth.Producer
	var snapshot board.QuestionSnapshot
	_ = service.useBoard(func(state *board.Board) error {
		overview.AcceptsQuestions, overview.Polls, overview.SentQuestions = state.AcceptsQuestions(), state.ListPolls(), state.ListSentQuestions()
		if isProducer {
			overview.Guests, overview.CaptionSources = listGuests(state), state.ListSources(time.Now().UnixMilli())
		}
		snapshot = state.CopyQuestions()
		return nil
	})
	var err error
	if overview.QuestionPage, err = snapshot.SearchQuestions(search); err != nil {
		return nil, convertToProblem(err)
	}
	for _, questions := range [][]board.QuestionStatus{overview.Questions, overview.SentQuestions} {
		for index := 0; !isProducer && index < len(questions); index++ {
			questions[index].Subject = ""
		}
	}
	return overview, nil
}

func (service *Service) postSettings(current call) (any, error) {
	var body SettingsRequest
	if err := current.readBody(&body); err != nil {
		return nil, err
	}
	now, err := service.readRequestTime(current)
	if err != nil {
		return nil, err
	}
	return body, service.saveRecord(current.request.Context(), func(state *board.Board) ([]byte, error) {
		return state.PrepareSettings(body.AcceptsQuestions, now), nil
	})
}

func (service *Service) patchQuestion(current call) (any, error) {
	var body StateRequest[board.QuestionState]
	if err := current.readBody(&body); err != nil {
		return nil, err
	}
	now, err := service.readRequestTime(current)
	if err != nil {
		return nil, err
	}
	return body, service.saveRecord(current.request.Context(), func(state *board.Board) ([]byte, error) {
		if body.State != board.Dismissed && isAuthorRemoved(state, body.ID, current.control) {
			return nil, errAuthorRemoved
		}
		return state.PrepareDecision(body.ID, body.State, body.Revision, now)
	})
}

func (service *Service) patchSpeakerQuestion(current call) (any, error) {
	var body SendingRequest
	if err := current.readBody(&body); err != nil {
		return nil, err
	}
	now, err := service.readRequestTime(current)
	if err != nil {
		return nil, err
	}
	return body, service.saveRecord(current.request.Context(), func(state *board.Board) ([]byte, error) {
		if body.IsSent && isAuthorRemoved(state, body.ID, current.control) {
			return nil, errAuthorRemoved
		}
		return state.PrepareSending(body.ID, body.IsSent, body.SpeakerRevision, now)
	})
}

// errAuthorRemoved refuses a decision that dismissRemovedQuestions would undo.
var errAuthorRemoved = fmt.Errorf("%w: the question's author has been removed from the meeting, so it stays dismissed", board.ErrConflict)

func isAuthorRemoved(state *board.Board, questionID board.ID, snapshot *control.Snapshot) bool {
	question, _ := state.FindQuestion(questionID) // An unknown one has no author.
	return question.Subject != "" && snapshot.IsRevoked(question.Subject)
}

func (service *Service) postPoll(current call) (any, error) {
	var body PollRequest
	if err := current.readBody(&body); err != nil {
		return nil, err
	}
	poll := board.Poll{Text: body.Text, Options: body.Options, Time: time.Now().UnixMilli()}
	err := service.saveRecord(current.request.Context(), func(state *board.Board) ([]byte, error) {
		return state.PreparePoll(&poll, cmp.Or(body.Nonce, rand.Text()))
	})
	return Receipt{ID: poll.ID.String()}, err
}

func (service *Service) patchPoll(current call) (any, error) {
	var body StateRequest[board.PollState]
	if err := current.readBody(&body); err != nil {
		return nil, err
	}
	ctx, receipt := current.request.Context(), PollReceipt{StateRequest: body}
	err := service.saveRecord(ctx, func(state *board.Board) ([]byte, error) { return state.PreparePollState(body.ID, body.State) })
	if err != nil || body.State != board.Closed && body.State != board.Shared {
		return receipt, err
	}
	ctx, cancel := context.WithTimeout(ctx, closeTimeout)
	defer cancel()
	for isWaiting := true; isWaiting; isWaiting = len(receipt.PendingServers) > 0 && timeutil.SleepUnlessDone(ctx, captionInterval) {
		_ = service.useBoard(func(state *board.Board) error {
			receipt.PendingServers = state.ListPendingServers(body.ID)
			return nil
		})
	}
	return receipt, nil
}

// confirmTotals tells the other servers this one's totals of each closed poll, and the voters that it has linked. It needs the mutex, so that no vote follows them.
func (service *Service) confirmTotals(state *board.Board) {
	for _, record := range append(state.PrepareVoterLinks(), state.PrepareTotals(service.config.Deployment.GetServer(service.config.ID).Name)...) {
		_, _ = service.config.Store.GetCurrentLog().AppendRecord(record, textlog.Immediate) // With a full log, the totals stay provisional.
	}
}

// dismissalInput identifies all that the result of dismissAllRemovedQuestions depends on.
type dismissalInput struct {
	control     *control.Snapshot
	board       *board.Board
	changeCount int
}

// dismissAllRemovedQuestions is dismissRemovedQuestions for all questions, unless its input equals previous, which it replaces.
// It holds the mutex only for their copy and for each dismissal.
func (service *Service) dismissAllRemovedQuestions(snapshot *control.Snapshot, previous *dismissalInput) {
	if snapshot.GetRevokedCount() == 0 {
		return
	}
	var questions board.QuestionSnapshot
	_ = service.useBoard(func(state *board.Board) error {
		if input := (dismissalInput{snapshot, state, state.CountQuestionChanges()}); input != *previous {
			questions, *previous = state.CopyQuestions(), input
		}
		return nil
	})
	for _, question := range questions.ListQuestions(func(question board.QuestionStatus) bool { return needsDismissal(question, snapshot) }) {
		_ = service.useBoard(func(state *board.Board) error {
			current, _ := state.FindQuestion(question.ID) // One that was erased after the copy has no author.
			service.dismissRemovedQuestions(state, snapshot, current)
			return nil
		})
	}
}

func needsDismissal(question board.QuestionStatus, snapshot *control.Snapshot) bool {
	return question.Subject != "" && question.State != board.Dismissed && snapshot.IsRevoked(question.Subject)
}

// dismissRemovedQuestions dismisses those of questions that name a person whom a producer has removed. It needs the mutex.
func (service *Service) dismissRemovedQuestions(state *board.Board, snapshot *control.Snapshot, questions ...board.QuestionStatus) {
	for _, question := range questions {
		if !needsDismissal(question, snapshot) {
			continue
		}
		record, _ := state.PrepareDecision(question.ID, board.Dismissed, nil, time.Now().UnixMilli()) // A known question can always be dismissed.
		state.ApplyRecord(record)
		_, _ = service.config.Store.GetCurrentLog().AppendRecord(record, textlog.Immediate) // With a full log, each server still dismisses it in memory.
	}
}
