package autocaption

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/meshrelay/internal/testbed/testutil"
)

func TestWrongProgramFailsAtTheStartWithItsCause(t *testing.T) {
	const recognizer = "cat >/dev/null"
	for _, test := range []struct{ recognizer, translator, expected string }{
		{"no-such-recognizer", "", "exit status 127"},
		{"echo good morning; cat >/dev/null", "", `it wrote the line "good morning": expected a JSON object`},
		{`echo '{"text": "a", "end": 1}'`, "", `expected a "start"`},
		{"head -c 2000000 /dev/zero", "", "a line of at most"},
		{"sleep 600", "", "no result within 1s"},
		{recognizer, "echo no such pair >&2; seq 500 >&2; exit 3", `the translator for es: it ended with exit status 3 and the message "no such pair 1 2`},
		{"seq 5000 >&2; echo no model >&2; exit 1", "", `5000 no model"`},
		{recognizer, "true", "it returned no text"},
		{recognizer, "yes", "the translator for es"},
	} {
		err := checkPrograms(t, test.recognizer, test.translator, Service{})
		testutil.CheckError(t, err, test.expected)
		if _, hasStatus := errors.AsType[*exec.ExitError](err); hasStatus {
			t.Errorf("the error %v wraps the program's exit status, expected that meshrelay exits with 1", err)
		}
	}
}

func TestTranslatorGetsTheTextOnlyAsInputAndNoLink(t *testing.T) {
	t.Setenv("MESHRELAY_LINK", "secret")
	translate, err := NewTranslator(`cat; echo "$MESHRELAY_LINK"`, Service{})
	testutil.CheckNoError(t, err)
	if actual, err := translate(t.Context(), "$(echo a) 'b'\nc", "en", "es"); err != nil || actual != "$(echo a) 'b' c\n\n" {
		t.Errorf("the output is %q with the error %v, expected the input as one line, and an empty variable", actual, err)
	}
}

func TestChildOfAHungRecognizerIsKilled(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pid")
	testutil.CheckError(t, checkPrograms(t, fmt.Sprintf("sleep 600 & echo $! >%s; wait", path), "", Service{}), "no result")
	processID, err := os.ReadFile(path)
	testutil.CheckNoError(t, err)
	testutil.WaitUntil(t, "the child has ended", func() bool {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%s/stat", strings.TrimSpace(string(processID))))
		return err != nil || strings.Contains(string(status), ") Z ")
	})
}
