package gateway_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/pion/webrtc/v4"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/knownbug"
)

func TestViewerReceivesOnlyTheProfileThatItNegotiated(t *testing.T) {
	test := newFixture(t, serverConfig)
	viewer := test.connectViewer(webrtc.NetworkTypeUDP4)
	// These start a sequence parameter set of the High profile, and a picture parameter set.
	highParameters := []byte{0x67, 100, 0, 31, 0xac}
	frame := bytes.Join([][]byte{nil, highParameters, {0x68, 0xee}, newKeyFrame(500)[4:]}, []byte{0, 0, 0, 1})
	packet := repeatUntilReceived(t, "video arrives", viewer.video, func() { test.playKeyFrame(media.MainVideo, frame) })
	bug := knownbug.ExpectFailure(t, "J-22", "profile-level-id=42")
	if format := viewer.GetReceivers()[1].Track().Codec().SDPFmtpLine; bytes.Contains(packet.Payload, highParameters) && !strings.Contains(format, "profile-level-id=64") {
		bug.Errorf("video of the High profile arrived in the format %q, expected one of that profile", format)
	}
}
