package cell_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/server/cell"
	"example.com/meshrelay/internal/testbed/testutil"
)

// audioOnlyPlayer sends each audio frame in one datagram, and has no video track.
type audioOnlyPlayer struct {
	gateway.Fanout
	pending                 media.Traffic
	wireBytes, payloadBytes uint64
}

func (player *audioOnlyPlayer) PlayFrame(_ clock.Instant, frame *media.PlayedFrame) {
	const rtpOverheadBytes = 32
	if frame.Stream.Kind == media.Audio {
		player.pending.DatagramCount++
		player.pending.PayloadBytes += len(frame.Payloads[0])
		player.pending.PacketBytes += len(frame.Payloads[0]) + rtpOverheadBytes
	}
}

func (player *audioOnlyPlayer) TakeTraffic() (traffic media.Traffic) {
	const udpOverheadBytes = 28
	traffic, player.pending = player.pending, media.Traffic{}
	player.wireBytes += uint64(traffic.PacketBytes + traffic.DatagramCount*udpOverheadBytes)
	player.payloadBytes += uint64(traffic.PayloadBytes)
	return traffic
}

func TestStatisticsCountOnlyWhatAViewerWasSent(t *testing.T) {
	meeting, _ := startClients(t, 0)
	server, player := meeting.Servers[0], &audioOnlyPlayer{}
	server.CellHost.Post(func(now clock.Instant) {
		claims := auth.Claims{Meeting: server.Ingest.GetStatus(now).Control.Meeting, Subject: "viewer", Role: auth.Attendee}
		_, err := server.Cells[0].AddViewer(now, cell.ViewerConfig{Claims: claims, Player: player})
		testutil.CheckNoError(t, err)
	})
	meeting.RunFor(5 * time.Second)
	var site cell.SiteStatistics
	server.CellHost.Post(func(now clock.Instant) {
		if site = server.Cells[0].GetStatistics(now).Sites[0]; site.EgressBytes != player.wireBytes || site.DeliveredBytes > player.payloadBytes {
			t.Errorf("egress is %d and delivery %d bytes, expected %d and at most %d", site.EgressBytes, site.DeliveredBytes, player.wireBytes, player.payloadBytes)
		}
	})
	meeting.RunFor(time.Millisecond)
	if site.DeliveredBytes == 0 {
		t.Error("delivery is 0 bytes, expected the audio")
	}
}
