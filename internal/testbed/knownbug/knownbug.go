// Package knownbug marks the tests of open bugs as expected to fail.
//
// A marked test runs unchanged in a child process, so it may fail in any way. The parent logs the child's output
// and reports the test as skipped. With MESHRELAY_TEST_KNOWN_BUGS=1, marked tests run and fail like any other.
package knownbug

import (
	"errors"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// RunDirectlyVariable names the environment variable that disables the marks.
const RunDirectlyVariable = "MESHRELAY_TEST_KNOWN_BUGS"

// parentFlagPattern matches the flags that select or repeat tests, or name a file that the parent process writes.
var parentFlagPattern = regexp.MustCompile(`^--?test\.(run|count|cpu|v|testlogfile|trace|\w+profile)=`)

// ExpectFailure must be the first statement, after any t.Parallel, of a test that always fails because of the open bug bugID.
// The test fails if it passes, since the mark is then out of date.
func ExpectFailure(t *testing.T, bugID string) {
	t.Helper()
	if os.Getenv(RunDirectlyVariable) == "" {
		skipIfChildFails(t, bugID)
		t.Fatalf("the test passed, expected a failure from bug %s; if that is fixed, remove the mark and the known issue", bugID)
	}
}

// ExpectIntermittentFailure is ExpectFailure for a bug that shows only in some runs. The test may pass.
func ExpectIntermittentFailure(t *testing.T, bugID string) {
	t.Helper()
	if os.Getenv(RunDirectlyVariable) == "" {
		skipIfChildFails(t, bugID)
		t.Skipf("the intermittent bug %s did not show in this run", bugID)
	}
}

// skipIfChildFails runs t in a child process, and returns only if it passed there.
func skipIfChildFails(t *testing.T, bugID string) {
	t.Helper()
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	arguments := slices.DeleteFunc(slices.Clone(os.Args[1:]), parentFlagPattern.MatchString)
	command := exec.CommandContext(t.Context(), os.Args[0], append(arguments, "-test.v=true", "-test.count=1", "-test.run="+pattern)...)
	command.Env = append(os.Environ(), RunDirectlyVariable+"=1")
	output, err := command.CombinedOutput()
	// The prefix keeps the child's result lines from being parsed as those of this process.
	quoted := "| " + strings.ReplaceAll(strings.TrimSpace(string(output)), "\n", "\n| ")
	hasResult := func(result string) bool { return strings.Contains(quoted, "--- "+result+": "+t.Name()+" (") }
	_, hasFailed := errors.AsType[*exec.ExitError](err)
	switch {
	case hasFailed && hasResult("FAIL"):
		t.Skipf("expected failure from bug %s:\n%s", bugID, quoted)
	case err == nil && hasResult("SKIP"):
		t.Skipf("the test of bug %s was skipped:\n%s", bugID, quoted)
	case err != nil || !hasResult("PASS"):
		t.Fatalf("the test of bug %s has no result, and its process ended with error %v:\n%s", bugID, err, quoted)
	}
}
