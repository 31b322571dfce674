package cell_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/cell"
	"example.com/meshrelay/internal/testbed/servertest"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestLaptopWhoseOnlyPeerLacksUDPIsNotUnreachable(t *testing.T) {
	meeting := servertest.StartMeeting(t, 1)
	laptops := meeting.StartSiteAttendees(2)
	laptops[1].IsPacketLost = func(other *servertest.Host) bool { return other == laptops[0].Host }
	// These hosts have no TCP, so the second laptop only declares that it lacks UDP.
	laptops[1].RewriteMessage = func(plaintext []byte) []byte {
		reader := wire.NewPacketReader(plaintext)
		for messageType, body, isPresent := reader.ReadMessage(); isPresent; messageType, body, isPresent = reader.ReadMessage() {
			if messageType == wire.JoinType {
				join, err := wire.ParseJoin(body)
				testutil.CheckNoError(t, err)
				join.Reachability = wire.Blocked
				encoded := join.AppendTo(nil)
				copy(body, encoded[len(encoded)-len(body):])
			}
		}
		return plaintext
	}
	meeting.RunFor(40 * time.Second)
	attendees := listAttendees(meeting)
	if len(attendees) != 2 || !slices.ContainsFunc(attendees, func(entry cell.Attendee) bool { return entry.Sharing == cell.CanShare }) {
		t.Errorf("the audience is %+v, expected 2 attendees of whom one can share", attendees)
	}
}
