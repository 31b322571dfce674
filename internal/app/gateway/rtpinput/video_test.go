package rtpinput_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtp"

	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/protocol/media"
)

// fullRateFrameBytes is the size of a frame at the rate that publishers are asked for.
const fullRateFrameBytes = rtpinput.MainBitsPerSecond / 8 / 25

var mainPayloads, thumbnailPayloads = clipPayloads[media.MainVideo], clipPayloads[media.ThumbnailVideo]

func TestPictureSizesAssignSimulcastLayers(t *testing.T) {
	test := newFixture(t)
	small, large := test.addSender(media.ThumbnailVideo, 0, 0), test.addSender(media.MainVideo, 0, 0)
	test.sendFrames(keyFrameDistance, small)
	test.checkPayloads(media.MainVideo, 0, thumbnailPayloads[:keyFrameDistance])
	test.sendFrames(3*keyFrameDistance, large, small)
	// The large layer's first picture waits for its second, so the small layer serves for one more frame.
	test.checkPayloads(media.MainVideo, keyFrameDistance+1, mainPayloads[:3*keyFrameDistance])
	test.checkPayloads(media.ThumbnailVideo, 0, thumbnailPayloads)

	// The publisher suspends its large layer: the small one replaces it at a key frame.
	test.sendFrames(4*keyFrameDistance, small)
	test.checkPayloads(media.MainVideo, 4*keyFrameDistance+1, thumbnailPayloads[3*keyFrameDistance:])
}

func TestOneLayerIsTheMainVideoAndItsKeyFramesAreTheThumbnail(t *testing.T) {
	test := newFixture(t)
	test.sendFrames(3*keyFrameDistance, test.addSender(media.MainVideo, 0, 0))
	test.checkPayloads(media.MainVideo, 0, mainPayloads[:3*keyFrameDistance])
	test.checkPayloads(media.ThumbnailVideo, 0, [][]byte{mainPayloads[0], mainPayloads[keyFrameDistance], mainPayloads[2*keyFrameDistance]})
}

func TestRetransmissionRepairsALostVideoPacket(t *testing.T) {
	test := newFixture(t)
	video := test.addSender(media.MainVideo, 65_533, 0)
	packets := video.packetizeNext()
	test.deliverPackets(slices.Concat(packets[:3], packets[4:])...)
	if expected := []uint16{packets[3].SequenceNumber}; !slices.Equal(test.nacks, expected) {
		t.Errorf("NACK messages name %v, expected %v", test.nacks, expected)
	}
	test.advanceTime(videoInterval)
	test.sendFrames(1, video)
	test.deliverPackets(packets[3], packets[3])
	test.checkPayloads(media.MainVideo, 0, mainPayloads[:2])
}

func TestLostEndOfTheLastFrameIsRequested(t *testing.T) {
	test := newFixture(t)
	video := test.addSender(media.MainVideo, 0, 0)
	large := padFrame(mainPayloads[0], 50_000)
	packets := video.packetize(large)
	test.deliverPackets(packets[:90]...)
	for range 10 {
		test.advanceTime(50 * time.Millisecond)
		for _, sequence := range test.nacks {
			if int(sequence) < len(packets) {
				test.deliverPackets(packets[sequence])
			}
		}
	}
	test.checkPayloads(media.MainVideo, 0, [][]byte{large})

	test.requestTimes = nil
	test.deliverPackets(video.packetize(large)[:90]...)
	if test.advanceTime(time.Second); len(test.requestTimes) == 0 {
		t.Error("no key frame was requested for a frame that was never completed")
	}
}

// Losing any one packet of a key frame must withhold all frames up to the next key frame.
func TestVideoResumesAtAKeyFrameAfterALoss(t *testing.T) {
	for lostIndex := 0; ; lostIndex++ {
		test := newFixture(t)
		video := test.addSender(media.MainVideo, 0, 0)
		test.sendFrames(keyFrameDistance, video)
		packets := video.packetizeNext()
		if lostIndex == len(packets) {
			return
		}
		test.deliverPackets(slices.Delete(packets, lostIndex, lostIndex+1)...)
		test.advanceTime(videoInterval)
		test.sendFrames(2*keyFrameDistance-1, video)
		if lostIndex == 0 {
			// That packet held only the parameter sets, which are known.
			test.checkPayloads(media.MainVideo, 0, mainPayloads[:3*keyFrameDistance])
			continue
		}
		test.checkPayloads(media.MainVideo, keyFrameDistance, mainPayloads[2*keyFrameDistance:3*keyFrameDistance])
		if len(test.requestTimes) == 0 {
			t.Fatalf("no key frame was requested after the loss of packet %d", lostIndex)
		}
	}
}

