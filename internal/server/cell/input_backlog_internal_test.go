package cell

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
)

func TestVideoWaitsForTheEndOfABacklogUntilItsTimeout(t *testing.T) {
	var backlog inputBacklog
	now := clock.Instant(time.Hour)
	for _, step := range []struct {
		name                              string
		elapsed                           time.Duration
		isPresent, isDeferred, isRefusing bool
		expectedDueCount                  int
	}{
		{name: "no backlog"},
		{name: "start", isPresent: true, isDeferred: true},
		{name: "short backlog", elapsed: maxVideoDeferral - 1, isPresent: true, isDeferred: true},
		{name: "end", elapsed: 1, expectedDueCount: 2},
		{name: "second start", elapsed: 1, isPresent: true, isDeferred: true},
		{name: "timeout", elapsed: maxVideoDeferral, isPresent: true, isRefusing: true, expectedDueCount: 1},
		{name: "second end", elapsed: 1},
	} {
		now = now.Add(step.elapsed)
		backlog.updateState(now, step.isPresent)
		isDeferred, isRefusing := backlog.deferVideo(now, deferredVideo{}), backlog.isRefusingVideo(now)
		if dueCount := len(backlog.takeDueVideo(now)); isDeferred != step.isDeferred || isRefusing != step.isRefusing || dueCount != step.expectedDueCount {
			t.Errorf("%s: isDeferred is %t, isRefusing %t and dueCount %d, expected %t, %t and %d",
				step.name, isDeferred, isRefusing, dueCount, step.isDeferred, step.isRefusing, step.expectedDueCount)
		}
		if hasDeadline := backlog.getNextDeadline(now) != clock.Never; hasDeadline != step.isPresent {
			t.Errorf("%s: hasDeadline is %t, expected %t", step.name, hasDeadline, step.isPresent)
		}
	}
}

func TestDeferredVideoIsBounded(t *testing.T) {
	var backlog inputBacklog
	now := clock.Instant(time.Hour)
	backlog.updateState(now, true)
	for range maxDeferredVideoCount + 1 {
		backlog.deferVideo(now, deferredVideo{})
	}
	if count, isRefusing := len(backlog.deferred), backlog.isRefusingVideo(now); count != maxDeferredVideoCount || !isRefusing {
		t.Errorf("%d items are deferred and isRefusing is %t, expected %d and true", count, isRefusing, maxDeferredVideoCount)
	}
}
