package gateway

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"
	"github.com/pion/webrtc/v4"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/clip"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestOnlyAnEncoderIsAdvisedToChangeItsSettings(t *testing.T) {
	for _, isPage := range []bool{false, true} {
		now := clock.Instant(0).Add(time.Hour)
		gateway := &Gateway{config: Config{ReadClock: func() clock.Instant { return now }}}
		ingest := gateway.NewIngest(IngestConfig{PublishFrame: func(media.Frame) {}})
		connection, err := webrtc.NewPeerConnection(webrtc.Configuration{})
		testutil.CheckNoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		ingest.session = &session{connection: connection, isSameOrigin: isPage}
		testutil.CheckNoError(t, ingest.receiver.AddVideoTrack(1))
		frames := clip.LoadFrames(0)
		keyFrame := frames[slices.IndexFunc(frames, func(frame clip.Frame) bool { return frame.Kind == media.MainVideo })]
		packetizer := rtp.NewPacketizer(1200, 96, 1, &codecs.H264Payloader{}, rtp.NewFixedSequencer(1), 90_000)
		for _, packet := range packetizer.Packetize(keyFrame.Payload, 0) {
			testutil.CheckNoError(t, ingest.receiver.HandlePacket(now, packet))
		}
		deltaFrame := frames[slices.IndexFunc(frames, func(frame clip.Frame) bool { return frame.Kind == media.MainVideo && !frame.IsKey })]
		for range media.MaxRepeatFrameCount + 60 { // The last requests cannot be answered by a repetition.
			now = now.Add(100 * time.Millisecond)
			ingest.receiver.RequestKeyFrame(now, media.MainVideo)
			packetizer.SkipSamples(9000)
			for _, packet := range packetizer.Packetize(deltaFrame.Payload, 0) {
				testutil.CheckNoError(t, ingest.receiver.HandlePacket(now, packet))
			}
			testutil.CheckNoError(t, ingest.receiver.HandleTimeout(now))
		}
		warnings := strings.Join(ingest.GetStatus().Warnings, "\n")
		if !strings.Contains(warnings, "key frames are too rare") || strings.Contains(warnings, "ffmpeg") == isPage {
			t.Errorf("with isPage %t the warnings are %q, expected one of rare key frames, with ffmpeg's options only for an encoder", isPage, warnings)
		}
	}
}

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
