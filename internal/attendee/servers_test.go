package attendee_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/testbed/servertest"
)

func TestAttendeeWithoutABackupRequestsTheDeploymentOnlyForNewKeys(t *testing.T) {
	t.Parallel()
	meeting := servertest.StartMeeting(t, 1)
	attendees, requestCount := meeting.StartAttendees(1), 0
	meeting.WaitForMainVideo(attendees)
	meeting.Servers[1].CellHost.Isolate()
	meeting.Servers[1].IngestHost.Isolate()
	meeting.RunFor(10 * time.Second)
	attendees[0].RepeatTask(100*time.Millisecond, func(now clock.Instant) {
		if attendees[0].Machine.TakeDeploymentRequest(now) {
			requestCount++
		}
	})
	knownKeys := wire.KeyNotice(meeting.GetKeyDigest())
	for _, step := range []struct {
		notice        wire.KeyNotice
		expectedCount int
	}{{0, 0}, {knownKeys, 0}, {knownKeys + 1, 1}} {
		meeting.Servers[0].SetKeyNotice(step.notice)
		if meeting.RunFor(4400 * time.Millisecond); requestCount != step.expectedCount {
			t.Fatalf("after the notice %#x the request count is %d, expected %d", step.notice, requestCount, step.expectedCount)
		}
	}
}
