package studio

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math"
	"net/netip"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"

	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

const (
	testTimeout = 30 * time.Second
	// sourceOptions make 25 pictures a second with a key frame each second, and a tone.
	sourceOptions = "-f lavfi -i testsrc2=s=160x90:r=25 -f lavfi -i sine=r=48000 -c:v libx264 -preset veryfast -tune zerolatency -g 25 -c:a aac "
)

// testServer records the frames and the log of a Server. It implements io.Writer for the log.
type testServer struct {
	*Server
	t      *testing.T
	mutex  sync.Mutex
	frames [media.KindCount][]media.Frame
	log    bytes.Buffer
}

func (test *testServer) Write(line []byte) (int, error) {
	test.mutex.Lock()
	defer test.mutex.Unlock()
	return test.log.Write(line)
}

func startTestServer(t *testing.T, ffmpegPath string) *testServer {
	test, loopback := &testServer{t: t}, netip.MustParseAddrPort("127.0.0.1:0")
	logger := slog.New(slog.NewTextHandler(test, nil))
	webRTC, err := gateway.Open(gateway.Config{ListenAddress: loopback, ReadClock: native.ReadClock, Logger: logger})
	testutil.CheckNoError(t, err)
	t.Cleanup(func() { webRTC.Close() })
	ingest := webRTC.NewIngest(gateway.IngestConfig{PublishFrame: func(frame media.Frame) {
		test.mutex.Lock()
		defer test.mutex.Unlock()
		if frame.Repeat == media.Original {
			test.frames[frame.Kind] = append(test.frames[frame.Kind], frame)
		}
	}})
	test.Server, err = startListeners(t.Context(), Config{
		Addresses: Addresses{RTMP: loopback, SRT: loopback}, StreamKey: DeriveStreamKey(""), MainBitsPerSecond: rtpinput.MainBitsPerSecond, Ingest: ingest, Logger: logger,
	}, ffmpegPath)
	testutil.CheckNoError(t, err)
	t.Cleanup(test.Stop)
	return test
}

// runWithEachTranscoder runs check with each ffmpeg on PATH, such as the newest and the distribution's.
func runWithEachTranscoder(t *testing.T, check func(t *testing.T, test *testServer)) {
	t.Parallel()
	for _, path := range testutil.ListFFmpegPrograms(t) {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			check(t, startTestServer(t, path))
		})
	}
}

// waitUntil calls isDone with the mutex held.
func (test *testServer) waitUntil(description string, isDone func() bool) {
	test.t.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(10 * time.Millisecond) {
		test.mutex.Lock()
		hasSucceeded, log, audioCount, videoCount := isDone(), test.log.String(), len(test.frames[media.Audio]), len(test.frames[media.MainVideo])
		test.mutex.Unlock()
		if hasSucceeded {
			return
		}
		if time.Now().After(deadline) {
			test.t.Fatalf("after %v there are %d audio and %d video frames, expected %s; the log is:\n%s", testTimeout, audioCount, videoCount, description, log)
		}
	}
}

// waitForFrames returns the frames of kind once there are at least count.
func (test *testServer) waitForFrames(kind media.Kind, count int) (frames []media.Frame) {
	test.t.Helper()
	test.waitUntil(fmt.Sprintf("%d of %v", count, kind), func() bool {
		frames = slices.Clone(test.frames[kind])
		return len(frames) >= count
	})
	return frames
}

func (test *testServer) waitForLog(text string) {
	test.t.Helper()
	test.waitUntil(fmt.Sprintf("%q in the log", text), func() bool { return strings.Contains(test.log.String(), text) })
}

func runFFmpeg(t *testing.T, input []byte, arguments string) []byte {
	t.Helper()
	command := exec.CommandContext(t.Context(), testutil.FindProgram(t, "ffmpeg"), strings.Fields("-loglevel error "+arguments)...)
	command.Stdin, command.Stderr = bytes.NewReader(input), t.Output()
	output, err := command.Output()
	testutil.CheckNoError(t, err)
	return output
}

