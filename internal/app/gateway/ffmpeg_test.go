package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtp"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/testutil"
)

const (
	pictureInput = "-f lavfi -i testsrc2=s=320x180:r=25:d=30"
	toneInput    = "-f lavfi -i sine=frequency=1000:sample_rate=48000:duration=30"
)

// startFFmpeg publishes inputs to handler as a declared file, until the test ends. exited is done once ffmpeg has exited.
func startFFmpeg(t *testing.T, handler http.Handler, inputs string) (exited context.Context) {
	t.Helper()
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	arguments := fmt.Sprintf("-loglevel warning %s -c:v libx264 -profile:v baseline -pix_fmt yuv420p -preset veryfast -tune zerolatency -g 50 "+
		"-c:a libopus -ac 2 -b:a 48k -f whip -handshake_timeout 60000 -authorization %s %s/whip?source=file", inputs, validToken, server.URL)
	command := exec.CommandContext(t.Context(), testutil.FindWHIPEncoder(t), strings.Fields(arguments)...)
	var output bytes.Buffer
	command.Stderr = &output
	testutil.CheckNoError(t, command.Start())
	exited, noteExit := context.WithCancelCause(context.Background())
	go func() { noteExit(command.Wait()) }()
	t.Cleanup(func() {
		if <-exited.Done(); t.Failed() {
			t.Logf("ffmpeg ended with %v: %s", context.Cause(exited), &output)
		}
	})
	return exited
}

// receiveFrames returns the published original frames by kind, once audioCount of them are audio.
func (test *fixture) receiveFrames(audioCount int) (frames [media.KindCount][]media.Frame) {
	for len(frames[media.Audio]) < audioCount {
		if frame := testutil.Receive(test.t, "a frame", test.frames); frame.Repeat == media.Original {
			frames[frame.Kind] = append(frames[frame.Kind], frame)
		}
	}
	return frames
}

// packetFilter reports whether a relay forwards packet. It may block the relay.
type packetFilter func(packet []byte, isFromGateway bool) bool

// relayPackets relays between one client and gatewayAddress.
func relayPackets(socket *net.UDPConn, gatewayAddress netip.AddrPort, filter packetFilter) {
	var clientAddress netip.AddrPort
	for buffer := make([]byte, 2048); ; {
		length, source, err := socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		destination := clientAddress
		if source != gatewayAddress {
			clientAddress, destination = source, gatewayAddress
		}
		if filter(buffer[:length], source == gatewayAddress) {
			_, _ = socket.WriteToUDPAddrPort(buffer[:length], destination)
		}
	}
}

// startFFmpegBehindRelay is startFFmpeg for a gateway whose media port is behind a relay with filter.
func startFFmpegBehindRelay(t *testing.T, inputs string, filter packetFilter) *fixture {
	test := newFixture(t, serverConfig)
	socket := getResult(net.ListenUDP("udp4", &net.UDPAddr{IP: loopback.AsSlice()}))
	t.Cleanup(func() { _ = socket.Close() })
	candidatePattern := regexp.MustCompile(`(udp \d+ 127\.0\.0\.1) (\d+)`)
	startFFmpeg(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		response := httptest.NewRecorder()
		test.mux.ServeHTTP(response, request)
		if match := candidatePattern.FindStringSubmatch(response.Body.String()); match != nil {
			go relayPackets(socket, netip.MustParseAddrPort("127.0.0.1:"+match[2]), filter)
		}
		answer := candidatePattern.ReplaceAll(response.Body.Bytes(), fmt.Append(nil, "$1 ", netip.MustParseAddrPort(socket.LocalAddr().String()).Port()))
		maps.Copy(writer.Header(), response.Header())
		writer.Header().Set("Content-Length", fmt.Sprint(len(answer)))
		writer.WriteHeader(response.Code)
		_, _ = writer.Write(answer)
	}), inputs)
	return test
}

func TestFFmpegRetransmitsALastPictureThatWasLostWhole(t *testing.T) {
	t.Parallel()
	const pictureCount, videoPayloadType = 25, 106
	timestamps := map[uint32]bool{}
	test := startFFmpegBehindRelay(t, "-re -f lavfi -i testsrc2=s=320x180:r=25:d=1 -re "+toneInput+" -max_interleave_delta 50000", func(packet []byte, isFromGateway bool) bool {
		var header rtp.Header
		if _, err := header.Unmarshal(packet); err != nil || isFromGateway || header.Version != 2 || header.PayloadType != videoPayloadType {
			return true
		}
		timestamps[header.Timestamp] = true
		return len(timestamps) < pictureCount
	})
	if count := len(test.receiveFrames(150)[media.MainVideo]); count != pictureCount {
		t.Errorf("%d pictures are published with 3s of audio, expected %d", count, pictureCount)
	}
}

