package mesh_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/testbed/servertest"
)

// findInnerAudioRelay returns the attendee that sends the most manifests among those that get none from a cell, and its consumers of them.
func findInnerAudioRelay(t *testing.T, meeting *servertest.Meeting, attendees []*servertest.Attendee) (relay *servertest.Attendee, consumers []*servertest.Attendee) {
	t.Helper()
	isSeed, isSupplied := map[*servertest.Host]bool{}, map[[2]*servertest.Host]bool{}
	for _, message := range meeting.RecordMessages(time.Second) {
		if message.Type == wire.ManifestType {
			isSeed[message.To], isSupplied[[2]*servertest.Host{message.From, message.To}] = isSeed[message.To] || isFromCell(message), true
		}
	}
	for _, candidate := range attendees {
		var supplied []*servertest.Attendee
		for _, other := range attendees {
			if isSupplied[[2]*servertest.Host{candidate.Host, other.Host}] && !isSeed[other.Host] {
				supplied = append(supplied, other)
			}
		}
		if !isSeed[candidate.Host] && len(supplied) > len(consumers) {
			relay, consumers = candidate, supplied
		}
	}
	if relay == nil {
		t.Fatal("only seeds relay manifests, expected a deeper tree")
	}
	return relay, consumers
}

func TestNeighborsSupplyAudioWhileItsRelayStalls(t *testing.T) {
	const attendeeCount, stallDuration = 64, 1200 * time.Millisecond
	for name, startAttendees := range map[string]func(*servertest.Meeting, int) []*servertest.Attendee{
		"homes": (*servertest.Meeting).StartAttendees, "idle links on a LAN": (*servertest.Meeting).StartSiteAttendees,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			meeting := servertest.StartMeeting(t, 1)
			attendees := startAttendees(meeting, attendeeCount)
			meeting.WaitForMainVideo(attendees)
			relay, consumers := findInnerAudioRelay(t, meeting, attendees)
			for _, consumer := range consumers {
				consumer.IsPacketLost = (*servertest.Host).IsCell
			}
			relay.PauseFor(stallDuration)
			if share := meeting.MeasurePlayedShares(consumers, stallDuration+time.Second/2)[media.Audio]; share < 0.99 {
				t.Errorf("%d consumers without a server played %v of the audio during the stall, expected at least 0.99", len(consumers), share)
			}
		})
	}
}
