package gateway_test

import (
	"bytes"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/webrtc/v4"
	pionmedia "github.com/pion/webrtc/v4/pkg/media"

	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/clip"
	"example.com/meshrelay/internal/testbed/testutil"
)

func getFirstClipPayload(kind media.Kind) []byte {
	for _, frame := range clip.LoadFrames(0) {
		if frame.Kind == kind {
			return frame.Payload
		}
	}
	return nil
}

type publisherClient struct {
	*webrtc.PeerConnection
	track  *webrtc.TrackLocalStaticSample
	sender *webrtc.RTPSender
}

// newPublisher returns a client with one track.
func (test *fixture) newPublisher(mimeType string) *publisherClient {
	publisher := &publisherClient{PeerConnection: test.newClient(webrtc.NetworkTypeUDP4)}
	publisher.track = getResult(webrtc.NewTrackLocalStaticSample(webrtc.RTPCodecCapability{MimeType: mimeType}, "track", "stream"))
	publisher.sender = getResult(publisher.AddTransceiverFromTrack(publisher.track, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionSendonly})).Sender()
	return publisher
}

func (publisher *publisherClient) sendFrame(payload []byte) {
	_ = publisher.track.WriteSample(pionmedia.Sample{Data: payload, Duration: 20 * time.Millisecond}) // The gateway may have closed the session.
}

func TestAudioAlonePublishesAndANewSessionReplacesIt(t *testing.T) {
	test := newFixture(t, gateway.Config{IsLocalOnly: true})
	first, payload := test.newPublisher(webrtc.MimeTypeOpus), getFirstClipPayload(media.Audio)
	firstURL := test.connectClient(first.PeerConnection, "/whip")
	frame := repeatUntilReceived(t, "an audio frame is published", test.frames, func() { first.sendFrame(payload) })
	if frame.Kind != media.Audio || frame.Codec != media.Opus || !bytes.Equal(frame.Payload, payload) {
		t.Errorf("frame is %+v, expected the Opus packet that was sent", frame)
	}

	second := test.newPublisher(webrtc.MimeTypeH264)
	secondURL := test.connectClient(second.PeerConnection, "/whip")
	testutil.WaitUntil(t, "the first session answers 404 and the status names the second", func() bool {
		return test.sendRequest(http.MethodGet, firstURL, validToken, "", "").Code == http.StatusNotFound && test.ingest.GetStatus().SessionID == path.Base(secondURL)
	})
	for frame.Kind != media.MainVideo {
		frame = repeatUntilReceived(t, "a video frame is published", test.frames, func() { second.sendFrame(getFirstClipPayload(media.MainVideo)) })
	}
	if !frame.IsKey || frame.Codec != media.H264 {
		t.Errorf("frame has IsKey %t and codec %d, expected an H.264 key frame", frame.IsKey, frame.Codec)
	}

	test.ingest.RequestKeyFrame(media.MainVideo)
	if err := second.sender.SetReadDeadline(time.Now().Add(testutil.Timeout)); err != nil {
		t.Fatal(err)
	}
	for hasPLI, hasREMB := false, false; !hasPLI || !hasREMB; {
		packets, _, err := second.sender.ReadRTCP()
		if err != nil {
			t.Fatalf("received PLI %t and REMB %t, expected both: %v", hasPLI, hasREMB, err)
		}
		for _, packet := range packets {
			_, isPLI := packet.(*rtcp.PictureLossIndication)
			_, isREMB := packet.(*rtcp.ReceiverEstimatedMaximumBitrate)
			hasPLI, hasREMB = hasPLI || isPLI, hasREMB || isREMB
		}
		test.ingest.RequestKeyFrame(media.MainVideo)
	}
}

func TestPublisherWithBFramesIsDisconnectedWithTheSetting(t *testing.T) {
	test := newFixture(t, gateway.Config{IsLocalOnly: true})
	publisher := test.newPublisher(webrtc.MimeTypeH264)
	test.connectClient(publisher.PeerConnection, "/whip")
	testutil.WaitUntil(t, "the refusal names B-frames and the publisher is disconnected", func() bool {
		publisher.sendFrame([]byte{0, 0, 0, 1, 0x01, 0x9e, 0x42, 0x78, 0x87})
		return strings.Contains(test.ingest.GetStatus().Refusal, "set B-frames to 0") && publisher.ConnectionState() != webrtc.PeerConnectionStateConnected
	})
	if count := len(test.frames); count > 0 {
		t.Errorf("%d frames were published, expected 0", count)
	}
}

