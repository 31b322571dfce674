package attendee_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/servertest"
)

func TestAttendeesLeaveAServerThatLosesOnlyLargePackets(t *testing.T) {
	const lossShare, maxSmallPacketBytes = 0.8, 500
	meeting, attendees := servertest.StartMesh(knownbug.ExpectFailure(t, "n-rescue3", `played (\d+) frames of main`).WithMinimum(150), 1)
	for _, attendee := range attendees {
		// SendPacket calls IsPacketLost before IsInboundPacketLost, which has no parameter for the sender.
		var sender *servertest.Host
		attendee.IsPacketLost = func(other *servertest.Host) bool {
			sender = other
			return false
		}
		attendee.IsInboundPacketLost = func(byteCount int) bool {
			return sender == meeting.Servers[0].CellHost && byteCount > maxSmallPacketBytes && meeting.Random.Float64() < lossShare
		}
	}
	meeting.RunFor(20 * time.Second)
	meeting.CheckPlayout(attendees, func() { meeting.RunFor(10 * time.Second) })
}
