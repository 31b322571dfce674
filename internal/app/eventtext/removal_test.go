package eventtext

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/testbed/testutil"
)

const authorSubject = "eve@example.com"

// newServiceWithInvitation returns a service whose log has a question of authorSubject, and an invitation in state.
func newServiceWithInvitation(t *testing.T, state board.InvitationState, peers ...string) (*Service, board.Invitation) {
	t.Helper()
	store := textlog.NewStore(textlog.Config{
		DataDirectory: t.TempDir(), Meeting: "q3", Peers: peers, Logger: slog.New(slog.DiscardHandler),
		GetPolicies: func() func(string) textlog.Policy { return nil },
		SendPush: func(context.Context, string, textlog.Push) (textlog.PushReply, error) {
			return textlog.PushReply{}, errors.New("the peer is down")
		},
	})
	t.Cleanup(func() { store.Run(newCanceledContext(t)) }) // It returns once the log is written.
	service := New(Config{Store: store, Deployment: &deployment.Deployment{}, HasJustResumed: func() bool { return false }, GetControl: func() *control.Snapshot { return nil }})
	question, invitation := board.Question{Text: "May I?", Subject: authorSubject}, board.Invitation{ID: board.ID{1}, Speaker: auth.FirstGuestSpeakerID, State: state}
	for _, prepare := range []func(*board.Board) ([]byte, error){
		func(current *board.Board) ([]byte, error) { return current.PrepareSettings(true, 1), nil },
		func(current *board.Board) ([]byte, error) {
			return current.PrepareQuestion(&question, "0123456789abcdef")
		},
		func(current *board.Board) ([]byte, error) {
			invitation.QuestionID = question.ID
			return current.PrepareInvitation(invitation)
		},
	} {
		testutil.CheckNoError(t, service.useBoard(func(current *board.Board) error {
			record, prepareErr := prepare(current)
			_, err := store.GetCurrentLog().AppendRecord(record, textlog.Immediate)
			return errors.Join(prepareErr, err)
		}))
	}
	return service, invitation
}

// newCanceledContext keeps a request from waiting for other servers.
func newCanceledContext(t *testing.T) context.Context {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	return ctx
}

func TestRemovalOfAGuestByAServerWithoutTheInvitationReachesTheAttendee(t *testing.T) {
	for name, test := range map[string]struct {
		state    board.InvitationState
		isReturn []bool
		expected []string
	}{
		"removal":                      {board.Accepted, []bool{false}, []string{authorSubject}},
		"return":                       {board.Accepted, []bool{true}, nil},
		"removal after a return":       {board.Accepted, []bool{true, false}, nil},
		"return without the flag":      {board.Ended, []bool{false}, nil},
		"neither a removal nor return": {board.Accepted, nil, nil},
	} {
		service, invitation := newServiceWithInvitation(t, test.state)
		var actions []control.Action
		for _, isReturn := range test.isReturn {
			actions = append(actions, control.Action{Kind: control.RevokeSubject, Text: invitation.GetGuestSubject(), IsReturn: isReturn})
		}
		var actual []string
		service.config.RunAction = func(_ context.Context, _ string, action control.Action) error {
			actual = append(actual, action.Text)
			return nil
		}
		service.endRemovedGuests(newCanceledContext(t), control.NewSnapshot("q3", true, actions...))
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the server removed %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestQuestionOfARemovedPersonIsNotPublished(t *testing.T) {
	service, invitation := newServiceWithInvitation(t, board.Ended)
	body := fmt.Sprintf(`{"id": %q, "state": "published"}`, invitation.QuestionID)
	request := httptest.NewRequestWithContext(newCanceledContext(t), http.MethodPatch, "/api/console/questions", strings.NewReader(body))
	_, err := service.patchQuestion(call{request: request, control: control.NewSnapshot("q3", true, control.Action{Kind: control.RevokeSubject, Text: authorSubject})})
	testutil.CheckError(t, err, "author has been removed")
}

func TestOverviewWaitsUntilTheLogHasCaughtUp(t *testing.T) {
	service, _ := newServiceWithInvitation(t, board.Ended, "europe-2")
	request := httptest.NewRequestWithContext(newCanceledContext(t), http.MethodGet, "/api/console/audience", nil)
	if overview, err := service.getOverview(call{request: request}); err == nil {
		t.Errorf("the overview is %+v, expected an error before any other server has answered", overview)
	}
}

func TestRemovalAlsoDismissesQuestionsAndUndoesDecisionsThatArriveLater(t *testing.T) {
	service, invitation := newServiceWithInvitation(t, board.Ended)
	snapshot := control.NewSnapshot("q3", true, control.Action{Kind: control.RevokeSubject, Text: authorSubject})
	var previous dismissalInput
	checkState := func(id board.ID, expected board.QuestionState) {
		t.Helper()
		for range 2 { // The second pass reads the dismissals of the first.
			service.dismissAllRemovedQuestions(snapshot, &previous)
		}
		testutil.CheckNoError(t, service.useBoard(func(state *board.Board) error {
			question, err := state.FindQuestion(id)
			if question.State != expected {
				t.Errorf("the question is %+v, expected the state %s", question, expected)
			}
			return err
		}))
	}
	checkState(invitation.QuestionID, board.Dismissed)
	for subject, expected := range map[string]board.QuestionState{authorSubject: board.Dismissed, "ann@example.com": board.Pending} {
		question := board.Question{Text: "And then?", Subject: subject}
		_ = service.saveRecord(newCanceledContext(t), func(state *board.Board) ([]byte, error) { return state.PrepareQuestion(&question, "0123456789abcdef") }) // checkState finds it.
		checkState(question.ID, expected)
	}
	_ = service.saveRecord(newCanceledContext(t), func(state *board.Board) ([]byte, error) { // The result is an error of the context.
		return state.PrepareDecision(invitation.QuestionID, board.Answered, nil, 1)
	})
	checkState(invitation.QuestionID, board.Dismissed)
}
