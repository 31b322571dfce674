package eventtext

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestDelayedVoteWithRevision0IsRefused(t *testing.T) {
	service, _ := newServiceWithInvitation(t, board.Invited)
	poll := board.Poll{Text: "Lunch?", Options: []string{"a", "b"}}
	testutil.CheckNoError(t, service.saveRecord(t.Context(), func(state *board.Board) ([]byte, error) { return state.PreparePoll(&poll, "0123456789abcdef") }))
	testutil.CheckNoError(t, service.saveRecord(t.Context(), func(state *board.Board) ([]byte, error) { return state.PreparePollState(poll.ID, board.Open) }))
	postVote := func(revision int) error {
		body := fmt.Sprintf(`{"id": %q, "choice": %d, "revision": %[2]d, "client_id": "laptop"}`, poll.ID, revision)
		_, err := service.postVote(call{request: httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(body))})
		return err
	}
	testutil.CheckNoError(t, postVote(0))
	testutil.CheckNoError(t, postVote(1))
	testutil.CheckError(t, postVote(0), "a later vote is counted")
}

func TestDelayedCaptionWithRevision0ReplacesNothing(t *testing.T) {
	service, _ := newServiceWithInvitation(t, board.Invited)
	service.config.GetQueuedDuration = func(time.Duration) time.Duration { return 0 }
	for _, fields := range []string{
		`"id": "a", "revision": 2, "text": "We will not"`, `"id": "a", "revision": 0, "text": "We will"`,
		`"id": "b", "revision": 1, "text": ""`, `"id": "b", "revision": 0, "text": "retracted"`,
	} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(`{"language": "en", `+fields+`}`))
		_, err := service.postCaption(call{request: request, control: control.NewSnapshot("q3", true)})
		testutil.CheckNoError(t, err)
	}
	testutil.CheckNoError(t, service.useBoard(func(state *board.Board) error {
		if captions := state.ListCaptions("en"); len(captions) != 1 || captions[0].Text != "We will not" {
			t.Errorf("there are %d captions, the first being %+v, expected only revision 2 of a", len(captions), captions[0])
		}
		return nil
	}))
}
