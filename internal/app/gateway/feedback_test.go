package gateway_test

import (
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/webrtc/v4"
	pionmedia "github.com/pion/webrtc/v4/pkg/media"

	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestVideoPublisherThatOffersOnlyNACKGetsNoOtherRTCP(t *testing.T) {
	t.Parallel()
	test := newFixture(t, gateway.Config{IsLocalOnly: true})
	publisher := test.newPublisher(webrtc.MimeTypeH264)
	testutil.CheckNoError(t, publisher.GetTransceivers()[0].SetCodecPreferences([]webrtc.RTPCodecParameters{{
		PayloadType: 106, RTPCodecCapability: webrtc.RTPCodecCapability{
			MimeType: webrtc.MimeTypeH264, ClockRate: 90_000, SDPFmtpLine: "level-asymmetry-allowed=1;packetization-mode=1;profile-level-id=42e01f",
			RTCPFeedback: []webrtc.RTCPFeedback{{Type: webrtc.TypeRTCPFBNACK}},
		},
	}}))
	test.connectClient(publisher.PeerConnection, "/whip")
	payload := getFirstClipPayload(media.MainVideo)
	repeatUntilReceived(t, "a video frame is published", test.frames, func() { publisher.sendFrame(payload) })
	test.ingest.RequestKeyFrame(media.MainVideo)
	time.Sleep(1500 * time.Millisecond) // It exceeds the intervals of REMB, PLI and receiver reports.
	testutil.CheckNoError(t, publisher.track.WriteSample(pionmedia.Sample{Data: payload, Duration: 20 * time.Millisecond, PrevDroppedPackets: 1}))

	testutil.CheckNoError(t, publisher.sender.SetReadDeadline(time.Now().Add(testutil.Timeout)))
	packets, _, err := publisher.sender.ReadRTCP()
	testutil.CheckNoError(t, err)
	if _, isNACK := packets[0].(*rtcp.TransportLayerNack); !isNACK {
		t.Errorf("the first RTCP packet is a %T, expected the NACK of the dropped packet", packets[0])
	}
}
