package cell_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/testbed/servertest"
)

func TestRescueOfVideoWaitsForUnreadInput(t *testing.T) {
	meeting, clients := startClients(t, 1, 0)
	cellHost, newest := meeting.Servers[0].CellHost, fetchNewestManifests(t, meeting, clients[0])
	meeting.RunFor(50 * time.Millisecond)
	cellHost.HasInputBacklog = true
	clients[0].SendMessages(wire.ChunkRequest{Key: listMainChunks(newest)[0]}, wire.ManifestRequest{Start: newest[0].End, End: newest[0].End.Add(time.Second)})
	messages := meeting.RecordMessages(2 * roundTrip)
	if manifestCount := len(selectMessages(messages, wire.ManifestType)); manifestCount == 0 || manifestCount != len(messages) {
		t.Errorf("%d of %d messages during the backlog are manifests, expected all and at least 1", manifestCount, len(messages))
	}
	cellHost.HasInputBacklog = false
	if chunkCount := len(selectMessages(meeting.RecordMessages(roundTrip), wire.ChunkType)); chunkCount != 1 {
		t.Errorf("the cell sent %d chunks after the backlog, expected 1", chunkCount)
	}
}

func TestLastingBacklogRefusesVideoAndIsSigned(t *testing.T) {
	meeting, clients := startClients(t, 1, 0)
	meeting.WaitForMainVideo(meeting.StartAttendees(1))
	cellHost := meeting.Servers[0].CellHost
	for _, hasBacklog := range []bool{true, false} {
		cellHost.HasInputBacklog = hasBacklog
		meeting.RunFor(time.Second)
		manifests := fetchNewestManifests(t, meeting, clients[0])
		if allowance := manifests[0].Allowance; (allowance == manifest.ExhaustedAllowance) != hasBacklog {
			t.Errorf("the allowance is %d, expected it to be exhausted: %t", allowance, hasBacklog)
		}
		clients[0].SendMessages(wire.ChunkRequest{Key: listMainChunks(manifests)[0]})
		if isRefused := len(checkRetryHints(t, meeting.RecordMessages(roundTrip))) > 0; isRefused != hasBacklog {
			t.Errorf("the chunk is refused: %t, expected %t", isRefused, hasBacklog)
		}
	}
}

// An attendee that lowered its estimate would lose its consumers, and measure again and again while the cell has no time for that.
func TestDelayInABusyCellLowersNoUplinkEstimate(t *testing.T) {
	for _, hasBacklog := range []bool{true, false} {
		meeting := servertest.StartMeeting(t, 1)
		meeting.WaitForMainVideo(meeting.StartAttendees(1))
		readUplinkRate := func() int {
			reports := selectMessages(meeting.RecordMessages(3*time.Second), wire.ReportType)
			return servertest.ParseMessage(reports[len(reports)-1], wire.ParseReport).UplinkRate
		}
		initialRate := readUplinkRate()
		for _, server := range meeting.Servers {
			server.CellHost.InboundDelay, server.CellHost.HasInputBacklog = 70*time.Millisecond, hasBacklog
		}
		if rate := readUplinkRate(); initialRate == 0 || (rate == initialRate) != hasBacklog {
			t.Errorf("the uplink estimate went from %d to %d bytes per second, expected a positive one that is unchanged: %t", initialRate, rate, hasBacklog)
		}
	}
}
