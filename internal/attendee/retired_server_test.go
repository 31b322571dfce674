package attendee_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/assignment"
	"example.com/meshrelay/internal/testbed/servertest"
)

// A retired server that still runs hears no sibling, and answers for the index that its successor has.
func TestAttendeeRequestsTheDeploymentIfItsTwoServersDisagree(t *testing.T) {
	for name, test := range map[string]struct {
		primaryHealth, backupHealth wire.Health
		// assignedBackup is the server that the table names.
		assignedBackup uint8
		expectsRequest bool
	}{
		"both are healthy":           {wire.Healthy, wire.Healthy, 1, false},
		"the backup is isolated":     {wire.Healthy, wire.Isolated, 1, true},
		"both are isolated":          {wire.Isolated, wire.Isolated, 1, false},
		"the primary has no sibling": {wire.Healthy, wire.Healthy, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			meeting := servertest.StartMeeting(t, 1)
			meeting.RunFor(servertest.WarmupDuration)
			viewer, hasRequested := meeting.StartAttendees(1)[0], false
			meeting.RunFor(servertest.WarmupDuration)
			for index, health := range []wire.Health{test.primaryHealth, test.backupHealth} {
				server := meeting.Servers[index]
				server.CellHost.Post(func(now clock.Instant) {
					server.Cells[0].HandleHealth(now, health)
					server.Cells[0].HandleAssignments(now, &assignment.Table{Groups: []assignment.Placement{{Backup: wire.CellID{Server: test.assignedBackup}}}})
				})
			}
			viewer.RepeatTask(250*time.Millisecond, func(now clock.Instant) { hasRequested = viewer.Machine.TakeDeploymentRequest(now) || hasRequested })
			meeting.RunFor(10 * time.Second)
			if hasRequested != test.expectsRequest {
				t.Errorf("the attendee has requested the deployment: %t, expected %t", hasRequested, test.expectsRequest)
			}
		})
	}
}
