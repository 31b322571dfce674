package cell_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/testbed/servertest"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestRemovedAttendeeLeasesNoAudioOverItsIdleLinks(t *testing.T) {
	for name, isMember := range map[string]bool{"member": true, "no member": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			meeting := servertest.StartMeeting(t, 1)
			attendees := meeting.StartSiteAttendees(40)
			meeting.WaitForMainVideo(attendees)
			removed := attendees[len(attendees)-1]
			listSenders := func() map[*servertest.Host]bool {
				senders := map[*servertest.Host]bool{}
				for _, message := range meeting.RecordMessages(time.Second) {
					if message.To == removed.Host && !message.From.IsCell() && (message.Type == wire.OfferType || message.Type == wire.ManifestType) {
						senders[message.From] = true
					}
				}
				return senders
			}
			for _, server := range meeting.Servers {
				server.CellHost.RewriteMessage = hideRemoval
			}
			if !isMember {
				removed.RewriteMessage = removeReports
				meeting.RunFor(12 * time.Second)
			}
			if count := len(listSenders()); count < 2 {
				t.Fatalf("the attendee has %d links before its removal, expected a supplier and an idle link", count)
			}
			server := meeting.Servers[0]
			server.IngestHost.Post(func(now clock.Instant) {
				_, err := server.Ingest.SubmitAction(now, "producer", control.Action{Kind: control.RevokeSubject, Text: "attendee-40"})
				testutil.CheckNoError(t, err)
			})
			if meeting.RunFor(9 * time.Second); len(listSenders()) != 0 {
				t.Error("the attendee has a link in the 10th second after its removal, expected none")
			}
		})
	}
}
