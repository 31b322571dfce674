package rtpinput_test

import (
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/protocol/media"
)

// sendBurst delivers duration of both senders' media at once, interleaved by media time.
func (test *fixture) sendBurst(duration time.Duration, audio, video *sender) {
	for range duration / videoInterval {
		test.deliverPackets(video.packetizeNext()...)
		test.deliverPackets(audio.packetizeNext()...)
		test.deliverPackets(audio.packetizeNext()...)
	}
}

// checkAudioSpacing checks that expectedCount packets span their own duration, so that none overlap.
func (test *fixture) checkAudioSpacing(expectedCount int) {
	test.t.Helper()
	frames := test.frames[media.Audio]
	test.checkCount(media.Audio, expectedCount)
	span, expected := frames[len(frames)-1].CaptureTime.Sub(frames[0].CaptureTime), time.Duration(expectedCount-1)*audioInterval
	if (span - expected).Abs() > audioInterval {
		test.t.Errorf("the audio's capture times span %v, expected %v", span, expected)
	}
}

func (test *fixture) checkCount(kind media.Kind, expected int) {
	test.t.Helper()
	if count := len(test.frames[kind]); count != expected {
		test.t.Fatalf("%d %v frames were published, expected %d", count, kind, expected)
	}
}

// checkLiveTimes expects the audio from firstIndex on to be on time, with no more delay than bursts of 1 s need.
func (test *fixture) checkLiveTimes(firstIndex int) {
	test.t.Helper()
	const maxAge, maxLiveDelay = 50 * time.Millisecond, time.Second + audioInterval
	for index, frame := range test.frames[media.Audio][firstIndex:] {
		if age := frame.publishTime.Sub(frame.GetLiveTime()); age > maxAge || frame.LiveDelay > maxLiveDelay {
			test.t.Fatalf("audio frame %d was published %v after its live time with a LiveDelay of %v, expected at most %v and %v",
				firstIndex+index, age, frame.LiveDelay, maxAge, maxLiveDelay)
		}
	}
}

func TestBurstsArePublishedEvenlyInSyncAndWithAWarning(t *testing.T) {
	const burstCount = 8
	test := newFixture(t)
	audio, video := test.addSender(media.Audio, 0, 0), test.addSender(media.MainVideo, 0, 0)
	for range burstCount {
		test.sendBurst(time.Second, audio, video)
		test.advanceTime(time.Second)
	}
	if warning := test.getWarnings(); !strings.Contains(warning, "in bursts, so attendees hear you 1.0 s late") {
		t.Errorf("warning is %q, expected it to name the bursts and their delay", warning)
	}
	test.advanceTime(100 * time.Millisecond)
	test.checkAudioSpacing(burstCount * 50)
	test.checkCount(media.MainVideo, burstCount*25)
	for index, frame := range test.frames[media.Audio] {
		if age := frame.publishTime.Sub(frame.CaptureTime); age > 50*time.Millisecond {
			t.Fatalf("audio frame %d was published %v after its capture time, expected at most 50ms", index, age)
		}
		if frame.SourceTime > startTime.Add(time.Duration(index/50)*time.Second) {
			t.Fatalf("audio frame %d has the source time %v, expected one before its arrival", index, frame.SourceTime.Sub(startTime))
		}
		if offset := test.frames[media.MainVideo][index/2].CaptureTime.Sub(frame.CaptureTime); index%2 == 0 && offset.Abs() > 50*time.Millisecond {
			t.Fatalf("video frame %d is %v from its audio, expected at most 50ms", index/2, offset)
		}
	}
}

// TestRepeatedStallsOfARealTimePublisherKeepTheCaptureTimes expects no delay for the same arrivals without video.
func TestBurstsThatBeginLaterAreDelayedFromTheThird(t *testing.T) {
	test := newFixture(t)
	audio, video := test.addSender(media.Audio, 0, 0), test.addSender(media.MainVideo, 0, 0)
	test.sendFrames(100, audio)
	for range 6 {
		test.advanceTime(time.Second)
		test.sendBurst(time.Second, audio, video)
	}
	test.advanceTime(2 * time.Second)
	test.checkCount(media.Audio, 400)
	test.checkLiveTimes(200)
}

func TestBurstsThatBeginLaterKeepTheRecordingsTimeline(t *testing.T) {
	test := newFixture(t)
	audio, video := test.addSender(media.Audio, 0, 0), test.addSender(media.MainVideo, 0, 0)
	test.sendFrames(100, audio)
	for range 6 {
		test.advanceTime(time.Second)
		test.sendBurst(time.Second, audio, video)
	}
	test.sendFrames(100, audio)
	test.checkCaptureTimes(test.frames[media.Audio], startTime.Add(-audioInterval), audioInterval)
}

