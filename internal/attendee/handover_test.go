package attendee_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/servertest"
)

// The draining server lists each chunk in a later manifest than its sibling does.
func TestAttendeesLeaveALaggingServerWithoutAGap(t *testing.T) {
	meeting, attendees := servertest.StartMesh(t, 5)
	meeting.Servers[0].IngestHost.InboundDelay = 45 * time.Millisecond
	meeting.CheckPlayout(attendees, func() {
		meeting.RunFor(100 * time.Millisecond)
		meeting.Servers[0].Drain()
		meeting.RunFor(4 * time.Second)
	})
}
