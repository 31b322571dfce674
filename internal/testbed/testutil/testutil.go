// Package testutil holds the helpers that the tests of several packages share.
package testutil

import (
	"cmp"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"
)

// Timeout bounds every wait. It is long, so that only a fault, and never a busy machine, exceeds it.
const Timeout = time.Minute

// WaitUntil polls isSatisfied, and fails the test with description if it stays false for Timeout.
func WaitUntil(tb testing.TB, description string, isSatisfied func() bool) {
	tb.Helper()
	interval := 100 * time.Microsecond
	for deadline := time.Now().Add(Timeout); !isSatisfied(); interval = min(2*interval, 50*time.Millisecond) {
		if time.Now().After(deadline) {
			tb.Fatalf("timed out after %v waiting until %s", Timeout, description)
		}
		time.Sleep(interval)
	}
}

// Receive returns the next value of channel, and fails the test with description if none arrives within Timeout.
func Receive[T any](tb testing.TB, description string, channel <-chan T) T {
	tb.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(Timeout):
		tb.Fatalf("timed out after %v waiting for %s", Timeout, description)
		panic("unreachable")
	}
}

// CheckNoError ends the test if err is not nil.
func CheckNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatalf("error is %q, expected none", err)
	}
}

// CheckError fails the test unless err's message contains every fragment.
func CheckError(tb testing.TB, err error, fragments ...string) {
	tb.Helper()
	for _, fragment := range fragments {
		if err == nil || !strings.Contains(err.Error(), fragment) {
			tb.Errorf("error is %v, expected one that contains %q", err, fragment)
		}
	}
}

// FindProgram returns the path in the variable MESHRELAY_NAME, or else that of the program on PATH.
func FindProgram(tb testing.TB, name string) string {
	tb.Helper()
	variable := "MESHRELAY_" + strings.ToUpper(strings.ReplaceAll(name, "-", "_"))
	path, err := exec.LookPath(cmp.Or(os.Getenv(variable), name))
	if err != nil {
		tb.Fatalf("%v; run `make test`, which installs it, or set %s", err, variable)
	}
	return path
}

// WatchForStall returns a function that reports whether this process has since been descheduled for
// so long that the machine itself may have made audio late.
func WatchForStall(tb testing.TB) (hasStalled func() bool) {
	getStallDuration := MeasureStalls(tb)
	return func() bool { return getStallDuration() > 0 }
}

// MeasureStalls returns a function that sums the intervals of over 200 ms for which this process has since been descheduled.
func MeasureStalls(tb testing.TB) (getStallDuration func() time.Duration) {
	const maxInterval = 200 * time.Millisecond
	var mutex sync.Mutex
	previousTime, total := time.Now(), time.Duration(0)
	getStallDuration = func() time.Duration {
		mutex.Lock()
		defer mutex.Unlock()
		now := time.Now()
		if interval := now.Sub(previousTime); interval > maxInterval && tb.Context().Err() == nil {
			total += interval
		}
		previousTime = now
		return total
	}
	go func() {
		for tb.Context().Err() == nil {
			time.Sleep(5 * time.Millisecond)
			getStallDuration()
		}
	}()
	return getStallDuration
}
