package cell

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
)

func TestInputIsBehindOnlyWithoutIdleTime(t *testing.T) {
	var backlog inputBacklog
	for _, step := range []struct {
		milliseconds, busyMilliseconds int
		expected                       bool
	}{{0, 0, false}, {100, 90, false}, {140, 130, false}, {160, 150, true}, {500, 490, true}, {520, 500, false}} {
		now := clock.Instant(time.Hour + time.Duration(step.milliseconds)*time.Millisecond)
		if isBehind := backlog.addSample(now, time.Duration(step.busyMilliseconds)*time.Millisecond); isBehind != step.expected {
			t.Errorf("addSample is %t at %d ms with %d ms busy, expected %t", isBehind, step.milliseconds, step.busyMilliseconds, step.expected)
		}
	}
}