func TestKeyFrameRequestsRepeatAtABoundedRateUntilAnswered(t *testing.T) {
	test := newFixture(t)
	video := test.addSender(media.MainVideo, 0, 0)
	test.sendFrames(1, video)
	for range 100 { // The publisher ignores PLI for 4 s, while 1,000 requests arrive.
		for range 10 {
			test.receiver.RequestKeyFrame(test.now, media.MainVideo)
		}
		test.deliverPackets(video.packetize(padFrame(mainPayloads[1], fullRateFrameBytes))...)
		test.advanceTime(videoInterval)
	}
	if count := len(test.requestTimes); count < 8 || count > 9 {
		t.Errorf("%d PLI messages were sent in 4 s, expected one every 500 ms", count)
	}
	if count := len(test.frames[media.MainVideo]); count != 101 {
		t.Errorf("%d frames were published while waiting, expected all 101", count)
	}
	if warning := test.getWarnings(); !strings.Contains(warning, "key frame interval") {
		t.Errorf("warning is %q, expected it to name the key frame interval", warning)
	}
	video.frameIndex, test.requestTimes = 0, nil
	// The warning outlasts the 250 frames between two key frames of OBS, so that it does not flicker, and no longer.
	if test.sendFrames(10*keyFrameDistance-2, video); test.getWarnings() == "" {
		t.Error("the warning ended within 9.92 s of a key frame, expected it to last 10 s")
	}
	test.sendFrames(2, video)
	if warning := test.getWarnings(); len(test.requestTimes) > 0 || warning != "" {
		t.Errorf("in 10 s after a key frame, %d PLI messages were sent and the warning is %q, expected none", len(test.requestTimes), warning)
	}
}

func TestRestartedEncoderContinuesFromItsFirstKeyFrame(t *testing.T) {
	test := newFixture(t)
	old := test.addSender(media.MainVideo, 5000, 900_000)
	test.sendFrames(10, old)
	test.receiver.StartSession(test.now, rtpinput.Publisher{})
	restarted := test.addSender(media.MainVideo, 77, 12)
	restarted.frameIndex = keyFrameDistance - 3
	test.sendFrames(8, restarted, old)
	test.checkPayloads(media.MainVideo, 0, slices.Concat(mainPayloads[:10], mainPayloads[keyFrameDistance:keyFrameDistance+5]))
}

func TestKeyFramesGetParameterSetsThatWereSentOnlyOnce(t *testing.T) {
	test := newFixture(t)
	video := test.addSender(media.MainVideo, 0, 0)
	test.sendFrames(1, video)
	keyFrame := mainPayloads[keyFrameDistance]
	sliceStart := []byte{0, 0, 1, 0x65}
	_, slice, _ := bytes.Cut(keyFrame, sliceStart)
	test.deliverPackets(video.packetize(append(sliceStart, slice...))...)
	test.checkPayloads(media.MainVideo, 1, [][]byte{keyFrame})
}

