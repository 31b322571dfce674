package rtpinput_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

func (test *fixture) checkLastLiveDelay(kind media.Kind, expected time.Duration) {
	test.t.Helper()
	if actual := test.frames[kind][len(test.frames[kind])-1].LiveDelay; (actual - expected).Abs() > audioInterval {
		test.t.Errorf("the last %v frame has a LiveDelay of %v, expected %v", kind, actual, expected)
	}
}

func TestLiveDelayFollowsTheBurstsAndLeavesTheCaptureTimes(t *testing.T) {
	test := newFixture(t)
	audio, video := test.addVoiceSender(), test.addSender(media.MainVideo, 0, 0)
	test.sendInterleaved(2*time.Second, audio, video)
	for _, burstDuration := range []time.Duration{time.Second, 200 * time.Millisecond} {
		for range 6 * time.Second / burstDuration {
			test.advanceTime(burstDuration)
			test.sendBurst(burstDuration, audio, video)
		}
		test.checkLastLiveDelay(media.Audio, burstDuration)
		test.checkLastLiveDelay(media.MainVideo, burstDuration)
	}
	test.sendInterleaved(2*time.Second, audio, video)
	test.checkLastLiveDelay(media.Audio, 0)
	test.checkCount(media.Audio, audio.frameIndex)
	test.checkCount(media.MainVideo, video.frameIndex)
	test.checkCaptureTimes(test.frames[media.Audio], startTime.Add(-audioInterval), audioInterval)
	test.checkCaptureTimes(test.frames[media.MainVideo], startTime, videoInterval)
	var lastTime clock.Instant
	var skippedDuration time.Duration
	for index, frame := range test.frames[media.Audio] {
		if frame.IsRecordingOnly {
			skippedDuration += audioInterval
			continue
		}
		if spacing := frame.GetLiveTime().Sub(lastTime); spacing < audioInterval/2 {
			t.Fatalf("live audio frame %d is %v after the previous one, expected at least %v", index, spacing, audioInterval/2)
		}
		lastTime = frame.GetLiveTime()
	}
	if skippedDuration > time.Second {
		t.Errorf("the live path skips %v of audio, expected at most the delay of 1s", skippedDuration)
	}
}

func TestFirstBurstOfVideoWithoutAudioIsLiveWholeAndBackdated(t *testing.T) {
	for _, burstInterval := range []time.Duration{0, videoInterval / 4} {
		test := newFixture(t)
		video := test.addSender(media.MainVideo, 0, 0)
		video.interval = burstInterval
		test.sendFrames(75, video)
		firstTime := test.now.Add(-75 * videoInterval)
		video.interval = videoInterval
		test.sendFrames(250, video)
		test.checkCount(media.MainVideo, 325)
		test.checkCaptureTimes(test.frames[media.MainVideo], firstTime, videoInterval)
		test.checkLastLiveDelay(media.MainVideo, 0)
		for index, frame := range test.frames[media.MainVideo] {
			if age := frame.publishTime.Sub(frame.GetLiveTime()); age > videoInterval || frame.IsRecordingOnly || frame.GetSourceTime() < startTime {
				t.Fatalf("frame %d has the age %v, IsRecordingOnly %t and the source time %v, expected a live frame from within its session",
					index, age, frame.IsRecordingOnly, frame.GetSourceTime().Sub(startTime))
			}
		}
	}
}

func TestFirstBurstKeepsItsDurationDirectlyAfterAnotherPublisher(t *testing.T) {
	test := newFixture(t)
	test.sendFrames(50, test.addSender(media.MainVideo, 0, 0))
	test.receiver.StartSession(test.now, rtpinput.Publisher{})
	video := test.addSender(media.MainVideo, 0, 0)
	test.sendBacklog(2*time.Second, video)
	test.sendFrames(350, video)
	frames := test.frames[media.MainVideo][50:390]
	test.checkCaptureTimes(frames, frames[0].CaptureTime, videoInterval)
}

func TestLiveDelayDoesNotPostponePublication(t *testing.T) {
	test := newFixture(t)
	audio, video := test.addVoiceSender(), test.addSender(media.MainVideo, 0, 0)
	test.sendInterleaved(2*time.Second, audio, video)
	for range 6 {
		test.advanceTime(time.Second)
		test.sendBurst(time.Second, audio, video)
	}
	test.advanceTime(audioInterval)
	test.checkLastLiveDelay(media.Audio, time.Second)
	test.checkCount(media.Audio, audio.frameIndex)
	test.checkCount(media.MainVideo, video.frameIndex)
	if !test.receiver.HasHeldFrames() {
		t.Error("HasHeldFrames is false before the last live time, expected true")
	}
}

// sendSlides delivers count pictures, one in a second, each with the audio of that second.
func (test *fixture) sendSlides(count int, audio, video *sender) {
	for range count {
		test.advanceTime(time.Second)
		test.sendBacklog(time.Second, audio)
		video.header.Timestamp += 90_000 - video.frameTicks
		test.deliverPackets(video.packetizeNext()...)
	}
}

func TestAlternatingSlidesAndMotionKeepTheirLiveDelay(t *testing.T) {
	for name, ending := range map[string]struct {
		level    byte
		duration time.Duration
	}{"silence": {media.SilentLevel, 5 * time.Second}, "sound": {20, time.Minute}} {
		t.Run(name, func(t *testing.T) {
			test := newFixture(t)
			audio, video := test.addVoiceSender(), test.addSender(media.MainVideo, 0, 0)
			test.sendInterleaved(2*time.Second, audio, video)
			test.sendSlides(4, audio, video)
			firstIndex := audio.frameIndex
			for range 3 {
				test.sendSlides(4, audio, video)
				test.sendInterleaved(6*time.Second, audio, video)
			}
			for index, frame := range test.frames[media.Audio][firstIndex:] {
				if age := frame.publishTime.Sub(frame.GetLiveTime()); age > videoInterval || frame.IsRecordingOnly {
					t.Fatalf("audio frame %d has the age %v and IsRecordingOnly %t, expected a live frame", index, age, frame.IsRecordingOnly)
				}
			}
			testutil.CheckNoError(t, audio.header.SetExtension(levelExtensionID, []byte{ending.level}))
			test.sendInterleaved(ending.duration, audio, video)
			test.checkLastLiveDelay(media.Audio, 0)
		})
	}
}
