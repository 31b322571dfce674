// Package knownbug marks the assertions of open bugs as expected to fail.
//
// A test passes its Mark to the assertion of its bug. The mark logs the messages that match its pattern instead of failing.
// Any other message, a failure on the test's own testing.T and a panic fail the test.
// With MESHRELAY_TEST_KNOWN_BUGS=1, a mark excuses nothing.
package knownbug

import (
	"fmt"
	"os"
	"regexp"
	"sync/atomic"
	"testing"
)

// RunDirectlyVariable names the environment variable that disables the marks.
const RunDirectlyVariable = "MESHRELAY_TEST_KNOWN_BUGS"

// Mark is the testing.TB for the assertion of an open bug.
type Mark struct {
	testing.TB
	bugID string
	// pattern is nil if the marks are disabled.
	pattern *regexp.Regexp
	// hasMatched is shared with the marks of subtests.
	hasMatched *atomic.Bool
}

// ExpectFailure returns the mark for an assertion that always fails with a message that matches pattern, because of the open bug bugID.
// The test fails if no message matched, since the mark is then out of date.
func ExpectFailure(t *testing.T, bugID, pattern string) *Mark {
	mark := ExpectIntermittentFailure(t, bugID, pattern)
	t.Cleanup(func() {
		if mark.pattern != nil && !mark.hasMatched.Load() && !t.Failed() && !t.Skipped() {
			t.Errorf("no failure matched %q, expected one from bug %s; if that is fixed, remove the mark and the known issue", pattern, bugID)
		}
	})
	return mark
}

// ExpectIntermittentFailure is ExpectFailure for a test in real time, whose bug shows only in some runs. The assertion may pass.
func ExpectIntermittentFailure(t *testing.T, bugID, pattern string) *Mark {
	mark := &Mark{TB: t, bugID: bugID, hasMatched: new(atomic.Bool)}
	if os.Getenv(RunDirectlyVariable) == "" {
		mark.pattern = regexp.MustCompile(pattern)
	}
	return mark
}

// BindSubtest returns the mark for the subtest t. A match in any subtest satisfies ExpectFailure.
func (mark *Mark) BindSubtest(t *testing.T) *Mark {
	return &Mark{TB: t, bugID: mark.bugID, pattern: mark.pattern, hasMatched: mark.hasMatched}
}

// Error is Errorf with default formats.
func (mark *Mark) Error(arguments ...any) {
	mark.Helper()
	mark.Errorf("%s", fmt.Sprint(arguments...))
}

// Errorf logs a message that matches the pattern, and fails the test with any other.
func (mark *Mark) Errorf(format string, arguments ...any) {
	mark.Helper()
	message := fmt.Sprintf(format, arguments...)
	if mark.pattern == nil || !mark.pattern.MatchString(message) {
		mark.TB.Error(message)
		return
	}
	mark.hasMatched.Store(true)
	mark.Logf("expected failure from bug %s: %s", mark.bugID, message)
}

// Fatal is Fatalf with default formats.
func (mark *Mark) Fatal(arguments ...any) {
	mark.Helper()
	mark.Fatalf("%s", fmt.Sprint(arguments...))
}

// Fatalf calls Errorf and ends the test, which is skipped unless it has failed.
func (mark *Mark) Fatalf(format string, arguments ...any) {
	mark.Helper()
	mark.Errorf(format, arguments...)
	mark.SkipNow()
}
