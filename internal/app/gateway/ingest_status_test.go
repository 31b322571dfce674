package gateway

import (
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestPublisherIsConnectedWhileItsPacketsArriveInAnyICEState(t *testing.T) {
	now := clock.Instant(0).Add(time.Hour)
	gateway := &Gateway{config: Config{ReadClock: func() clock.Instant { return now }}}
	ingest := gateway.NewIngest(IngestConfig{PublishFrame: func(media.Frame) {}})
	connection, err := webrtc.NewPeerConnection(webrtc.Configuration{})
	testutil.CheckNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	ingest.session = &session{connection: connection, connected: make(chan struct{})}
	close(ingest.session.connected)
	ingest.receiver.AddAudioTrack(1, 0)
	packet := &rtp.Packet{Header: rtp.Header{SSRC: 1}, Payload: []byte{0xf8, 0xff, 0xfe}}
	testutil.CheckNoError(t, ingest.receiver.HandleQueuedPacket(now, packet, 0))
	if !ingest.GetStatus().IsConnected {
		t.Error("IsConnected is false after a packet, expected true")
	}
	if now = now.Add(disconnectedTimeout); ingest.GetStatus().IsConnected {
		t.Errorf("IsConnected is true %v after the last packet, expected false", disconnectedTimeout)
	}
}
