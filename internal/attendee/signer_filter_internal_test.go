package attendee

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/testbed/knownbug"
)

// measureUnservedTimeout returns for how long after its last Status an attendee accepts the fallback region's manifests.
func measureUnservedTimeout(floorRate float64, redialSpread time.Duration) (timeout time.Duration) {
	attendee := &Attendee{now: clock.Instant(time.Hour)}
	attendee.connection.allowance.floorRate, attendee.connection.redialSpread = floorRate, redialSpread
	attendee.noteServingRegion(&serverLink{})
	for timeout < time.Hour && (eventHandler{attendee}).AcceptsManifest(deployment.FirstFallbackIndex, attendee.now.Add(timeout+100*time.Millisecond)) {
		timeout += 100 * time.Millisecond
	}
	return timeout
}

func TestAttendeeWithoutAServerRejectsTheOtherRegionAfterTenSeconds(t *testing.T) {
	const limit = 10 * time.Second
	if timeout := measureUnservedTimeout(0, 0); timeout > limit {
		t.Errorf("the timeout in a small region is %v, expected at most %v", timeout, limit)
	}
	// Each of 4,000 pages gets a Status every maxStatusInterval, and their handshakes take half of the floor for 5 s.
	bug := knownbug.ExpectFailure(t, "n-outage11", `^the timeout among 4,000 pages is (\d+) s,`).WithMaximum(40)
	if timeout := measureUnservedTimeout(1, 5*time.Second); timeout > limit {
		bug.Errorf("the timeout among 4,000 pages is %.0f s, expected at most %v", timeout.Seconds(), limit)
	}
}