func TestBurstsThatBeginLaterArePublishedWholeWithAWarning(t *testing.T) {
	test := newFixture(t)
	audio, video := test.addSender(media.Audio, 0, 0), test.addSender(media.MainVideo, 0, 0)
	test.sendFrames(100, audio)
	for index := range 20 {
		test.advanceTime(time.Second - rtpinput.TimeoutInterval)
		test.sendBurst(time.Second, audio, video)
		test.advanceTime(rtpinput.TimeoutInterval) // HandleTimeout updates the warnings.
		if warning := test.getWarnings(); index >= 2 && !strings.Contains(warning, "sends its audio in bursts") {
			t.Fatalf("warning is %q after burst %d, expected it to name the bursts", warning, index+1)
		}
	}
	test.advanceTime(2 * time.Second)
	test.checkCount(media.Audio, 1100)
	test.checkCount(media.MainVideo, 500)
}

func TestBurstsOfAPublisherThatWasNeverSteadyAreDelayedFromTheThird(t *testing.T) {
	test := newFixture(t)
	audio, video := test.addSender(media.Audio, 0, 0), test.addSender(media.MainVideo, 0, 0)
	test.sendFrames(5, audio)
	for range 6 {
		test.advanceTime(time.Second)
		test.sendBurst(time.Second, audio, video)
	}
	test.advanceTime(2 * time.Second)
	test.checkCount(media.Audio, 305)
	test.checkLiveTimes(105)
}

// ffmpeg starts with 0.5 s at once, and makes up for a stall at 1.05 times real time.
func TestAudioAheadOfTheClockKeepsItsDurationUntilAPause(t *testing.T) {
	test := newFixture(t)
	test.receiver.StartSession(test.now, rtpinput.Publisher{IsFile: true})
	audio, video := test.addSender(media.Audio, 0, 0), test.addSender(media.MainVideo, 0, 0)
	test.sendBurst(520*time.Millisecond, audio, video)
	audio.interval = 19 * time.Millisecond
	test.sendFrames(200, audio)
	audio.interval = audioInterval
	if warning := test.getWarnings(); warning != "" {
		t.Errorf("warning is %q, expected none", warning)
	}
	for range 100 {
		test.deliverPackets(audio.packetize([]byte{0xf8})...)
		test.advanceTime(audioInterval)
	}
	test.checkLastDelay("after a pause", audioInterval, time.Millisecond)
	test.frames[media.Audio] = test.frames[media.Audio][:226]
	test.checkAudioSpacing(226)
}

func TestLongBurstIsPublishedWholeUnlessANewPublisherReplacesIt(t *testing.T) {
	test := newFixture(t)
	audio, video := test.addSender(media.Audio, 0, 0), test.addSender(media.MainVideo, 0, 0)
	test.sendBurst(20*time.Second, audio, video)
	test.advanceTime(21 * time.Second)
	test.checkAudioSpacing(1000)

	test.sendBurst(20*time.Second, audio, video)
	test.receiver.StartSession(test.now, rtpinput.Publisher{})
	test.sendFrames(10, test.addSender(media.Audio, 0, 0))
	test.advanceTime(1100 * time.Millisecond)
	if test.receiver.HasHeldFrames() {
		t.Error("frames are held 1.3 s after a new publisher has started, expected none")
	}
}

func TestEncoderThatIgnoresRealTimeIsRefusedWithTheSetting(t *testing.T) {
	test := newFixture(t)
	audio := test.addSender(media.Audio, 0, 0)
	var err error
	for index := 0; index < 3500 && err == nil; index++ {
		err = test.receiver.HandlePacket(test.now, audio.packetizeNext()[0])
	}
	if err == nil || !strings.Contains(err.Error(), "-re ") {
		t.Errorf("error is %v after 70 s of audio at once, expected one that names -re", err)
	}
}

// On a busy computer each burst takes time to encode, and the encoder falls further behind.
func TestSlowBurstsOfALaggingEncoderAreReported(t *testing.T) {
	test := newFixture(t)
	audio := test.addSender(media.Audio, 0, 0)
	audio.interval = 14 * time.Millisecond
	for range 5 {
		test.sendFrames(50, audio)
		test.advanceTime(400 * time.Millisecond)
	}
	if warning := test.getWarnings(); !strings.Contains(warning, "in bursts") {
		t.Errorf("warning is %q, expected it to name the bursts", warning)
	}
}
