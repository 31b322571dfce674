package mesh_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/testbed/servertest"
)

func TestNeighborsOnALANSupplyVideoWhileItsRelayStalls(t *testing.T) {
	const attendeeCount, stallDuration = 64, 1200 * time.Millisecond
	meeting := servertest.StartMeeting(t, 1)
	attendees := meeting.StartSiteAttendees(attendeeCount)
	meeting.WaitForMainVideo(attendees)
	relay, consumers := findInnerAudioRelay(t, meeting, attendees)
	for _, consumer := range consumers {
		consumer.IsPacketLost = (*servertest.Host).IsCell
	}
	relay.PauseFor(stallDuration)
	if share := meeting.MeasurePlayedShares(consumers, stallDuration+time.Second/2)[media.MainVideo]; share < 0.95 {
		t.Errorf("%d consumers without a server played %v of the main video during the stall, expected at least 0.95", len(consumers), share)
	}

	for _, consumer := range consumers {
		consumer.IsPacketLost = nil
	}
	meeting.RunFor(2 * time.Second)
	senders := map[*servertest.Host]bool{}
	for _, message := range meeting.RecordMessages(time.Second) {
		if message.Type == wire.ChunkType && message.To == consumers[0].Host {
			senders[message.From] = true
		}
	}
	if len(senders) != 1 {
		t.Errorf("%d hosts send video to a consumer after the stall, expected the lease to have ended", len(senders))
	}
}
