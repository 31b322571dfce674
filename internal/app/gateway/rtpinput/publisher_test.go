package rtpinput_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"

	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/clip"
)

const (
	startTime     = clock.Instant(time.Hour)
	audioInterval = 20 * time.Millisecond
	videoInterval = 40 * time.Millisecond
	// keyFrameDistance is the number of frames from one key frame of a clip to the next.
	keyFrameDistance = 25
	levelExtensionID = 1
)

// clipPayloads holds the frames of a real clip by kind.
var clipPayloads = func() (payloads [media.RecordedKindCount][][]byte) {
	for _, frame := range clip.LoadFrames(0) {
		payloads[frame.Kind] = append(payloads[frame.Kind], frame.Payload)
	}
	return payloads
}()

type publishedFrame struct {
	media.Frame
	publishTime clock.Instant
}

// fixture drives a Receiver on a virtual clock and records its output.
type fixture struct {
	t            *testing.T
	now          clock.Instant
	receiver     *rtpinput.Receiver
	frames       [media.RecordedKindCount][]publishedFrame
	requestTimes []clock.Instant
	nacks        []uint16
	estimate     float32
	nextSSRC     uint32
	// lastCaptureTimes covers the current epoch.
	lastCaptureTimes [media.RecordedKindCount]clock.Instant
	epochChangeCount int
	// hasEpochEnded is true from a frame ahead of the clock, which only a replaced publisher's backlog may have, until the next epoch.
	hasEpochEnded bool
	// onAirStart is since when the speaker has been on air.
	onAirStart clock.Instant
}

func newFixture(t *testing.T) *fixture { return newFixtureAtRate(t, 0) }

func newFixtureAtRate(t *testing.T, mainBitsPerSecond int) *fixture {
	test := &fixture{t: t, now: startTime}
	test.receiver = rtpinput.NewReceiver(rtpinput.Config{
		MainBitsPerSecond: mainBitsPerSecond,
		GetOnAirStart:     func() clock.Instant { return test.onAirStart },
		PublishFrame: func(frame media.Frame) {
			if frame.StartsEpoch {
				clear(test.lastCaptureTimes[:])
				test.epochChangeCount++
			}
			test.hasEpochEnded = frame.CaptureTime > test.now || test.hasEpochEnded && !frame.StartsEpoch
			previous := test.frames[frame.Kind]
			if test.hasEpochEnded && !frame.IsRecordingOnly || frame.CaptureTime.Sub(test.now) > 4*time.Second || frame.CaptureTime <= test.lastCaptureTimes[frame.Kind] {
				t.Errorf("%v frame %d has capture time %d at %d, expected one after the previous frame's and not in the future", frame.Kind, len(previous), frame.CaptureTime, test.now)
			}
			test.lastCaptureTimes[frame.Kind] = frame.CaptureTime
			test.frames[frame.Kind] = append(previous, publishedFrame{frame, test.now})
		},
		SendFeedback: func(packet rtcp.Packet) {
			switch feedback := packet.(type) {
			case *rtcp.PictureLossIndication:
				test.requestTimes = append(test.requestTimes, test.now)
			case *rtcp.TransportLayerNack:
				for _, pair := range feedback.Nacks {
					test.nacks = append(test.nacks, pair.PacketList()...)
				}
			case *rtcp.ReceiverEstimatedMaximumBitrate:
				test.estimate = feedback.Bitrate
			}
		},
	})
	return test
}

func (test *fixture) advanceTime(duration time.Duration) {
	test.t.Helper()
	for end := test.now.Add(duration); test.now < end; {
		test.now = min(test.now.Add(rtpinput.TimeoutInterval), end)
		if err := test.receiver.HandleTimeout(test.now); err != nil {
			test.t.Fatal(err)
		}
	}
}

func (test *fixture) deliverPackets(packets ...*rtp.Packet) {
	test.t.Helper()
	for _, packet := range packets {
		if err := test.receiver.HandlePacket(test.now, packet); err != nil {
			test.t.Fatal(err)
		}
	}
}

// sendFrames delivers the next count frames of each sender in real time.
func (test *fixture) sendFrames(count int, senders ...*sender) {
	test.t.Helper()
	for range count {
		for _, sender := range senders {
			test.deliverPackets(sender.packetizeNext()...)
		}
		test.advanceTime(senders[0].interval)
	}
}

// checkPayloads compares the published frames of kind, from firstIndex on, with expected.
func (test *fixture) checkPayloads(kind media.Kind, firstIndex int, expected [][]byte) {
	test.t.Helper()
	actual := test.frames[kind][firstIndex:]
	if len(actual) != len(expected) {
		test.t.Fatalf("%d %v frames were published from index %d, expected %d", len(actual), kind, firstIndex, len(expected))
	}
	// Start codes have three or four bytes.
	normalize := func(payload []byte) []byte { return bytes.ReplaceAll(payload, []byte{0, 0, 0, 1}, []byte{0, 0, 1}) }
	for index := range actual {
		if !bytes.Equal(normalize(actual[index].Payload), normalize(expected[index])) {
			test.t.Fatalf("%v frame %d has %d bytes that differ from the %d sent", kind, firstIndex+index, len(actual[index].Payload), len(expected[index]))
		}
	}
}

// sender packetizes one track of the clip.
type sender struct {
	kind       media.Kind
	header     rtp.Header
	interval   time.Duration
	frameTicks uint32
	frameIndex int
}

func (test *fixture) addSender(kind media.Kind, firstSequence uint16, firstTimestamp uint32) *sender {
	test.nextSSRC++
	header := rtp.Header{Version: 2, SSRC: test.nextSSRC, SequenceNumber: firstSequence, Timestamp: firstTimestamp}
	if kind == media.Audio {
		test.receiver.AddAudioTrack(header.SSRC, levelExtensionID)
		return &sender{kind: kind, header: header, interval: audioInterval, frameTicks: 960}
	}
	if err := test.receiver.AddVideoTrack(header.SSRC); err != nil {
		test.t.Fatal(err)
	}
	return &sender{kind: kind, header: header, interval: videoInterval, frameTicks: 3600}
}

func (sender *sender) packetizeNext() []*rtp.Packet {
	payloads := clipPayloads[sender.kind]
	sender.frameIndex++
	return sender.packetize(payloads[(sender.frameIndex-1)%len(payloads)])
}

func (sender *sender) packetize(frame []byte) []*rtp.Packet {
	const smallMTU = 200 // It fragments most frames of the clip.
	payloads := [][]byte{frame}
	if sender.kind != media.Audio {
		payloads = new(codecs.H264Payloader).Payload(smallMTU, frame)
	}
	var packets []*rtp.Packet
	for index, payload := range payloads {
		sender.header.Marker = index == len(payloads)-1
		packets = append(packets, &rtp.Packet{Header: sender.header, Payload: payload})
		sender.header.SequenceNumber++
	}
	sender.header.Timestamp += sender.frameTicks
	return packets
}

// padFrame extends the last slice of frame to sizeBytes.
func padFrame(frame []byte, sizeBytes int) []byte {
	return append(bytes.Clone(frame), bytes.Repeat([]byte{0x55}, sizeBytes-len(frame))...)
}

// getWarnings returns the texts of the current warnings, one on each line.
func (test *fixture) getWarnings() (texts string) {
	for _, warning := range test.receiver.ListWarnings(test.now) {
		texts += warning.Text + "\n"
	}
	return texts
}
