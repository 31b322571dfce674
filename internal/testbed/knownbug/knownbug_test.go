package knownbug_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"example.com/meshrelay/internal/testbed/knownbug"
)

// caseVariable holds the mark and the steps of the test in a child process, such as "always error other".
const caseVariable = "MESHRELAY_TEST_KNOWN_BUG_CASE"

func runMarkedTest(t *testing.T, mark string, steps []string) {
	marks := map[string]func(*testing.T, string, string) *knownbug.Mark{"always": knownbug.ExpectFailure, "intermittent": knownbug.ExpectIntermittentFailure}
	bug := marks[mark](t, "X1", `^message of the bug(?: is (\S+))?`)
	for _, step := range steps {
		switch step {
		case "error":
			bug.Error("message of the bug")
		case "fatal":
			bug.Fatal("message of the bug")
		case "other":
			bug.Errorf("%s message", "other")
		case "other-fatal":
			bug.Fatalf("%s message", "other")
		case "subtest":
			t.Run("subtest", func(t *testing.T) { bug.BindSubtest(t).Fatal("message of the bug") })
		case "unmarked":
			t.Error("message of the bug")
		case "panic":
			panic("message of the bug")
		case "skip":
			t.Skip("other message")
		case "minimum":
			bug.WithMinimum(0.5)
		case "maximum":
			bug.WithMaximum(0.5)
		default:
			t.Run("figure", func(t *testing.T) { bug.BindSubtest(t).Errorf("message of the bug is %s", step) })
		}
	}
}

func TestMarkDecidesTheResult(t *testing.T) {
	if fields := strings.Fields(os.Getenv(caseVariable)); len(fields) > 0 {
		runMarkedTest(t, fields[0], fields[1:])
		return
	}
	for _, test := range []struct{ name, runDirectly, expectedResult, expectedOutput string }{
		{"always error", "", "PASS", "message of the bug"},
		{"always fatal other", "", "SKIP", "message of the bug"},
		{"always skip", "", "SKIP", "other message"},
		{"always subtest", "", "PASS", "message of the bug"},
		{"always subtest other", "", "FAIL", "other message"},
		{"always", "", "FAIL", "remove the mark"},
		{"always error", "1", "FAIL", "message of the bug"},
		{"always error other", "", "FAIL", "other message"},
		{"always other fatal", "", "FAIL", "other message"},
		{"always error other-fatal", "", "FAIL", "other message"},
		{"always error unmarked", "", "FAIL", "message of the bug"},
		{"always error panic", "", "FAIL", "panic: message of the bug"},
		{"always minimum 0.5", "", "PASS", "is 0.5"},
		{"always minimum 0.9 0.49", "", "FAIL", "is 0.49; bug X1 excuses only a figure from 0.5"},
		{"always minimum NaN", "", "FAIL", "excuses only"},
		{"always minimum error", "", "FAIL", "excuses only"},
		{"always maximum 0.5", "", "PASS", "is 0.5"},
		{"always maximum 3", "", "FAIL", "excuses only"},
		{"intermittent error", "", "PASS", "message of the bug"},
		{"intermittent", "", "PASS", ""},
		{"intermittent other", "", "FAIL", "other message"},
		{"intermittent error panic", "", "FAIL", "panic: message of the bug"},
	} {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.v=true", "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), caseVariable+"="+test.name, knownbug.RunDirectlyVariable+"="+test.runDirectly)
		output, err := command.CombinedOutput()
		if (err != nil) != (test.expectedResult == "FAIL") || !strings.Contains(string(output), "--- "+test.expectedResult) || !strings.Contains(string(output), test.expectedOutput) {
			t.Errorf("%+v ended with error %v and the output:\n%s", test, err, output)
		}
	}
}