func TestEndpointAnswersAsTheSpecificationsRequire(t *testing.T) {
	const sdpType, trickleType = "application/sdp", "application/trickle-ice-sdpfrag"
	test := newFixture(t, gateway.Config{IsLocalOnly: true})
	offer := createOffer(test.newPublisher(webrtc.MimeTypeH264).PeerConnection)
	audioOffer := createOffer(test.newPublisher(webrtc.MimeTypeOpus).PeerConnection)
	created := test.sendRequest(http.MethodPost, "/whip", validToken, sdpType+"; charset=utf-8", offer)
	for _, line := range []string{"a=recvonly", "a=rtcp-mux-only", "a=ice-lite", "127.0.0.1", "profile-level-id=42e01f"} {
		if created.Code != http.StatusCreated || created.Header().Get("Content-Type") != sdpType || !strings.Contains(created.Body.String(), line) {
			t.Fatalf("POST returned %d %v %s, expected 201 and an answer with %q", created.Code, created.Header(), created.Body, line)
		}
	}
	session := created.Header().Get("Location")
	_, videoSection, _ := strings.Cut(offer, "m=video")
	ownFragment := "m=video" + regexp.MustCompile(`(?m)^c=.*\n`).ReplaceAllString(videoSection, "")
	for _, testCase := range []struct {
		name, method, path, token, contentType, body string
		expectedStatus                               int
		expectedText                                 string
	}{
		{"wrong token", "POST", "/whip", "wrong", sdpType, offer, 401, "wrong token"},
		{"wrong content type", "POST", "/whip", validToken, "text/plain", offer, 415, "application/sdp"},
		{"malformed SDP", "POST", "/whip", validToken, sdpType, "hello", 400, "malformed"},
		{"empty SDP", "POST", "/whip", validToken, sdpType, "", 400, "no media section"},
		{"no fingerprint", "POST", "/whip", validToken, sdpType, strings.ReplaceAll(offer, "a=fingerprint", "a=other"), 400, "fingerprint"},
		{"oversized SDP", "POST", "/whip", validToken, sdpType, offer + strings.Repeat("a=x\r\n", 30_000), 413, "larger than"},
		{"unsupported video codec", "POST", "/whip", validToken, sdpType, strings.ReplaceAll(offer, "H264", "VP8"), 422, "set the video codec to H.264"},
		{"unsupported audio codec", "POST", "/whip", validToken, sdpType, strings.ReplaceAll(audioOffer, "opus", "MP4A-LATM"), 422, "set the audio codec to Opus"},
		{"interleaved packetization", "POST", "/whip", validToken, sdpType, regexp.MustCompile(`packetization-mode=\d`).ReplaceAllString(offer, "packetization-mode=2"), 422, "packetization-mode"},
		{"viewer without fragmentation", "POST", "/whep", validToken, sdpType, strings.NewReplacer("packetization-mode=1", "packetization-mode=0", "sendonly", "recvonly").Replace(offer), 422, "packetization-mode"},
		{"two video tracks", "POST", "/whip", validToken, sdpType, offer + "m=video" + videoSection, 422, "2 video sections"},
		{"sending to WHEP", "POST", "/whep", validToken, sdpType, offer, 422, "expected recvonly"},
		{"preflight", "OPTIONS", "/whip", "", "", "", 200, ""},
		{"discovery", "HEAD", "/whep", "", "", "", 200, ""},
		{"other method", "PUT", "/whip", validToken, sdpType, offer, 405, "POST"},
		{"session has no representation", "GET", session, validToken, "", "", 204, ""},
		{"trickled candidate", "PATCH", session, validToken, trickleType, ownFragment + "a=candidate:1 1 udp 1 127.0.0.1 9 typ host\r\n", 204, ""},
		{"ICE restart", "PATCH", session, validToken, trickleType, "a=ice-ufrag:new\r\na=ice-pwd:new\r\n", 422, "restarts"},
		{"malformed fragment", "PATCH", session, validToken, trickleType, "hello", 400, "hello"},
		{"deletion with another token", "DELETE", session, "wrong", "", "", 401, "token"},
		{"deletion", "DELETE", session, validToken, "", "", 200, ""},
		{"second deletion", "DELETE", session, validToken, "", "", 404, "ended"},
	} {
		response := test.sendRequest(testCase.method, testCase.path, testCase.token, testCase.contentType, testCase.body)
		if response.Code != testCase.expectedStatus || !strings.Contains(response.Body.String(), testCase.expectedText) || response.Header().Get("Access-Control-Allow-Origin") != "*" {
			t.Errorf("%s: response is %d %v %s, expected %d with CORS and %q", testCase.name, response.Code, response.Header(), response.Body, testCase.expectedStatus, testCase.expectedText)
		}
	}
}

func FuzzOffer(f *testing.F) {
	const session = "v=0\r\no=- 1 2 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\na=group:BUNDLE 0\r\na=fingerprint:sha-256 00\r\na=ice-ufrag:abcd\r\na=ice-pwd:abcdabcdabcdabcdabcdabcd\r\n"
	f.Add(session+"m=audio 9 UDP/TLS/RTP/SAVPF 111\r\na=mid:0\r\na=sendonly\r\na=rtpmap:111 opus/48000/2\r\na=fmtp:111 minptime=10\r\n", true)
	f.Add(session+"m=video 9 UDP/TLS/RTP/SAVPF 96\r\na=mid:0\r\na=recvonly\r\na=rtpmap:96 H264/90000\r\na=fmtp:96 packetization-mode=1\r\n", false)
	f.Fuzz(func(t *testing.T, offer string, isPublisher bool) {
		endpoint := map[bool]string{true: "/whip", false: "/whep"}[isPublisher]
		response := newFixture(t, gateway.Config{IsLocalOnly: true}).sendRequest(http.MethodPost, endpoint, validToken, "application/sdp", offer)
		if response.Code != http.StatusCreated && response.Code/100 != 4 {
			t.Fatalf("response is %d %s, expected 201 or a client error", response.Code, response.Body)
		}
	})
}

func FuzzTrickleFragment(f *testing.F) {
	f.Add("a=ice-ufrag:abcd\r\nm=audio 9 UDP/TLS/RTP/SAVPF 111\r\na=candidate:1 1 udp 1 127.0.0.1 9 typ host\r\n")
	test := newFixture(f, gateway.Config{IsLocalOnly: true})
	sessionURL := test.connectClient(test.newPublisher(webrtc.MimeTypeOpus).PeerConnection, "/whip")
	f.Fuzz(func(t *testing.T, fragment string) {
		response := test.sendRequest(http.MethodPatch, sessionURL, validToken, "application/trickle-ice-sdpfrag", fragment)
		if !slices.Contains([]int{http.StatusNoContent, http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity}, response.Code) {
			t.Fatalf("response is %d %s, expected 204 or a refusal of the body", response.Code, response.Body)
		}
	})
}