// encodePackets returns the packets of what ffmpeg writes with options in inputFormat.
func encodePackets(t *testing.T, options, inputFormat string) (packets []inputPacket) {
	t.Helper()
	const fileHeaderBytes, tagHeaderBytes, tagSizeBytes = 13, 11, 4
	data := runFFmpeg(t, nil, options+" -f "+inputFormat+" pipe:1")
	if inputFormat == "mpegts" {
		testutil.CheckNoError(t, readMPEGTSPackets(t.Context(), bytes.NewReader(data), func(packet inputPacket) error {
			packets = append(packets, packet)
			return nil
		}))
		return packets
	}
	var chunks []byte
	for data = data[fileHeaderBytes:]; len(data) > 0; {
		getField := func(offset int) int { return int(data[offset])<<16 | int(data[offset+1])<<8 | int(data[offset+2]) }
		chunks = append(chunks, encodeMessage(rtmpMessage{data[0], uint32(getField(4)), data[tagHeaderBytes:][:getField(1)]}, 4, defaultChunkBytes)...)
		data = data[tagHeaderBytes+getField(1)+tagSizeBytes:]
	}
	packets, err := readAllPackets(chunks)
	testutil.CheckNoError(t, err)
	return packets
}

// testConnection is an encoder's connection whose packets the test supplies.
type testConnection struct {
	packets chan inputPacket
	// ended is closed once the server has finished the stream.
	ended chan struct{}
}

// Close implements io.Closer.
func (*testConnection) Close() error { return nil }

func (test *testServer) openConnection() *testConnection {
	connection := &testConnection{packets: make(chan inputPacket), ended: make(chan struct{})}
	go func() {
		defer close(connection.ended)
		test.publishStream(test.t.Context(), "test", nil, connection, func(ctx context.Context, handlePacket func(inputPacket, time.Duration) error) error {
			for {
				select {
				case <-ctx.Done():
					return nil
				case <-test.t.Context().Done():
					return nil
				case packet, isOpen := <-connection.packets:
					if !isOpen {
						return nil
					}
					if err := handlePacket(packet, 0); err != nil {
						return err
					}
				}
			}
		})
	}()
	test.t.Cleanup(func() { <-connection.ended })
	return connection
}

func (connection *testConnection) sendPackets(packets []inputPacket) {
	for _, packet := range packets {
		select {
		case connection.packets <- packet:
		case <-connection.ended:
		}
	}
}

func (connection *testConnection) finishStream() {
	close(connection.packets)
	<-connection.ended
}

func selectTrack(packets []inputPacket, kind trackKind) []inputPacket {
	return slices.DeleteFunc(slices.Clone(packets), func(packet inputPacket) bool { return packet.kind != kind })
}

func TestEitherTrackIsPublishedWithoutTheOtherAndDatedBeforeItsConversion(t *testing.T) {
	for _, inputFormat := range []string{"flv", "mpegts"} {
		for firstKind := range trackCount {
			t.Run(fmt.Sprint(inputFormat, firstKind), func(t *testing.T) {
				runWithEachTranscoder(t, func(t *testing.T, test *testServer) {
					packets, connection := encodePackets(t, sourceOptions+"-t 1.5", inputFormat), test.openConnection()
					kinds, expectedCounts := [trackCount]media.Kind{media.Audio, media.MainVideo}, [trackCount]int{75, 37}
					connection.sendPackets(selectTrack(packets, firstKind))
					arrivalTime := native.ReadClock()
					test.waitForFrames(kinds[firstKind], expectedCounts[firstKind]/2)
					connection.sendPackets(selectTrack(packets, trackCount-1-firstKind))
					connection.finishStream()
					test.waitForFrames(kinds[trackCount-1-firstKind], expectedCounts[trackCount-1-firstKind])
					// The last packet can be dated after sendPackets returns, and the one before it cannot.
					first := test.waitForFrames(kinds[firstKind], expectedCounts[firstKind])[0]
					if age := arrivalTime.Sub(first.GetSourceTime()); age < time.Second {
						t.Errorf("the first frame of 1.5s that arrived at once is dated %v before the arrival, expected at least 1s", age)
					}
				})
			})
		}
	}
}

// ffmpeg 5.1 gives the first Opus packet a timestamp before the input's first, and MPEG-TS wraps after 26.5 hours.
func TestTranscoderKeepsTheMediaTimesAcrossAWrap(t *testing.T) {
	for _, inputFormat := range []string{"flv", "mpegts"} {
		t.Run(inputFormat, func(t *testing.T) {
			runWithEachTranscoder(t, func(t *testing.T, test *testServer) {
				packets := encodePackets(t, sourceOptions+"-t 2", inputFormat)
				for _, startTime := range []time.Duration{firstMediaTime, convertToDuration(1<<timestampBitCount).Round(time.Second) - time.Second} {
					for kind := range trackCount {
						checkMediaTimes(t, test, selectTrack(packets, kind), startTime)
					}
				}
			})
		})
	}
}

