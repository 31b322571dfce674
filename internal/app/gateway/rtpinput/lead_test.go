package rtpinput_test

import (
	"strings"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/protocol/media"
)

func TestVideoWithoutAudioIsRefusedAMinuteAhead(t *testing.T) {
	test := newFixture(t)
	video := test.addSender(media.MainVideo, 0, 0)
	var err error
	var lead time.Duration
	for ; err == nil && lead < 2*time.Minute; lead += videoInterval * 7 / 8 {
		for _, packet := range video.packetizeNext() {
			if err == nil {
				err = test.receiver.HandlePacket(test.now, packet)
			}
		}
		test.now = test.now.Add(videoInterval / 8)
	}
	if err == nil || !strings.Contains(err.Error(), "ahead of the clock") || (lead-time.Minute).Abs() > time.Second {
		t.Errorf("the error at a lead of %v is %v, expected a refusal at 1m", lead, err)
	}
}

func TestVideoTimestampJumpIsNoLead(t *testing.T) {
	test := newFixture(t)
	video := test.addSender(media.MainVideo, 0, 0)
	test.sendFrames(50, video)
	video.header.Timestamp += 3600 * 90_000
	test.sendFrames(50, video)
	test.checkCount(media.MainVideo, 100)
}

func TestVideoOfTheFirstBurstKeepsItsSpacingInEitherTrackOrder(t *testing.T) {
	for _, isVideoFirst := range []bool{true, false} {
		test := newFixture(t)
		audio, video := test.addSender(media.Audio, 0, 0), test.addSender(media.MainVideo, 0, 0)
		senders := []*sender{audio, video}
		if isVideoFirst {
			senders = []*sender{video, audio}
		}
		for _, sender := range senders {
			for range 480 * time.Millisecond / sender.interval {
				test.deliverPackets(sender.packetizeNext()...)
			}
		}
		for range 50 {
			test.advanceTime(audioInterval)
			test.deliverPackets(video.packetizeNext()...)
			test.sendFrames(1, audio)
			test.deliverPackets(audio.packetizeNext()...)
		}
		for index, frame := range test.frames[media.MainVideo][:40] {
			if offset := frame.CaptureTime.Sub(test.frames[media.Audio][2*index].CaptureTime); offset.Abs() > 50*time.Millisecond {
				t.Fatalf("with isVideoFirst %t, video frame %d is %v from its audio, expected at most 50ms", isVideoFirst, index, offset)
			}
		}
	}
}

func TestVideoWithoutAudioKeepsItsDurationAfterTheFirstBurst(t *testing.T) {
	test := newFixture(t)
	video := test.addSender(media.MainVideo, 0, 0)
	for range 13 {
		test.deliverPackets(video.packetizeNext()...)
	}
	test.sendFrames(250, video)
	frames := test.frames[media.MainVideo]
	if actual, expected := frames[240].CaptureTime.Sub(frames[0].CaptureTime), 240*videoInterval; (actual - expected).Abs() > videoInterval {
		t.Errorf("240 frames last %v, expected %v", actual, expected)
	}
}

func TestVideoWithoutAudioKeepsItsDurationAfterAFirstBurstAboveOneSecond(t *testing.T) {
	test := newFixture(t)
	video := test.addSender(media.MainVideo, 0, 0)
	test.sendBacklog(2*time.Second, video)
	test.sendFrames(350, video)
	frames := test.frames[media.MainVideo]
	if actual, expected := frames[340].CaptureTime.Sub(frames[0].CaptureTime), 340*videoInterval; (actual - expected).Abs() > videoInterval {
		t.Errorf("340 frames last %v, expected %v", actual, expected)
	}
}

func TestStartupBacklogOfVideoWithoutAudioAddsNoLastingDelay(t *testing.T) {
	for _, backlog := range []time.Duration{300 * time.Millisecond, 3 * time.Second} {
		test := newFixture(t)
		video := test.addSender(media.MainVideo, 0, 0)
		for range backlog / videoInterval {
			test.deliverPackets(video.packetizeNext()...)
		}
		test.sendFrames(250, video)
		test.checkCount(media.MainVideo, int(backlog/videoInterval)+250)
	}
}

