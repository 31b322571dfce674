package rtpinput_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
)

// sendInterleaved delivers duration of each sender's media in real time.
func (test *fixture) sendInterleaved(duration time.Duration, senders ...*sender) {
	for elapsed := time.Duration(0); elapsed < duration; elapsed += audioInterval {
		for _, sender := range senders {
			if elapsed%sender.interval == 0 {
				test.deliverPackets(sender.packetizeNext()...)
			}
		}
		test.advanceTime(audioInterval)
	}
}

func TestVideoAfterAPauseOfAllTracksHasItsTrueTime(t *testing.T) {
	const sendDuration, pauseDuration = 2 * time.Second, 3 * time.Second
	for name, input := range map[string]struct{ isVideoFirst, hasBacklog bool }{
		"stopped clock": {false, false}, "stopped clock, video first": {true, false}, "backlog": {false, true}, "backlog, video first": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			test := newFixture(t)
			senders := []*sender{test.addSender(media.Audio, 0, 0), test.addSender(media.MainVideo, 0, 0), test.addSender(media.ThumbnailVideo, 0, 0)}
			test.sendInterleaved(sendDuration, senders...)
			mainCount, thumbnailCount, expectedTime := len(test.frames[media.MainVideo]), len(test.frames[media.ThumbnailVideo]), test.now
			test.advanceTime(pauseDuration)
			if input.isVideoFirst {
				senders[0], senders[2] = senders[2], senders[0]
			}
			if input.hasBacklog {
				for _, sender := range senders {
					test.sendBacklog(pauseDuration, sender)
				}
			} else {
				expectedTime = test.now
			}
			test.sendInterleaved(sendDuration, senders...)
			test.checkCount(media.MainVideo, senders[1].frameIndex)
			test.checkCaptureTimes(test.frames[media.MainVideo][mainCount:], expectedTime, videoInterval)
			test.checkCaptureTimes(test.frames[media.ThumbnailVideo][thumbnailCount:], expectedTime, videoInterval)
			// Without a backlog that catches up, the frame can also have waited throughout the pause.
			first := test.frames[media.MainVideo][mainCount]
			if offset := first.SourceTime.Sub(startTime.Add(sendDuration)); offset.Abs() > 10*time.Millisecond {
				t.Errorf("SourceTime of the first resumed frame has an error of %v, expected at most 10ms", offset)
			}
			if offset := first.LatestSourceTime.Sub(expectedTime); offset.Abs() > 10*time.Millisecond {
				t.Errorf("LatestSourceTime of the first resumed frame has an error of %v, expected at most 10ms", offset)
			}
		})
	}
}

func TestLateVideoIsPublishedWhenItsSessionEnds(t *testing.T) {
	test := newFixture(t)
	audio, video := test.addSender(media.Audio, 0, 0), test.addSender(media.MainVideo, 0, 0)
	test.sendInterleaved(2*time.Second, audio, video)
	test.advanceTime(500 * time.Millisecond)
	test.sendFrames(2, video)
	if test.receiver.HasHeldFrames() {
		test.receiver.PublishHeldFrames(test.now)
	}
	test.checkCount(media.MainVideo, video.frameIndex)
}

func TestShortResumptionBetweenStoppedClocksHasItsTrueTime(t *testing.T) {
	checkShortResumption(t, 140*time.Millisecond)
}

func TestResumptionOfTwoPacketsHasItsTrueTime(t *testing.T) {
	checkShortResumption(t, 2*audioInterval)
}

func checkShortResumption(t *testing.T, duration time.Duration) {
	t.Helper()
	test := newFixture(t)
	audio, video := test.addSender(media.Audio, 0, 0), test.addSender(media.MainVideo, 0, 0)
	test.sendInterleaved(2*time.Second, audio, video)
	test.advanceTime(3 * time.Second)
	resumeTime := test.now
	test.sendInterleaved(duration, audio, video)
	test.advanceTime(1500 * time.Millisecond)
	test.sendInterleaved(2*time.Second, audio, video)
	test.checkCaptureTimes(test.frames[media.Audio][100:][:duration/audioInterval], resumeTime.Add(-audioInterval), audioInterval)
	test.checkCaptureTimes(test.frames[media.MainVideo][50:][:duration/videoInterval], resumeTime, videoInterval)
}

func TestVideoWithoutAudioAfterAStoppedClockHasItsTrueTime(t *testing.T) {
	test := newFixture(t)
	video := test.addSender(media.MainVideo, 0, 0)
	test.sendFrames(50, video)
	test.advanceTime(3 * time.Second)
	resumeTime := test.now
	test.sendFrames(50, video)
	test.checkCaptureTimes(test.frames[media.MainVideo][50:], resumeTime, videoInterval)
}
