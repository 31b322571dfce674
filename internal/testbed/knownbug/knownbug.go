// Package knownbug marks the assertions of open bugs as expected to fail.
//
// A test passes its Mark to the assertion of its bug. The mark logs the messages that match its pattern instead of failing.
// WithMinimum and WithMaximum bound the figure in such a message, so that the bug cannot get worse unnoticed.
// Any other message, a failure on the test's own testing.T and a panic fail the test.
// With MESHRELAY_TEST_KNOWN_BUGS=1, a mark excuses nothing.
package knownbug

import (
	"fmt"
	"math"
	"os"
	"regexp"
	"strconv"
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
	// bound is nil if the mark excuses every message that matches.
	bound *figureBound
}

// figureBound is the range that a mark excuses for the number in the first group of its pattern.
type figureBound struct{ minimum, maximum float64 }

// WithMinimum returns the mark, which then excuses a message only if the number in its pattern's first group is at least minimum.
func (mark *Mark) WithMinimum(minimum float64) *Mark {
	mark.bound = &figureBound{minimum, math.Inf(1)}
	return mark
}

// WithMaximum returns the mark, which then excuses a message only if the number in its pattern's first group is at most maximum.
func (mark *Mark) WithMaximum(maximum float64) *Mark {
	mark.bound = &figureBound{math.Inf(-1), maximum}
	return mark
}

// containsFigure reports whether groups, the result of a match, has a number within the bound.
func (bound *figureBound) containsFigure(groups []string) bool {
	if len(groups) < 2 {
		return false
	}
	figure, err := strconv.ParseFloat(groups[1], 64)
	return err == nil && figure >= bound.minimum && figure <= bound.maximum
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
	return &Mark{TB: t, bugID: mark.bugID, pattern: mark.pattern, hasMatched: mark.hasMatched, bound: mark.bound}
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
	if bound := mark.bound; bound != nil && !bound.containsFigure(mark.pattern.FindStringSubmatch(message)) {
		mark.TB.Errorf("%s; bug %s excuses only a figure from %v to %v", message, mark.bugID, bound.minimum, bound.maximum)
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