func TestLongAudioPacketsOfAMuxerDoNotLeadThePicture(t *testing.T) {
	test := newFixture(t)
	audio, video := test.addSender(media.Audio, 0, 0), test.addSender(media.MainVideo, 0, 0)
	audio.frameTicks = 5760
	for range 20 {
		test.deliverPackets(audio.packetize([]byte{0xfb, 6})...) // 6 frames of 20 ms.
		test.sendFrames(3, video)
	}
	sound, picture := test.frames[media.Audio][15], test.frames[media.MainVideo][45]
	if lead := picture.CaptureTime.Sub(sound.CaptureTime); lead.Abs() > 25*time.Millisecond {
		t.Errorf("the sound leads the picture by %v, expected at most 25ms", lead)
	}
	if age := sound.publishTime.Sub(sound.SourceTime); age < 120*time.Millisecond {
		t.Errorf("SourceTime is %v before the packet's arrival, expected at least its duration of 120ms", age)
	}
}

func TestStoppedEncoderGetsNoKeyFrameWarning(t *testing.T) {
	test := newFixture(t)
	test.sendFrames(30, test.addSender(media.MainVideo, 0, 0))
	test.receiver.RequestKeyFrame(test.now, media.MainVideo)
	test.advanceTime(8 * time.Second)
	if warning := test.getWarnings(); warning != "" {
		t.Errorf("warning is %q, expected none", warning)
	}
}

func TestVideoBeforeALateAudioTrackKeepsItsDurationAndLipSync(t *testing.T) {
	for _, previousCount := range []int{0, 50} {
		test := newFixture(t)
		test.sendFrames(previousCount, test.addSender(media.MainVideo, 0, 0))
		test.advanceTime(time.Second)
		test.receiver.StartSession(test.now, rtpinput.Publisher{IsFile: true})
		video := test.addSender(media.MainVideo, 0, 0)
		test.sendBacklog(5*time.Second, video)
		audio := test.addVoiceSender()
		test.sendBurst(480*time.Millisecond, audio, video)
		test.sendInterleaved(10*time.Second, audio, video)
		pictures := test.frames[media.MainVideo][previousCount:]
		for index, picture := range pictures[:225] {
			expectedTime := test.frames[media.Audio][0].CaptureTime.Add(time.Duration(index)*videoInterval - 5*time.Second)
			if offset := picture.CaptureTime.Sub(expectedTime); offset.Abs() > 50*time.Millisecond {
				t.Fatalf("with previousCount %d, video frame %d is %v from the audio, expected at most 50ms", previousCount, index, offset)
			}
		}
	}
}

// checkTrackOffset sends a file whose video starts videoOffset after its audio. The first burst's audio is read first.
func checkTrackOffset(t *testing.T, videoOffset time.Duration, hasSenderReports bool) *fixture {
	t.Helper()
	test := newFixture(t)
	test.receiver.StartSession(test.now, rtpinput.Publisher{IsFile: true})
	audio, video := test.addVoiceSender(), test.addSender(media.MainVideo, 0, 0)
	if hasSenderReports {
		test.sendFirstReports(audio, video, videoOffset)
	}
	test.sendBacklog(480*time.Millisecond+max(videoOffset, 0), audio)
	test.sendBacklog(480*time.Millisecond+max(-videoOffset, 0), video)
	test.checkFileLipSync(audio, video, videoOffset)
	return test
}

func (test *fixture) sendFirstReports(audio, video *sender, videoOffset time.Duration) {
	const ntpTime = 1000 << 32
	test.receiver.HandleSenderReport(test.now, &rtcp.SenderReport{SSRC: audio.header.SSRC, NTPTime: ntpTime})
	test.receiver.HandleSenderReport(test.now, &rtcp.SenderReport{SSRC: video.header.SSRC, NTPTime: ntpTime, RTPTime: uint32(-videoOffset.Milliseconds() * 90)})
}

