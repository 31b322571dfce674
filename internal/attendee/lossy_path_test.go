package attendee_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/servertest"
)

func TestAttendeesLeaveAServerThatLosesOnlyTheirPackets(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "n-failover2")
	meeting, attendees := servertest.StartMesh(t, 1)
	meeting.Servers[0].CellHost.IsPacketLost = func(*servertest.Host) bool { return meeting.Random.Float64() < 0.4 }
	meeting.RunFor(20 * time.Second)
	meeting.CheckPlayout(attendees, func() { meeting.RunFor(10 * time.Second) })
}