func TestUnplayableH264IsRefusedWithTheSetting(t *testing.T) {
	for expected, frame := range map[string][]byte{
		// first_mb_in_slice is 0 and slice_type is 6.
		"set B-frames to 0": {0, 0, 0, 1, 0x01, 0x9e, 0x42, 0x78, 0x87},
		// The sequence parameter set of x264 for 320x240 in High 4:4:4.
		"-pix_fmt yuv420p": {0, 0, 0, 1, 0x67, 0xf4, 0x00, 0x0d, 0x91, 0x9b, 0x28, 0x28, 0x3f, 0x60, 0x22, 0, 0, 3, 0, 2, 0, 0, 3, 0, 0x64, 0x1e, 0x28, 0x53, 0x2c},
	} {
		test := newFixture(t)
		packet := test.addSender(media.MainVideo, 0, 0).packetize(mainPayloads[1])[0]
		packet.Payload, packet.Marker = frame[4:], true
		test.deliverPackets(packet)
		if err := test.receiver.HandleTimeout(test.now.Add(100 * time.Millisecond)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestExcessRateIsReportedAndLimitsOnlyTheThumbnail(t *testing.T) {
	const frameBytes, frameCount = 30_000, 750 // 6 Mbit/s for 30 s.
	test := newFixture(t)
	video, audio := test.addSender(media.MainVideo, 0, 0), test.addSender(media.Audio, 0, 0)
	for index := range frameCount {
		test.deliverPackets(video.packetize(padFrame(mainPayloads[index%len(mainPayloads)], frameBytes))...)
		test.sendFrames(2, audio)
	}
	if count := len(test.frames[media.MainVideo]); count != frameCount {
		t.Errorf("%d main frames were published, expected all %d", count, frameCount)
	}
	const target = rtpinput.ThumbnailBitsPerSecond
	if rate := float64(len(test.frames[media.ThumbnailVideo])) * frameBytes * 8 / 30; rate < target || rate > 1.62*target {
		t.Errorf("the thumbnail's rate is %.0f bit/s, expected %d to %.0f", rate, target, 1.62*target)
	}
	thumbnails := test.frames[media.ThumbnailVideo]
	for index, frame := range thumbnails[1:] {
		if !frame.IsKey && frame.CaptureTime.Sub(thumbnails[index].CaptureTime) != videoInterval {
			t.Fatalf("delta frame %d of the thumbnail follows a dropped frame, expected a key frame", index+1)
		}
	}
	if count := len(test.frames[media.Audio]); count != 2*frameCount {
		t.Errorf("%d audio frames were published, expected %d", count, 2*frameCount)
	}
	if warning := test.getWarnings(); !strings.Contains(warning, "set its bit rate to 1200 kbit/s") || test.estimate < 1.3e6 || test.estimate > 1.8e6 {
		t.Errorf("warning is %q and REMB is %.0f bit/s, expected the bit rate setting and 1.3 to 1.8 Mbit/s", warning, test.estimate)
	}
}

func TestStillScreenIsRepeatedOnRequestAndThenSendsALargeFrame(t *testing.T) {
	test := newFixture(t)
	video, audio := test.addSender(media.MainVideo, 0, 0), test.addSender(media.Audio, 0, 0)
	test.sendFrames(3, video)
	for repetition := range 5 {
		test.sendFrames(85, audio)
		test.receiver.RequestKeyFrame(test.now, media.MainVideo)
		test.sendFrames(15, audio)
		test.checkPayloads(media.MainVideo, 3*(repetition+1), mainPayloads[:3])
	}
	video.header.Timestamp += 10 * 90_000
	large := padFrame(mainPayloads[3], 300_000)
	test.deliverPackets(video.packetize(large)...)
	video.frameIndex++
	test.advanceTime(videoInterval)
	test.sendFrames(5, video)
	test.checkPayloads(media.MainVideo, 18, append([][]byte{large}, mainPayloads[4:9]...))
}

func TestPictureOfADeadPublisherIsNotRepeated(t *testing.T) {
	test := newFixture(t)
	test.sendFrames(3, test.addSender(media.MainVideo, 0, 0))
	test.receiver.RequestKeyFrame(test.now, media.MainVideo)
	test.advanceTime(30 * time.Second)
	test.checkPayloads(media.MainVideo, 0, mainPayloads[:3])
}

func FuzzHandlePacket(f *testing.F) {
	for _, payloads := range clipPayloads {
		f.Add(payloads[0][4:min(len(payloads[0]), 100)], []byte{0x7c, 0x85, 0x88, 0x84}, uint16(1), uint32(3600))
	}
	f.Fuzz(func(t *testing.T, first, second []byte, sequenceStep uint16, timestampStep uint32) {
		test := newFixture(t)
		for _, kind := range []media.Kind{media.Audio, media.MainVideo} {
			sender := test.addSender(kind, 0, 0)
			test.sendFrames(1, sender)
			for _, payload := range [][]byte{first, second, first} {
				sender.header.Marker = len(payload)%2 == 0
				if test.receiver.HandlePacket(test.now, &rtp.Packet{Header: sender.header, Payload: payload}) != nil || test.receiver.HandleTimeout(test.now) != nil {
					return
				}
				sender.header.SequenceNumber += sequenceStep
				sender.header.Timestamp += timestampStep
				test.now = test.now.Add(200 * time.Millisecond)
			}
			if test.receiver.HandleTimeout(test.now) != nil {
				return
			}
		}
		for _, frame := range slices.Concat(test.frames[:]...) {
			if _, err := media.SplitFrame(frame.Frame, 0); err != nil {
				t.Fatalf("a published frame is invalid: %v", err)
			}
		}
	})
}