func checkMediaTimes(t *testing.T, test *testServer, packets []inputPacket, startTime time.Duration) {
	t.Helper()
	var mediaTimes []time.Duration
	process, err := test.startTranscoder(t.Context(), packets[0], func() time.Duration { return startTime }, func(frame outputFrame) {
		if frame.pid != thumbnailPID {
			mediaTimes = append(mediaTimes, frame.mediaTime)
		}
	})
	testutil.CheckNoError(t, err)
	firstTime := packets[slices.IndexFunc(packets, func(packet inputPacket) bool { return !packet.isConfig })].decodingTime
	for _, packet := range packets {
		packet.decodingTime += startTime - firstTime
		testutil.CheckNoError(t, process.writePacket(packet))
	}
	testutil.CheckNoError(t, process.finishInput())
	interval := frameIntervals[packets[0].kind]
	if expected := int(2 * time.Second / interval); len(mediaTimes) < expected {
		t.Fatalf("track %d from %v has %d frames, expected at least %d", packets[0].kind, startTime, len(mediaTimes), expected)
	}
	for index, actual := range mediaTimes {
		if expected := startTime + time.Duration(index)*interval; (actual - expected).Abs() > 10*time.Millisecond {
			t.Fatalf("frame %d of track %d is at %v, expected %v", index, packets[0].kind, actual, expected)
		}
	}
}

func TestOlderConnectionDoesNotReplaceANewerOne(t *testing.T) {
	runWithEachTranscoder(t, func(t *testing.T, test *testServer) {
		packets := selectTrack(encodePackets(t, sourceOptions+"-t 2", "flv"), audioTrack)
		older := test.openConnection()
		older.sendPackets(packets[:1])
		newer := test.openConnection()
		newer.sendPackets(packets[:len(packets)/2])
		test.waitForFrames(media.Audio, 1)
		expectedID := test.Ingest.GetStatus().SessionID
		older.sendPackets(packets[1:])
		older.finishStream()
		if status := test.Ingest.GetStatus(); status.SessionID != expectedID || !status.IsConnected {
			t.Errorf("the status is %+v, expected the connected session %s", status, expectedID)
		}
	})
}

// decodeLastPicture returns the luma of the last published picture, and its width.
func (test *testServer) decodeLastPicture(frameCount int) (luma []byte, width int) {
	var stream []byte
	for _, frame := range test.waitForFrames(media.MainVideo, frameCount) {
		if frame.IsKey {
			stream = nil
		}
		stream = append(stream, frame.Payload...)
	}
	format := findPictureFormat(bytes.Split(stream, []byte{0, 0, 1}))
	pictures := runFFmpeg(test.t, stream, "-f h264 -i pipe:0 -pix_fmt gray -f rawvideo pipe:1")
	return pictures[len(pictures)-format.width*format.height:], format.width
}

func TestPictureKeepsItsShape(t *testing.T) {
	const square = "-f lavfi -i color=black:r=25:d=0.4:s=%s,drawbox=x=20:y=20:w=48:h=48:c=white:t=fill%s -c:v libx264 -tune zerolatency"
	for name, segments := range map[string][]string{
		"anamorphic": {fmt.Sprintf(square, "256x144", ",scale=180:144")}, "turned": {fmt.Sprintf(square, "160x90", ""), fmt.Sprintf(square, "90x160", "")},
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachTranscoder(t, func(t *testing.T, test *testServer) {
				connection := test.openConnection()
				for _, options := range segments {
					connection.sendPackets(encodePackets(t, options, "flv"))
				}
				connection.finishStream()
				luma, width := test.decodeLastPicture(10 * len(segments))
				rows, columns := map[int]bool{}, map[int]bool{}
				for index, value := range luma {
					if value > math.MaxInt8 {
						rows[index/width], columns[index%width] = true, true
					}
				}
				if max(len(rows), len(columns)) > 50 || min(len(rows), len(columns)) < 46 {
					t.Errorf("the square has %dx%d pixels, expected 48x48", len(columns), len(rows))
				}
			})
		})
	}
}

