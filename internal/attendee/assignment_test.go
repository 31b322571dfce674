package attendee_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/assignment"
	"example.com/meshrelay/internal/testbed/servertest"
)

func TestAttendeeStaysWhileTheSubnetMapsOfTheServersDiffer(t *testing.T) {
	meeting := servertest.StartMeeting(t, 1)
	meeting.Servers[1].SetSubnets(nil)
	meeting.RunFor(servertest.WarmupDuration)
	// Server 0 computes the group of the site's name, which is on server 1. Server 1 computes a group on server 0.
	const groupCount = 64
	table := &assignment.Table{Groups: slices.Repeat([]assignment.Placement{{Backup: wire.CellID{Server: 1}}}, groupCount)}
	attendees := meeting.StartSiteAttendees(1)
	table.Groups[assignment.HashSite("office", attendees[0].Address.Addr())%groupCount] = assignment.Placement{Primary: wire.CellID{Server: 1}}
	for _, server := range meeting.Servers {
		server.CellHost.Post(func(now clock.Instant) { server.Cells[0].HandleAssignments(now, table) })
	}
	countMoves := func(duration time.Duration) int {
		return len(slices.DeleteFunc(meeting.RecordMessages(duration), func(message servertest.Message) bool { return message.Type != wire.GoodbyeType }))
	}
	if moveCount := countMoves(20 * time.Second); moveCount < 1 || moveCount > 3 {
		t.Errorf("the attendee moved %d times in 20 s, expected once for the split and at most twice more", moveCount)
	}
	meeting.CheckPlayout(attendees, func() { meeting.RunFor(time.Second) })
}
