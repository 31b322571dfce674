package attendee_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/assignment"
	"example.com/meshrelay/internal/testbed/servertest"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestAttendeeLeasesFromABackupThatWasGrowingAsItsPrimary(t *testing.T) {
	meeting, attendees := servertest.StartMesh(t, 1)
	former := meeting.Servers[0].CellHost
	former.RewriteMessage = func(plaintext []byte) []byte {
		reader := wire.NewPacketReader(plaintext)
		for messageType, body, isPresent := reader.ReadMessage(); isPresent; messageType, body, isPresent = reader.ReadMessage() {
			if messageType == wire.StatusType {
				status, err := wire.ParseStatus(body)
				testutil.CheckNoError(t, err)
				status.IsGrowing = true
				encoded := status.AppendTo(nil)
				copy(body, encoded[len(encoded)-len(body):])
			}
		}
		return plaintext
	}
	meeting.RunFor(1500 * time.Millisecond)
	table := &assignment.Table{Groups: []assignment.Placement{{Primary: wire.CellID{Server: 1}}}}
	for _, server := range meeting.Servers {
		server.CellHost.Post(func(now clock.Instant) { server.Cells[0].HandleAssignments(now, table) })
	}
	meeting.RunFor(5 * time.Second)
	former.RewriteMessage = nil
	leaf := attendees[slices.IndexFunc(attendees, func(candidate *servertest.Attendee) bool {
		before := candidate.GetStatus()
		meeting.RunFor(200 * time.Millisecond)
		return before.ConsumerCount == 0 && candidate.GetStatus().BytesFromServers == before.BytesFromServers
	})]
	leaf.IsPacketLost = func(other *servertest.Host) bool { return other != former }
	messages := meeting.RecordMessages(2 * time.Second)
	findFirst := func(messageType wire.Type) int {
		return slices.IndexFunc(messages, func(message servertest.Message) bool {
			return message.From == leaf.Host && message.To == former && message.Type == messageType
		})
	}
	if demandIndex, joinIndex := findFirst(wire.DemandType), findFirst(wire.JoinType); demandIndex < 0 || joinIndex < demandIndex {
		t.Errorf("the first Demand is message %d and the Join message %d, expected a Demand before the Join", demandIndex, joinIndex)
	}
}
