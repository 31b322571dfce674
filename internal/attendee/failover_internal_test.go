package attendee

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
)

func TestAttendeeWithAScarceAllowancePingsASuspectPrimaryOnceBeforeItFailsOver(t *testing.T) {
	suspectSince := clock.Instant(time.Minute)
	for lastPingOffset, expected := range map[time.Duration]bool{-time.Millisecond: true, time.Millisecond: false} {
		var page Attendee
		page.connection.isStream, page.connection.allowance.rate, page.connection.suspectSince = true, 750, suspectSince
		page.connection.primary = &serverLink{lastPing: suspectSince.Add(lastPingOffset)}
		if interval := page.getUrgentPingInterval(); (interval < failoverDelay/2) != expected {
			t.Errorf("the interval is %v after a ping %v into the suspicion, expected under %v: %t", interval, lastPingOffset, failoverDelay/2, expected)
		}
	}
}
