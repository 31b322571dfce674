package browsertest

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pion/webrtc/v4"

	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/testutil"
)

// addReflector returns an address at which this namespace reaches serverAddress with oneWayDelay.
func (network *internet) addReflector(oneWayDelay time.Duration) netip.Addr {
	const sourceOffset, destinationOffset = 12, 16
	port := &internetPort{delay: oneWayDelay - 2*serverAccessDelay, downlink: make(chan delayedPacket, delayLineLength)}
	network.portCount++
	network.ports[network.portCount].Store(port)
	go network.runDelayLine(port.downlink, func(packet delayedPacket) {
		// Swapping the addresses changes no checksum.
		copy(packet.data[sourceOffset:], slices.Concat(packet.data[destinationOffset:ipv4HeaderBytes], packet.data[sourceOffset:destinationOffset]))
		network.routePacket(packet)
	})
	address := serverAddress.As4()
	address[3] = byte(network.portCount)
	return netip.AddrFrom4(address)
}

// connectTCPViewer connects a WHEP client to a new gateway at publicAddress, and returns the arrival times of its complete video frames.
func connectTCPViewer(t *testing.T, publicAddress netip.Addr, fanout *gateway.Fanout) <-chan time.Time {
	t.Helper()
	server, err := gateway.Open(gateway.Config{
		ListenAddress: netip.AddrPortFrom(serverAddress, 0), PublicAddress: publicAddress, Logger: quietLogger, ReadClock: native.ReadClock,
	})
	testutil.CheckNoError(t, err)
	t.Cleanup(server.Close)
	mux := http.NewServeMux()
	server.MountEgress(mux, "/whep", func(*http.Request) (gateway.SubscribeFunc, error) {
		return func(viewer *gateway.Viewer) (gateway.Subscription, error) { return fanout.AddViewer(viewer), nil }, nil
	})
	var settings webrtc.SettingEngine
	settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeTCP4})
	client, err := webrtc.NewAPI(webrtc.WithSettingEngine(settings)).NewPeerConnection(webrtc.Configuration{})
	testutil.CheckNoError(t, err)
	t.Cleanup(func() { _ = client.Close() }) // The gateway may have closed the connection.
	for _, kind := range []webrtc.RTPCodecType{webrtc.RTPCodecTypeAudio, webrtc.RTPCodecTypeVideo} {
		_, err := client.AddTransceiverFromKind(kind, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionRecvonly})
		testutil.CheckNoError(t, err)
	}
	arrivalTimes := make(chan time.Time, 10_000)
	client.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) {
		for packet, _, err := track.ReadRTP(); err == nil; packet, _, err = track.ReadRTP() {
			if packet.Marker && track.Kind() == webrtc.RTPCodecTypeVideo {
				arrivalTimes <- time.Now()
			}
		}
	})
	offer, err := client.CreateOffer(nil)
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, client.SetLocalDescription(offer))
	request, response := httptest.NewRequest(http.MethodPost, "/whep", strings.NewReader(offer.SDP)), httptest.NewRecorder()
	request.Header.Set("Content-Type", "application/sdp")
	mux.ServeHTTP(response, request)
	testutil.CheckNoError(t, client.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: response.Body.String()}))
	testutil.WaitUntil(t, "the client is connected", func() bool { return client.ConnectionState() == webrtc.PeerConnectionStateConnected })
	return arrivalTimes
}

func TestDistantTCPViewerDoesNotFreezeAtKeyFrames(t *testing.T) {
	bug := knownbug.ExpectIntermittentFailure(t, "n-clients3", "after the previous one")
	if !testutil.EnterNetworkNamespace(t) {
		return
	}
	const oneWayDelay, frameInterval = 75 * time.Millisecond, time.Second / 30
	const keyFrameBytes, deltaFrameBytes, groupFrameCount = 240_000, 200, 60
	// The first two groups cover TCP's slow start. freezeDuration is the threshold of WebRTC's freezeCount.
	const warmUpFrameCount, frameCount, freezeDuration = 2 * groupFrameCount, 4*groupFrameCount + 1, frameInterval + 150*time.Millisecond
	var fanout gateway.Fanout
	arrivalTimes := connectTCPViewer(t, startInternet(t, 0).addReflector(oneWayDelay), &fanout)
	ticker := time.NewTicker(frameInterval)
	defer ticker.Stop()
	for index := 0; len(arrivalTimes) < frameCount; index++ {
		if index == 2*frameCount {
			t.Fatalf("%d of %d frames arrived, expected at least %d", len(arrivalTimes), index, frameCount)
		}
		<-ticker.C
		isKey, unit := index%groupFrameCount == 0, bytes.Repeat([]byte{0x41}, deltaFrameBytes)
		if isKey {
			unit = bytes.Repeat([]byte{0x65}, keyFrameBytes)
		}
		now := native.ReadClock()
		fanout.PlayFrame(now, &media.PlayedFrame{
			Stream: media.StreamID{Epoch: 1, Speaker: 1, Kind: media.MainVideo}, Header: media.Header{Codec: media.H264, IsKey: isKey, Count: 1},
			FirstCounter: uint32(index), Channels: media.MainChannel, CaptureTime: now, Payloads: [][]byte{append([]byte{0, 0, 0, 1}, unit...)},
		})
	}
	var previousTime time.Time
	for index := range frameCount {
		arrivalTime := <-arrivalTimes
		if interval := arrivalTime.Sub(previousTime); index >= warmUpFrameCount && interval >= freezeDuration {
			bug.Errorf("frame %d arrived %v after the previous one, expected less than %v", index, interval, freezeDuration)
		}
		previousTime = arrivalTime
	}
}