// checkFileLipSync sends the rest of a file whose video starts videoOffset after its audio.
func (test *fixture) checkFileLipSync(audio, video *sender, videoOffset time.Duration) {
	test.t.Helper()
	test.sendInterleaved(10*time.Second, audio, video)
	for index, picture := range test.frames[media.MainVideo][:150] {
		expectedTime := test.frames[media.Audio][0].CaptureTime.Add(time.Duration(index)*videoInterval + videoOffset)
		if offset := picture.CaptureTime.Sub(expectedTime); offset.Abs() > 50*time.Millisecond {
			test.t.Fatalf("with videoOffset %v, video frame %d is %v from the audio, expected at most 50ms", videoOffset, index, offset)
		}
	}
}

func TestTrackOffsetKeepsLipSyncIfAudioIsReadFirst(t *testing.T) {
	checkTrackOffset(t, 2*time.Second, false)
	checkTrackOffset(t, -2*time.Second, false)
}

func TestSmallTrackOffsetKeepsLipSync(t *testing.T) {
	for _, offset := range []time.Duration{80 * time.Millisecond, 280 * time.Millisecond, 2 * time.Second} {
		checkTrackOffset(t, offset, true)
		checkTrackOffset(t, -offset, true)
	}
}

// A crash of the speaker's program loses every frame that is not published, since only those reach the spool. So none of them
// may be dated more than 150 ms before the crash.
func TestMediaAheadOfTheClockIsPublishedWithin150MillisecondsOfItsCaptureTime(t *testing.T) {
	test := newFixture(t)
	audio, video := test.addVoiceSender(), test.addSender(media.MainVideo, 0, 0)
	test.sendBurst(480*time.Millisecond, audio, video)
	test.sendInterleaved(4*time.Second, audio, video)
	test.advanceTime(time.Second)
	test.checkCount(media.Audio, audio.frameIndex)
	test.checkCount(media.MainVideo, video.frameIndex)
	for kind, frames := range test.frames {
		for index, frame := range frames {
			if age := frame.publishTime.Sub(frame.CaptureTime); age > 150*time.Millisecond {
				t.Fatalf("%v frame %d was published %v after its capture time, expected at most 150ms", media.Kind(kind), index, age)
			}
		}
	}
}

func TestFirstBurstHasNoSourceTimeBeforeItsSession(t *testing.T) {
	for index, frame := range checkTrackOffset(t, 0, false).frames[media.MainVideo] {
		if offset := frame.GetSourceTime().Sub(startTime); offset < 0 {
			t.Fatalf("video frame %d has a source time of %v in its session, expected at least 0s", index, offset)
		}
	}
}

// A busy computer reads the start of a file in these orders. An element is a packet of audio (a), a picture (v), the
// sender reports (r), or a stall of 60 ms (-).
func TestFileKeepsLipSyncInEachReadOrderOfItsFirstBurst(t *testing.T) {
	const videoOffset = 280 * time.Millisecond
	for _, order := range []string{
		"raavv" + strings.Repeat("a", 36) + strings.Repeat("v", 10),
		strings.Repeat("v", 12) + strings.Repeat("a", 7) + "-r" + strings.Repeat("a", 31),
	} {
		t.Run(order, func(t *testing.T) {
			test := newFixture(t)
			test.receiver.StartSession(test.now, rtpinput.Publisher{IsFile: true})
			audio, video := test.addVoiceSender(), test.addSender(media.MainVideo, 0, 0)
			test.advanceTime(time.Millisecond) // The handshake takes time.
			steps := map[rune]func(){
				'a': func() { test.sendBacklog(audioInterval, audio) },
				'v': func() { test.sendBacklog(videoInterval, video) },
				'r': func() { test.sendFirstReports(audio, video, videoOffset) },
				'-': func() { test.advanceTime(60 * time.Millisecond) },
			}
			for _, step := range order {
				steps[step]()
			}
			test.checkFileLipSync(audio, video, videoOffset)
		})
	}
}
