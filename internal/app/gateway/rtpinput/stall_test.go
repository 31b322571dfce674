package rtpinput_test

import (
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

// sendBacklog delivers duration of the sender's media at once.
func (test *fixture) sendBacklog(duration time.Duration, sender *sender) {
	for range duration / sender.interval {
		test.deliverPackets(sender.packetizeNext()...)
	}
}

// checkCaptureTimes checks that frames were captured at interval from firstTime on.
func (test *fixture) checkCaptureTimes(frames []publishedFrame, firstTime clock.Instant, interval time.Duration) {
	test.t.Helper()
	for index, frame := range frames {
		if offset := frame.CaptureTime.Sub(firstTime.Add(time.Duration(index) * interval)); offset.Abs() > 10*time.Millisecond {
			test.t.Fatalf("%v frame %d has a capture time error of %v, expected at most 10ms", frame.Kind, index, offset)
		}
	}
}

func TestRepeatedStallsOfARealTimePublisherKeepTheCaptureTimes(t *testing.T) {
	for _, countBetweenStalls := range []int{0, 25} {
		test := newFixture(t)
		audio := test.addSender(media.Audio, 0, 0)
		test.sendFrames(100, audio)
		for range 6 {
			test.advanceTime(time.Second)
			test.sendBacklog(time.Second, audio)
			test.sendFrames(countBetweenStalls, audio)
		}
		if warning := test.getWarnings(); !strings.Contains(warning, "in bursts, so attendees may miss") {
			t.Errorf("warning is %q, expected it to name the bursts and their effect", warning)
		}
		test.sendFrames(100, audio)
		test.checkCount(media.Audio, 500+6*countBetweenStalls)
		test.checkCaptureTimes(test.frames[media.Audio], startTime.Add(-audioInterval), audioInterval)
	}
}

func TestEncoderStallsAtTheStartOfASessionAddNoLastingDelay(t *testing.T) {
	const stallCount, stallDuration = 4, 300 * time.Millisecond
	test := newFixture(t)
	audio := test.addSender(media.Audio, 0, 0)
	testutil.CheckNoError(t, audio.header.SetExtension(levelExtensionID, []byte{20}))
	for range stallCount {
		test.sendFrames(2, audio)
		test.advanceTime(stallDuration)
		test.sendBacklog(stallDuration, audio)
	}
	test.sendFrames(1000, audio)
	lastIndex := len(test.frames[media.Audio]) - 1
	arrivalTime := startTime.Add(time.Duration(lastIndex) * audioInterval)
	if delay := test.frames[media.Audio][lastIndex].publishTime.Sub(arrivalTime); delay > audioInterval {
		t.Errorf("after 20s of steady audio, a frame is published %v after its arrival, expected at most %v", delay, audioInterval)
	}
}

func TestStallsOfAPublisherWithVideoKeepTheCaptureTimes(t *testing.T) {
	for name, input := range map[string]struct {
		layerCount, countBetweenStalls int
		isProcessStalled               bool
	}{"this process": {1, 0, true}, "steady between stalls": {1, 25, false}, "simulcast": {2, 0, false}} {
		t.Run(name, func(t *testing.T) {
			test := newFixture(t)
			audio := test.addSender(media.Audio, 0, 0)
			for range input.layerCount {
				test.deliverPackets(test.addSender(media.MainVideo, 0, 0).packetizeNext()...)
			}
			test.sendFrames(100, audio)
			for index := range 8 {
				if input.isProcessStalled {
					// The timer runs before the backlog is read in the first stalls, and not in the others.
					if test.now = test.now.Add(time.Second); index < 4 {
						testutil.CheckNoError(t, test.receiver.HandleTimeout(test.now))
					}
				} else {
					test.advanceTime(time.Second)
				}
				test.sendBacklog(time.Second, audio)
				test.sendFrames(input.countBetweenStalls, audio)
			}
			test.sendFrames(100, audio)
			test.checkCaptureTimes(test.frames[media.Audio], startTime.Add(-audioInterval), audioInterval)
		})
	}
}

func TestStallWithinABacklogKeepsTheCaptureTimes(t *testing.T) {
	test := newFixture(t)
	audio := test.addSender(media.Audio, 0, 0)
	test.sendFrames(100, audio)
	test.advanceTime(time.Second)
	test.sendBacklog(100*time.Millisecond, audio)
	test.advanceTime(2 * time.Second)
	test.sendBacklog(2900*time.Millisecond, audio)
	test.sendFrames(100, audio)
	test.checkCount(media.Audio, 350)
	test.checkCaptureTimes(test.frames[media.Audio], startTime.Add(-audioInterval), audioInterval)
}

func TestAudioThatResumesAfterAStoppedClockHasItsTrueTime(t *testing.T) {
	test := newFixture(t)
	audio := test.addSender(media.Audio, 0, 0)
	test.sendFrames(100, audio)
	test.advanceTime(3 * time.Second)
	resumeTime := test.now
	test.sendFrames(100, audio)
	test.checkCount(media.Audio, 200)
	resumed := test.frames[media.Audio][100:]
	test.checkCaptureTimes(resumed, resumeTime.Add(-audioInterval), audioInterval)
	if age := resumed[0].publishTime.Sub(resumed[0].CaptureTime); age > 200*time.Millisecond {
		t.Errorf("the first resumed frame was published at an age of %v, expected at most 200ms", age)
	}
}

func TestJitteryAudioAfterAStoppedClockHasItsTrueTime(t *testing.T) {
	test := newFixture(t)
	audio := test.addSender(media.Audio, 0, 0)
	test.sendFrames(100, audio)
	test.advanceTime(3 * time.Second)
	resumeTime := test.now
	for range 20 {
		test.advanceTime(100 * time.Millisecond)
		test.sendBacklog(100*time.Millisecond, audio)
	}
	test.checkCount(media.Audio, 200)
	test.checkCaptureTimes(test.frames[media.Audio][100:], resumeTime, audioInterval)
}

func TestLateAudioIsPublishedWhenItsSessionEnds(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		test := newFixture(t)
		audio := test.addSender(media.Audio, 0, 0)
		test.sendFrames(100, audio)
		test.advanceTime(time.Second)
		test.sendFrames(3, audio)
		if isReplaced {
			test.receiver.StartSession(test.now, rtpinput.Publisher{})
		} else if test.receiver.HasHeldFrames() {
			test.receiver.PublishHeldFrames(test.now)
		}
		test.checkCount(media.Audio, 103)
	}
}

// After a stall of the process, the timer and the tracks' readers run in any order.
func TestVideoBacklogThatIsReadLastIsWholeAndKeepsItsTimes(t *testing.T) {
	const stallDuration = 5 * time.Second
	test := newFixture(t)
	audio, video, thumbnail := test.addSender(media.Audio, 0, 0), test.addSender(media.MainVideo, 0, 0), test.addSender(media.ThumbnailVideo, 0, 0)
	test.sendFrames(keyFrameDistance+1, video, thumbnail)
	interrupted := video.packetize(padFrame(clipPayloads[media.MainVideo][video.frameIndex], 5000))
	video.frameIndex++
	test.deliverPackets(interrupted[0])
	test.now = test.now.Add(stallDuration)
	test.deliverPackets(audio.packetizeNext()...)
	test.advanceTime(10 * time.Millisecond)
	test.sendBacklog(stallDuration, thumbnail)
	test.deliverPackets(interrupted[1:]...)
	test.sendBacklog(stallDuration, video)
	test.checkCount(media.MainVideo, video.frameIndex)
	test.checkCaptureTimes(test.frames[media.MainVideo][keyFrameDistance+2:], startTime.Add((keyFrameDistance+2)*videoInterval), videoInterval)
}