func TestInterlacedPictureIsNotCombed(t *testing.T) {
	runWithEachTranscoder(t, func(t *testing.T, test *testServer) {
		connection := test.openConnection()
		connection.sendPackets(encodePackets(t, "-f lavfi -i color=black:s=320x96:r=50:d=0.4[back];color=white:s=40x96:r=50[bar];[back][bar]overlay=x=500*t:shortest=1,"+
			"interlace=lowpass=0 -flags +ildct+ilme -c:v libx264 -bf 0", "mpegts"))
		connection.finishStream()
		luma, width := test.decodeLastPicture(9)
		for column := range width {
			if upper, lower := int(luma[48*width+column]), int(luma[49*width+column]); max(upper-lower, lower-upper) > math.MaxInt8 {
				t.Fatalf("two adjacent rows of a vertical bar have the values %d and %d in column %d, expected similar ones", upper, lower, column)
			}
		}
	})
}

func TestRTMPPublishesWhatFFmpegSends(t *testing.T) {
	for name, options := range map[string]string{
		"5.1(side)": "-af pan=5.1(side)|FL=c0|FR=c0 -f flv ", "tee": "-map 0 -map 1 -f tee [f=flv]", "B-frames": "-x264-params bframes=2 -f flv ",
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachTranscoder(t, func(t *testing.T, test *testServer) {
				runFFmpeg(t, nil, fmt.Sprintf("%s-t 1 %srtmp://%v/live/%s", sourceOptions, options, test.RTMP, test.StreamKey))
				test.waitForFrames(media.Audio, 50)
				test.waitForFrames(media.MainVideo, 25)
			})
		})
	}
}

func (test *testServer) dialSRT(latency time.Duration) srt.Conn {
	config := srt.DefaultConfig()
	config.Passphrase, config.PeerLatency, config.ReceiverLatency = test.StreamKey, latency, latency
	connection, err := srt.Dial("srt", test.SRT.String(), config)
	testutil.CheckNoError(test.t, err)
	test.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestSRTFrameIsDatedBeforeItsLatency(t *testing.T) {
	const latency, duration, packetBytes = 3 * time.Second, time.Second, 7 * transportPacketBytes
	runWithEachTranscoder(t, func(t *testing.T, test *testServer) {
		data := runFFmpeg(t, nil, sourceOptions+"-t 1 -f mpegts pipe:1")
		connection := test.dialSRT(latency)
		for packet := range slices.Chunk(data, packetBytes) {
			_, err := connection.Write(packet)
			testutil.CheckNoError(t, err)
		}
		sendTime := native.ReadClock()
		if offset := test.waitForFrames(media.Audio, 1)[0].GetSourceTime().Sub(sendTime); offset > latency-2*duration {
			t.Errorf("with a latency of %v, the first frame is dated %v after it was sent, expected at most %v", latency, offset, latency-2*duration)
		}
	})
}

func TestSRTLatencyAllowsRetransmissionsAndIsNotInTheURL(t *testing.T) {
	t.Parallel()
	test := startTestServer(t, testutil.FindProgram(t, "ffmpeg"))
	var statistics srt.Statistics
	test.dialSRT(20 * time.Millisecond).Stats(&statistics)
	if latency, lines := statistics.Instantaneous.MsSendTsbPdDelay, strings.Join(test.DescribeInputs(), " "); latency < 120 || strings.Contains(lines, "latency") {
		t.Errorf("the latency is %d ms and the inputs are %q, expected at least 120 ms and no latency in the URL", latency, lines)
	}
}

func TestSRTHandshakeRefusalIsLogged(t *testing.T) {
	t.Parallel()
	test := startTestServer(t, testutil.FindProgram(t, "ffmpeg"))
	url := fmt.Sprintf("srt://%v?passphrase=%s&tlpktdrop=0", test.SRT, test.StreamKey)
	if exec.CommandContext(t.Context(), testutil.FindSRTEncoder(t), strings.Fields(sourceOptions+"-t 1 -f mpegts "+url)...).Run() == nil {
		t.Fatal("the encoder has succeeded with tlpktdrop=0, expected a refusal")
	}
	test.waitForLog("tlpktdrop")
}

func TestMPEGTSMayHaveOtherCodecs(t *testing.T) {
	for _, codecs := range []string{"-c:v mpeg2video -c:a mp2", "-c:a ac3", "-c:a libopus", "-mpegts_flags latm"} {
		t.Run(codecs, func(t *testing.T) {
			runWithEachTranscoder(t, func(t *testing.T, test *testServer) {
				connection := test.openConnection()
				connection.sendPackets(encodePackets(t, sourceOptions+"-t 1 "+codecs, "mpegts"))
				connection.finishStream()
				test.waitForFrames(media.Audio, 50)
				test.waitForFrames(media.MainVideo, 25)
			})
		})
	}
}