// The relay stalls for 1.5 s before the gateway's last DTLS flight.
func TestFFmpegSendsInRealTimeAfterARetransmittedFlight(t *testing.T) {
	t.Parallel()
	const handshakeRecord, messageTypeOffset, clientHello = 22, 13, 1
	hasStalled := false
	test := startFFmpegBehindRelay(t, "-re "+pictureInput+" -re "+toneInput, func(packet []byte, isFromGateway bool) bool {
		if isFromGateway && !hasStalled && packet[0] == handshakeRecord && packet[messageTypeOffset] != clientHello {
			hasStalled = true
			time.Sleep(1500 * time.Millisecond)
		}
		return true
	})
	test.receiveFrames(1)
	startTime, getStallDuration := time.Now(), testutil.MeasureStalls(t)
	test.receiveFrames(150)
	if elapsed := time.Since(startTime) - getStallDuration(); elapsed > 6*time.Second {
		t.Errorf("3s of audio arrived in %v, expected at most 6s", elapsed)
	}
}

// Closing the shared port saves the 30 s in which the ICE consent expires. Only an ffmpeg that is not blocked notices either.
func TestReplacedFFmpegExits(t *testing.T) {
	t.Parallel()
	test := newFixture(t, serverConfig)
	exited := startFFmpeg(t, test.mux, "-re -f lavfi -i sine=sample_rate=48000")
	test.receiveFrames(1)
	firstID := test.ingest.GetStatus().SessionID
	startFFmpeg(t, test.mux, "-re "+toneInput)
	for test.ingest.GetStatus().SessionID == firstID {
		test.receiveFrames(1)
	}
	test.receiveFrames(100)
	test.gateway.Close()
	testutil.WaitUntil(t, "the first ffmpeg has exited", func() bool { return exited.Err() != nil })
}

func TestFFmpegStartsAFileWithASmallTrackOffsetInLipSync(t *testing.T) {
	t.Parallel()
	checkFFmpegLipSync(t, 1, nil)
}

func TestFFmpegKeepsLipSyncOfAFileWithASmallTrackOffset(t *testing.T) {
	t.Parallel()
	checkFFmpegLipSync(t, 40, knownbug.ExpectIntermittentFailure(t, "n-dating9", "from its audio")) // It fails only on an overloaded computer.
}

// checkFFmpegLipSync compares the first pictureCount pictures of three files with their audio. bug may be nil.
func checkFFmpegLipSync(t *testing.T, pictureCount int, bug *knownbug.Mark) {
	for videoOffset, inputs := range map[time.Duration]string{
		0:                       pictureInput + " " + toneInput,
		280 * time.Millisecond:  "-itsoffset 0.28 " + pictureInput + " " + toneInput,
		-280 * time.Millisecond: pictureInput + " -itsoffset 0.28 " + toneInput,
	} {
		t.Run(videoOffset.String(), func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(t.TempDir(), "offset.mkv")
			arguments := strings.Fields(inputs + " -t 4 -fps_mode passthrough -c:v libx264 -preset ultrafast -c:a pcm_s16le " + path)
			testutil.CheckNoError(t, exec.CommandContext(t.Context(), testutil.FindWHIPEncoder(t), arguments...).Run())
			test := newFixture(t, serverConfig)
			startFFmpeg(t, test.mux, "-re -i "+path+" -fps_mode passthrough")
			frames, reporter := test.receiveFrames(125), testing.TB(t)
			if bug != nil {
				reporter = bug.BindSubtest(t)
			}
			for index, picture := range frames[media.MainVideo][:pictureCount] {
				audioTime := time.Duration(index)*40*time.Millisecond + videoOffset
				expectedTime := frames[media.Audio][max(audioTime, 0)/(20*time.Millisecond)].CaptureTime.Add(min(audioTime, 0))
				if offset := picture.CaptureTime.Sub(expectedTime); offset.Abs() > 50*time.Millisecond {
					reporter.Fatalf("video frame %d is %v from its audio, expected at most 50ms", index, offset)
				}
			}
		})
	}
}
