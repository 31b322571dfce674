package gateway_test

import (
	"bytes"
	"math"
	"net/http"
	"regexp"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"

	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

// countAudioBeforeFreshPacket returns how many packets with payload the viewer receives before one that is played now.
func (test *fixture) countAudioBeforeFreshPacket(t *testing.T, viewer *viewerClient, payload []byte) (count int) {
	fresh := []byte{0xf8, 'f'}
	for received := []byte(nil); !bytes.Equal(received, fresh); {
		received = repeatUntilReceived(t, "audio resumes", viewer.audio, func() { test.playKeyFrame(media.Audio, fresh) }).Payload
		if bytes.Equal(received, payload) {
			count++
		}
	}
	return count
}

func TestSlowTCPViewerIsCongestedAndGetsNoLateAudio(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports the unsent bytes of a connection")
	}
	test := newFixture(t, serverConfig)
	viewer := test.newViewer(webrtc.NetworkTypeTCP4)
	answer := test.sendRequest(http.MethodPost, "/whep", validToken, "application/sdp", createOffer(viewer.PeerConnection)).Body.String()
	port := regexp.MustCompile(`tcp \d+ 127.0.0.1 (\d+)`).FindStringSubmatch(answer)[1]
	proxyPort, readGate := startBlockableProxy(t, port)
	answer = strings.ReplaceAll(answer, " "+port+" typ", " "+proxyPort+" typ")
	testutil.CheckNoError(t, viewer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: answer}))
	repeatUntilReceived(t, "audio arrives before the viewer blocks", viewer.audio, func() { test.playKeyFrame(media.Audio, opusPacket) })

	readGate.Lock()
	repeatUntilReceived(t, "congestion is reported", test.congestions, func() { test.playKeyFrame(media.MainVideo, newKeyFrame(5000)) })
	const staleCount = 50
	stale := []byte{0xf8, 's'}
	for range staleCount {
		test.playKeyFrame(media.Audio, stale)
		time.Sleep(20 * time.Millisecond)
	}
	readGate.Unlock()
	// TCP cannot take back the packets that it accepted before the first one expired.
	if count := test.countAudioBeforeFreshPacket(t, viewer, stale); count > staleCount/2 {
		t.Errorf("%d of %d audio packets of the blocked second arrived after it, expected at most half", count, staleCount)
	}
}

func TestAudioIsSkippedAfterAPauseThatFollowsItsQueue(t *testing.T) {
	for name, config := range map[string]gateway.Config{"server": serverConfig, "agent": {IsLocalOnly: true}} {
		var isPauseDue atomic.Bool
		config.ReadClock = func() clock.Instant {
			now := native.ReadClock()
			if isPauseDue.Swap(false) {
				time.Sleep(300 * time.Millisecond)
			}
			return now
		}
		test := newFixture(t, config)
		viewer := test.connectViewer(webrtc.NetworkTypeUDP4)
		repeatUntilReceived(t, "audio arrives", viewer.audio, func() { test.playKeyFrame(media.Audio, opusPacket) })
		stale := []byte{0xf8, 's'}
		isPauseDue.Store(true)
		test.playKeyFrame(media.Audio, stale)
		if count := test.countAudioBeforeFreshPacket(t, viewer, stale); count > 0 {
			t.Errorf("%s: the packet from before the pause arrived, expected it to be skipped", name)
		}
	}
}

func TestVideoFrameIsNotCompletedAfterAPauseInsideIt(t *testing.T) {
	// The frame has 77 packets, each of which reads the clock.
	const frameBytes, readCountBeforePause = 90_000, 40
	var isArmed atomic.Bool
	var readCount atomic.Int64
	config := serverConfig
	config.ReadClock = func() clock.Instant {
		if isArmed.Load() && readCount.Add(1) == readCountBeforePause {
			time.Sleep(1100 * time.Millisecond)
		}
		return native.ReadClock()
	}
	test := newFixture(t, config)
	viewer := test.connectViewer(webrtc.NetworkTypeUDP4)
	isArmed.Store(true)
	test.playKeyFrame(media.MainVideo, newKeyFrame(frameBytes))
	for {
		packet := repeatUntilReceived(t, "video arrives", viewer.video, func() { test.playKeyFrame(media.MainVideo, newKeyFrame(10)) })
		if bytes.Equal(packet.Payload, newKeyFrame(10)[4:]) {
			return
		}
		if packet.Marker {
			t.Fatal("the last packet of the frame from before the pause arrived, expected it to be skipped")
		}
	}
}

func TestKeyFramesArePacedSlowerAfterOneWasLost(t *testing.T) {
	// At 6 Mbit/s, a frame of this size fits the 100 ms queue of a downlink of 4 Mbit/s.
	const frameBytes, minDuration = 90_000, 100 * time.Millisecond
	test := newFixture(t, serverConfig)
	viewer := test.connectViewer(webrtc.NetworkTypeUDP4)
	transferFrame := func() (last *rtp.Packet, duration time.Duration) {
		startTime := time.Now()
		test.playKeyFrame(media.MainVideo, newKeyFrame(frameBytes))
		test.playKeyFrame(media.MainVideo, newKeyFrame(10))
		for last == nil || !bytes.Equal(last.Payload, newKeyFrame(10)[4:]) {
			select {
			case last = <-viewer.video:
			case <-time.After(time.Second):
				test.playKeyFrame(media.MainVideo, newKeyFrame(10)) // The client's socket has dropped the previous one.
			}
		}
		return last, time.Since(startTime)
	}
	testutil.WaitUntil(t, "three frames in a row take the least duration", func() bool {
		shortest := time.Duration(math.MaxInt64)
		for range 3 {
			last, duration := transferFrame()
			shortest = min(shortest, duration)
			loss := &rtcp.TransportLayerNack{MediaSSRC: last.SSRC, Nacks: []rtcp.NackPair{{PacketID: last.SequenceNumber - 20, LostPackets: 0xffff}}}
			testutil.CheckNoError(t, viewer.WriteRTCP([]rtcp.Packet{loss}))
		}
		return shortest >= minDuration
	})
}

func TestPathDelayIsReportedBeforeTheFirstFrame(t *testing.T) {
	test := newFixture(t, serverConfig)
	startTime := time.Now()
	test.connectViewer(webrtc.NetworkTypeUDP4)
	if delay, limit := time.Duration(test.pathDelay.Load()), time.Since(startTime)/2; delay <= 0 || delay > limit {
		t.Errorf("path delay is %v, expected above 0 and at most %v", delay, limit)
	}
}

func TestPathDelayIsMeasuredAgainAfterConnecting(t *testing.T) {
	t.Parallel()
	test := newFixture(t, serverConfig)
	test.connectViewer(webrtc.NetworkTypeUDP4)
	// Round trips have a resolution of nanoseconds, so a new measurement differs from the first.
	firstDelay := test.pathDelay.Load()
	testutil.WaitUntil(t, "the path delay changes", func() bool { return test.pathDelay.Load() != firstDelay })
}
