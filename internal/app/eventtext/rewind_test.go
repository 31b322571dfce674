package eventtext

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

// newRewindService returns a service whose caption "grows slowly" is listed in two stages.
func newRewindService(t *testing.T) *Service {
	t.Helper()
	service, _ := newServiceWithInvitation(t, board.Invited)
	service.config.IsRewindEnabled, service.config.ReserveResponse = true, func(int, bool) bool { return true }
	for _, caption := range []board.Caption{
		{ID: "1", Text: "earlier", PostTime: 90_000, DurationMs: 3000},
		{ID: "2", Text: "long", PostTime: 95_000, DurationMs: 8000},
		{ID: "3", Text: "grows", PostTime: 105_000, DurationMs: 3000},
		{ID: "3", Text: "grows slowly", PostTime: 111_000, DurationMs: 3000},
		{ID: "4", Text: "ann", Speaker: "ann", PostTime: 116_000, DurationMs: 3000},
		{ID: "5", Text: "later", PostTime: 120_000, DurationMs: 3000},
	} {
		caption.Language = "en"
		testutil.CheckNoError(t, service.useBoard(func(state *board.Board) error {
			record, err := state.PrepareCaption(&caption)
			if err == nil {
				_, err = service.config.Store.GetCurrentLog().AppendRecord(record, textlog.Immediate)
			}
			return err
		}))
	}
	return service
}

// requestPastCaptions returns the texts of the response to body after actions, or the error.
func requestPastCaptions(t *testing.T, service *Service, body string, actions ...control.Action) string {
	t.Helper()
	var entries []control.Entry
	for index, action := range actions {
		entries = append(entries, control.Entry{Action: action, ID: control.EntryID(index + 1), Time: time.UnixMilli(115_000)})
	}
	snapshot := control.NewLog(entries...).GetSnapshot("q3", true, nil)
	_ = service.useBoard(func(state *board.Board) error {
		service.judgeCaptions(state, snapshot)
		return nil
	})
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/api/audience/rewind", strings.NewReader(body))
	response, err := service.readRewindText(call{request: request, control: snapshot})
	if err != nil {
		return err.Error()
	}
	var text RewindText
	encoded, _ := response.(json.RawMessage)
	testutil.CheckNoError(t, json.Unmarshal(encoded, &text))
	var texts []string
	for _, caption := range text.Captions {
		texts = append(texts, caption.Text)
	}
	return fmt.Sprintf("%q", texts)
}

func TestPastCaptionsFollowTheControlLogAsItIsNow(t *testing.T) {
	const english = `{"language": "en", "start_time_ms": 100000}`
	service := newRewindService(t)
	for _, test := range []struct {
		body     string
		actions  []control.Action
		expected string
	}{
		{english, nil, `["long" "grows" "grows slowly" "ann"]`},
		{english, []control.Action{{Kind: control.MuteSpeaker, Subject: "ann"}}, `["long" "grows" "grows slowly"]`},
		// The second stage starts after this cut, and repeats a word of it.
		{english, []control.Action{{Kind: control.CutRewind, Text: "104000-106000"}}, `["long" "ann"]`},
		{english, []control.Action{{Kind: control.DisableRewind}}, "rewind is off"},
		{english, []control.Action{{Kind: control.EndMeeting}}, "not live"},
		{`{"language": "fr", "start_time_ms": 100000}`, nil, "[]"},
		{`{"start_time_ms": 9223372036854775807}`, nil, "expected Unix milliseconds"},
		{`{"speaker_ids": [` + strings.Repeat("1,", maxRewindSpeakerCount) + `1]}`, nil, "expected at most 16"},
	} {
		if actual := requestPastCaptions(t, service, test.body, test.actions...); !strings.Contains(actual, test.expected) {
			t.Errorf("the response to %s after %v is %s, expected %s", test.body, test.actions, actual, test.expected)
		}
	}
}

func TestPastCaptionsArePaidFromTheEgressBudget(t *testing.T) {
	service, debitedBytes := newRewindService(t), 0
	service.config.ReserveResponse = func(byteCount int, _ bool) bool {
		debitedBytes = byteCount
		return false
	}
	actual := requestPastCaptions(t, service, `{"language": "en", "start_time_ms": 100000}`)
	if !strings.Contains(actual, "egress budget") || debitedBytes < responseBytes+200 {
		t.Errorf("the response is %s after a request for %d bytes, expected a refusal of the headers and four captions", actual, debitedBytes)
	}
}
