package attendee_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/testbed/servertest"
)

// A retired server that still runs is isolated, and answers for the index that its successor has.
func TestAttendeeRequestsTheDeploymentIfOnlyItsBackupIsIsolated(t *testing.T) {
	for name, test := range map[string]struct {
		primaryHealth, backupHealth wire.Health
		expectsRequest              bool
	}{
		"both are healthy":       {wire.Healthy, wire.Healthy, false},
		"the backup is isolated": {wire.Healthy, wire.Isolated, true},
		"both are isolated":      {wire.Isolated, wire.Isolated, false},
	} {
		t.Run(name, func(t *testing.T) {
			meeting := servertest.StartMeeting(t, 1)
			meeting.RunFor(servertest.WarmupDuration)
			viewer, hasRequested := meeting.StartAttendees(1)[0], false
			meeting.RunFor(servertest.WarmupDuration)
			for index, health := range []wire.Health{test.primaryHealth, test.backupHealth} {
				server := meeting.Servers[index]
				server.CellHost.Post(func(now clock.Instant) { server.Cells[0].HandleHealth(now, health) })
			}
			viewer.RepeatTask(250*time.Millisecond, func(now clock.Instant) { hasRequested = viewer.Machine.TakeDeploymentRequest(now) || hasRequested })
			meeting.RunFor(10 * time.Second)
			if hasRequested != test.expectsRequest {
				t.Errorf("the attendee has requested the deployment: %t, expected %t", hasRequested, test.expectsRequest)
			}
		})
	}
}
