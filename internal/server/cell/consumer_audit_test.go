package cell_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/testbed/servertest"
	"example.com/meshrelay/internal/testbed/testutil"
)

// removeReports empties a packet with a Report, so that its sender's membership times out, but keeps its Ping.
func removeReports(plaintext []byte) []byte {
	packet, kept, hasReport := wire.NewPacketReader(plaintext), slices.Clone(plaintext[:min(len(plaintext), wire.PacketHeaderBytes)]), false
	for messageType, body, isPresent := packet.ReadMessage(); isPresent; messageType, body, isPresent = packet.ReadMessage() {
		if ping, err := wire.ParsePing(body); messageType == wire.PingType && err == nil {
			kept = ping.AppendTo(kept)
		}
		hasReport = hasReport || messageType == wire.ReportType
	}
	if hasReport {
		return kept
	}
	return plaintext
}

// hideRemoval replaces RemovedStanding, so that the attendee behaves like one that ignores its removal.
func hideRemoval(plaintext []byte) []byte {
	packet := wire.NewPacketReader(plaintext)
	for messageType, body, isPresent := packet.ReadMessage(); isPresent; messageType, body, isPresent = packet.ReadMessage() {
		if status, err := wire.ParseStatus(body); messageType == wire.StatusType && err == nil && status.Standing == wire.RemovedStanding {
			status.Standing = wire.StandbyStanding
			return status.AppendTo(plaintext[:wire.PacketHeaderBytes])
		}
	}
	return plaintext
}

func TestPeersStopSupplyingARemovedAttendeeThatIsNoMemberAnyMore(t *testing.T) {
	for _, hasFailover := range []bool{false, true} {
		meeting, _ := servertest.StartMesh(t, 1)
		removed := meeting.StartAttendee(meeting.IssueToken(auth.Claims{Subject: "eve", Role: auth.Attendee}))
		meeting.WaitForMainVideo([]*servertest.Attendee{removed})
		var supplier *servertest.Host
		countPeerMessages := func() (count int) {
			for _, message := range meeting.RecordMessages(time.Second) {
				if _, isMedia := message.GetCause(); isMedia && message.To == removed.Host && !message.From.IsCell() {
					supplier, count = message.From, count+1
				}
			}
			return count
		}
		removed.RewriteMessage = removeReports
		for _, server := range meeting.Servers {
			server.CellHost.RewriteMessage = hideRemoval
		}
		if meeting.RunFor(12 * time.Second); countPeerMessages() == 0 {
			t.Fatal("no peer supplies the attendee before its removal, expected one")
		}
		servers := meeting.Servers
		for _, report := range selectMessages(meeting.RecordMessages(2*time.Second), wire.ReportType) {
			if hasFailover && report.From == supplier {
				report.To.Isolate()
			}
		}
		servers[0].IngestHost.Post(func(now clock.Instant) {
			_, err := servers[0].Ingest.SubmitAction(now, "producer", control.Action{Kind: control.RevokeSubject, Text: "eve"})
			testutil.CheckNoError(t, err)
		})
		meeting.RunFor(10 * time.Second)
		if count := countPeerMessages(); count != 0 {
			t.Errorf("with failover %t, peers sent %d media messages in the 11th second after the removal, expected 0", hasFailover, count)
		}
	}
}

func TestPeersStopSupplyingAnAttendeeWhoseKeyIsRetired(t *testing.T) {
	meeting, _ := servertest.StartMesh(t, 1)
	excluded := meeting.StartAttendees(1)
	meeting.WaitForMainVideo(excluded)
	isSuppliedByPeer := func() bool {
		return slices.ContainsFunc(meeting.RecordMessages(time.Second), func(message servertest.Message) bool {
			_, isMedia := message.GetCause()
			return isMedia && message.To == excluded[0].Host && !message.From.IsCell()
		})
	}
	// The membership ends, as it does when the server reopens without the key.
	excluded[0].RewriteMessage = removeReports
	if meeting.RunFor(12 * time.Second); !isSuppliedByPeer() {
		t.Fatal("no peer supplies the attendee before the retirement, expected one")
	}
	meeting.ReplaceTokenKey()
	if meeting.RunFor(10 * time.Second); isSuppliedByPeer() {
		t.Error("a peer supplies the attendee in the 11th second after the retirement, expected none")
	}
}
