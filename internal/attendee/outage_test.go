package attendee_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/testbed/servertest"
	"example.com/meshrelay/internal/testbed/testutil"
)

// cutLeafFromServers returns the index of an attendee that neighbors supply, once it has given up its sessions to the servers.
func cutLeafFromServers(t *testing.T, meeting *servertest.Meeting, attendees []*servertest.Attendee) int {
	t.Helper()
	for index, leaf := range attendees {
		before := leaf.GetStatus()
		if meeting.RunFor(200 * time.Millisecond); before.ConsumerCount > 0 || leaf.GetStatus().BytesFromServers > before.BytesFromServers {
			continue
		}
		leaf.IsPacketLost = (*servertest.Host).IsCell
		if meeting.RunFor(5 * time.Second); leaf.GetStatus().State != attendee.Connecting {
			t.Fatalf("the state without servers is %v, expected %v", leaf.GetStatus().State, attendee.Connecting)
		}
		return index
	}
	t.Fatal("every attendee relays or is fed by a server, expected a leaf")
	return 0
}

func TestLinksOutlastAMinuteWithoutServers(t *testing.T) {
	t.Parallel()
	meeting, attendees := servertest.StartMesh(t, 1)
	for _, server := range meeting.Servers {
		server.CellHost.Isolate()
	}
	meeting.RunFor(time.Minute)
	consumerCount := 0
	for _, relay := range attendees {
		consumerCount += relay.GetStatus().ConsumerCount
	}
	if consumerCount < len(attendees)/2 {
		t.Errorf("%d links are left among %d attendees, expected at least %d", consumerCount, len(attendees), len(attendees)/2)
	}
	for _, server := range meeting.Servers {
		server.CellHost.IsPacketLost = nil
	}
	meeting.RunFor(3 * time.Second)
	meeting.CheckPlayout(attendees, func() { meeting.RunFor(time.Second) })
}

func TestAttendeeWithoutServersPlaysAndIgnoresAnUnsignedTimeline(t *testing.T) {
	t.Parallel()
	meeting, attendees := servertest.StartMesh(t, 2)
	var status wire.Status
	for _, message := range meeting.RecordMessages(time.Second) {
		if message.Type == wire.StatusType {
			status = servertest.ParseMessage(message, wire.ParseStatus)
		}
	}
	index := cutLeafFromServers(t, meeting, attendees)
	forged := wire.Timeline{
		PreviousClockID: status.ClockID, ClockID: status.ClockID ^ 1, Step: time.Minute, Layout: status.Layout, Signature: make([]byte, suite.SignatureBytes),
	}
	for _, relay := range attendees {
		relay.RewriteMessage = func(plaintext []byte) []byte {
			packet := wire.NewPacketReader(plaintext)
			if messageType, _, _ := packet.ReadMessage(); messageType == wire.ManifestType && len(plaintext) < 1000 {
				return forged.AppendTo(plaintext)
			}
			return plaintext
		}
	}
	meeting.CheckPlayout(attendees[index:index+1], func() { meeting.RunFor(2 * time.Second) })
}

func TestRemovedAttendeeWithoutServersIsCutOff(t *testing.T) {
	t.Parallel()
	meeting, attendees := servertest.StartMesh(t, 3)
	index, server := cutLeafFromServers(t, meeting, attendees), meeting.Servers[0]
	removed := attendees[index : index+1]
	meeting.CheckPlayout(removed, func() { meeting.RunFor(time.Second) })
	server.IngestHost.Post(func(now clock.Instant) {
		_, err := server.Ingest.SubmitAction(now, "producer", control.Action{Kind: control.RevokeSubject, Text: fmt.Sprint("attendee-", index+1)})
		testutil.CheckNoError(t, err)
	})
	meeting.RunFor(3 * time.Second)
	if share := meeting.MeasurePlayedShares(removed, time.Second)[media.Audio]; share > 0 {
		t.Errorf("the share of audio played 3 s after the removal is %v, expected 0", share)
	}
}

func TestStatusShowsSilentServersWithinSeconds(t *testing.T) {
	t.Parallel()
	meeting, attendees := servertest.StartMesh(t, 3)
	meeting.Servers[0].CellHost.Isolate()
	for range 30 {
		meeting.RunFor(100 * time.Millisecond)
		for index, member := range attendees {
			if member.GetStatus().AreServersSilent {
				t.Fatalf("attendee %d reports silent servers after the loss of one, expected a failover", index)
			}
		}
	}
	meeting.Servers[1].CellHost.Isolate()
	meeting.RunFor(1500 * time.Millisecond)
	for index, member := range attendees {
		if status := member.GetStatus(); status.State == attendee.Joined && !status.AreServersSilent {
			t.Errorf("attendee %d is joined 1.5 s after the loss of all servers, expected AreServersSilent", index)
		}
	}
}
