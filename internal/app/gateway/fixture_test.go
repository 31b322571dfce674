package gateway_test

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/interceptor"
	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"

	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

const validToken = "valid"

// fixture is a gateway with a WHIP and a WHEP endpoint.
type fixture struct {
	t       testing.TB
	gateway *gateway.Gateway
	mux     *http.ServeMux
	ingest  *gateway.Ingest
	frames  chan media.Frame
	fanout  gateway.Fanout
	// startCount counts the subscriptions that have started.
	startCount atomic.Int64
	// pathDelay is the last time.Duration that a subscription was given.
	pathDelay atomic.Int64
	// cancellations and congestions receive the subscriptions' callbacks.
	cancellations chan struct{}
	congestions   chan bool
}

func newFixture(t testing.TB, config gateway.Config) *fixture {
	if config.Logger = slog.New(slog.DiscardHandler); config.ReadClock == nil {
		config.ReadClock = native.ReadClock
	}
	opened, err := gateway.Open(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(opened.Close)
	test := &fixture{
		t: t, gateway: opened, mux: http.NewServeMux(), frames: make(chan media.Frame, 10_000), cancellations: make(chan struct{}, 100), congestions: make(chan bool, 100),
	}
	authorize := func(request *http.Request) error {
		if httpapi.GetBearerToken(request) != validToken {
			return httpapi.NewProblem(http.StatusUnauthorized, "wrong token")
		}
		return nil
	}
	test.ingest = opened.NewIngest(gateway.IngestConfig{Authorize: authorize, PublishFrame: func(frame media.Frame) { test.frames <- frame }})
	test.ingest.Mount(test.mux, "/whip")
	var subscribe gateway.SubscribeFunc = func(viewer *gateway.Viewer) (gateway.Subscription, error) {
		subscription := test.fanout.AddViewer(viewer)
		return gateway.Subscription{
			Start: func() bool {
				defer test.startCount.Add(1)
				return subscription.Start()
			},
			Cancel: func() {
				subscription.Cancel()
				test.cancellations <- struct{}{}
			},
			SetPathDelay: func(delay time.Duration, _ bool) { test.pathDelay.Store(int64(delay)) },
			SetCongested: func(isCongested bool) { test.congestions <- isCongested },
		}, nil
	}
	opened.MountEgress(test.mux, "/whep", func(request *http.Request) (gateway.SubscribeFunc, error) { return subscribe, authorize(request) })
	return test
}

func (test *fixture) sendRequest(method, path, token, contentType, body string) *httptest.ResponseRecorder {
	request := httptest.NewRequest(method, path, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Content-Type", contentType)
	recorder := httptest.NewRecorder()
	test.mux.ServeHTTP(recorder, request)
	return recorder
}

func getResult[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// newClient returns a peer connection on loopback that sends no feedback by itself.
func (test *fixture) newClient(networkType webrtc.NetworkType, edits ...func(*webrtc.SettingEngine)) *webrtc.PeerConnection {
	var settings webrtc.SettingEngine
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetIPFilter(net.IP.IsLoopback)
	settings.SetRemoteIPFilter(net.IP.IsLoopback)
	settings.SetNetworkTypes([]webrtc.NetworkType{networkType})
	settings.DisableSRTPReplayProtection(true)
	for _, edit := range edits {
		edit(&settings)
	}
	client := getResult(webrtc.NewAPI(webrtc.WithSettingEngine(settings), webrtc.WithInterceptorRegistry(&interceptor.Registry{})).NewPeerConnection(webrtc.Configuration{}))
	test.t.Cleanup(func() { _ = client.Close() })
	return client
}

func createOffer(client *webrtc.PeerConnection) string {
	offer := getResult(client.CreateOffer(nil))
	if err := client.SetLocalDescription(offer); err != nil {
		panic(err)
	}
	return offer.SDP
}

// connectClient negotiates with the endpoint at path, and returns the session's URL.
func (test *fixture) connectClient(client *webrtc.PeerConnection, path string) string {
	test.t.Helper()
	response := test.sendRequest(http.MethodPost, path, validToken, "application/sdp", createOffer(client))
	if response.Code != http.StatusCreated {
		test.t.Fatalf("POST %s returned %d %s, expected 201", path, response.Code, response.Body)
	}
	if err := client.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: string(getResult(io.ReadAll(response.Body)))}); err != nil {
		test.t.Fatal(err)
	}
	testutil.WaitUntil(test.t, "the client is connected", func() bool { return client.ConnectionState() == webrtc.PeerConnectionStateConnected })
	return response.Header().Get("Location")
}

// viewerClient is a standard WHEP player: one audio and one video track.
type viewerClient struct {
	*webrtc.PeerConnection
	sessionURL   string
	audio, video chan *rtp.Packet
}

func (test *fixture) newViewer(networkType webrtc.NetworkType) *viewerClient {
	viewer := &viewerClient{PeerConnection: test.newClient(networkType), audio: make(chan *rtp.Packet, 1000), video: make(chan *rtp.Packet, 1000)}
	for _, kind := range []webrtc.RTPCodecType{webrtc.RTPCodecTypeAudio, webrtc.RTPCodecTypeVideo} {
		getResult(viewer.AddTransceiverFromKind(kind, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionRecvonly}))
	}
	viewer.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) {
		packets := viewer.audio
		if track.Kind() == webrtc.RTPCodecTypeVideo {
			packets = viewer.video
		}
		for packet, _, err := track.ReadRTP(); err == nil; packet, _, err = track.ReadRTP() {
			select {
			case packets <- packet:
			default:
			}
		}
	})
	return viewer
}

func (test *fixture) connectViewer(networkType webrtc.NetworkType) *viewerClient {
	test.t.Helper()
	viewer := test.newViewer(networkType)
	previousCount := test.startCount.Load()
	viewer.sessionURL = test.connectClient(viewer.PeerConnection, "/whep")
	testutil.WaitUntil(test.t, "the subscription has started", func() bool { return test.startCount.Load() > previousCount })
	return viewer
}

// playKeyFrame plays a frame that needs no predecessor.
func (test *fixture) playKeyFrame(kind media.Kind, payload []byte) {
	frame := media.PlayedFrame{
		Stream: media.StreamID{Epoch: 1, Speaker: 7, Kind: kind}, Header: media.Header{Codec: media.Opus, IsKey: true},
		CaptureTime: native.ReadClock(), Payloads: [][]byte{payload},
	}
	if kind != media.Audio {
		frame.Channels, frame.Header.Codec = media.MainChannel, media.H264
	}
	test.fanout.PlayFrame(frame.CaptureTime, &frame)
}

// repeatUntilReceived calls action until values has a value, and returns that value.
func repeatUntilReceived[T any](t *testing.T, description string, values <-chan T, action func()) T {
	t.Helper()
	testutil.WaitUntil(t, description, func() bool {
		if len(values) > 0 {
			return true
		}
		action()
		time.Sleep(5 * time.Millisecond)
		return false
	})
	return <-values
}
