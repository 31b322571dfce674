package archive

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/testutil"
)

// releasedText has a log that commit 1203d532 wrote. Five people voted twice on its poll, whose nonce was 0123456789abcdef.
var releasedText = os.DirFS("testdata/text-1203d532")

func serveReleasedText(t *testing.T) []byte {
	t.Helper()
	request, recorder := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), httptest.NewRecorder()
	request.SetPathValue("meeting", "q1")
	testutil.CheckNoError(t, handler{HandlerConfig{Files: releasedText}}.serveText(recorder, request, auth.Claims{}))
	return recorder.Body.Bytes()
}

func TestReleasedTextLogOpensWholeAndIsServedWithoutItsVoters(t *testing.T) {
	stored, err := DirectorySource{Files: releasedText}.ReadText(t.Context(), "q1")
	testutil.CheckNoError(t, err)
	served, digest := serveReleasedText(t), sha256.Sum256([]byte(`["0123456789abcdef",["Lunch?","Soup\nSalad"]]`))
	for index := range 5 {
		mac := hmac.New(sha256.New, digest[12:])
		_, _ = fmt.Fprint(mac, "voter", index)
		if id := mac.Sum(nil)[:12]; !bytes.Contains(stored, id) || bytes.Contains(served, id) {
			t.Errorf("the computed ID of voter %d is in the served log or not in the stored one, expected the opposite", index)
		}
	}
	// Another server lacks each voter's first vote, and so names the voters differently.
	voteCount := 0
	partial, err := textlog.RedactFile(stored, func(_ [12]byte, payload []byte) []byte {
		if bytes.HasPrefix(payload, append([]byte{'v'}, digest[:12]...)) {
			if voteCount++; voteCount <= 5 {
				return []byte{'?'}
			}
		}
		return payload
	})
	testutil.CheckNoError(t, err)
	partial, err = redactText(partial)
	testutil.CheckNoError(t, err)
	for name, files := range map[string][][]byte{"stored": {stored}, "served": {served}, "united": {partial, served}} {
		state, union := board.New(), textlog.Union{}
		for _, data := range files {
			testutil.CheckNoError(t, union.AddFile(data, state.ApplyRecord))
		}
		questions, poll := state.CopyQuestions().ListQuestions(func(board.QuestionStatus) bool { return true }), state.ListPolls()[0]
		actual := fmt.Sprintln(poll.Counts, poll.WasOpened, questions[0].State, questions[0].VoteCount, questions[1].State, state.ListCaptions("en")[0].Text, union.Damage)
		if expected := "[3 2] true published 1 answered Good morning <nil>\n"; actual != expected {
			t.Errorf("the %s log has %q, expected %q", name, actual, expected)
		}
	}
}
