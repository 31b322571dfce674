package gateway_test

import (
	"net/http"
	"testing"

	"github.com/pion/webrtc/v4"

	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestRefusalOutlastsOnlyAPublisherThatWasSilentSince(t *testing.T) {
	for _, isSending := range []bool{true, false} {
		test := newFixture(t, gateway.Config{IsLocalOnly: true})
		live, payload := test.newPublisher(webrtc.MimeTypeOpus), getFirstClipPayload(media.Audio)
		liveURL := test.connectClient(live.PeerConnection, "/whip")
		testutil.WaitUntil(t, "the gateway is connected", func() bool { return test.ingest.GetStatus().IsConnected })
		test.sendRequest(http.MethodPost, "/whip", validToken, "application/sdp", "v=0")
		if isSending {
			repeatUntilReceived(t, "the publisher's audio is published", test.frames, func() { live.sendFrame(payload) })
		}
		test.sendRequest(http.MethodDelete, liveURL, validToken, "", "")
		testutil.WaitUntil(t, "the session has ended", func() bool { return test.ingest.GetStatus().SessionID == "" })
		if status := test.ingest.GetStatus(); (status.WarningSet == 0) != isSending || (status.Refusal == "") != isSending {
			t.Errorf("with isSending %t, status is %+v, expected a refusal only after a silent publisher", isSending, status)
		}
	}
}

func TestSourceParameterIsLiveOrFile(t *testing.T) {
	for source, expected := range map[string]int{"live": http.StatusCreated, "File": http.StatusCreated, "movie": http.StatusBadRequest} {
		test := newFixture(t, gateway.Config{IsLocalOnly: true})
		offer := createOffer(test.newPublisher(webrtc.MimeTypeOpus).PeerConnection)
		if actual := test.sendRequest(http.MethodPost, "/whip?source="+source, validToken, "application/sdp", offer).Code; actual != expected {
			t.Errorf("the status for source %q is %d, expected %d", source, actual, expected)
		}
	}
}
