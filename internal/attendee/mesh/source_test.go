package mesh_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/testbed/servertest"
)

func TestPauseOfAllServersIsNoFaultOfANeighbor(t *testing.T) {
	const pauseDuration = 4 * time.Second
	meeting, attendees := servertest.StartMesh(t, 1)
	for _, server := range meeting.Servers {
		server.CellHost.PauseFor(pauseDuration)
	}
	for _, message := range meeting.RecordMessages(pauseDuration) {
		if message.Type == wire.FaultType {
			t.Fatalf("at %d, %v sent %+v during the pause, expected no Fault", message.Time, message.From.Address, servertest.ParseMessage(message, wire.ParseFault))
		}
	}
	meeting.WaitForMainVideo(attendees)
}
