package rtpinput_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

func (test *fixture) startLiveSession() []*liveSource { return test.startSession(rtpinput.Publisher{}) }

func (test *fixture) startSession(publisher rtpinput.Publisher) []*liveSource {
	test.receiver.StartSession(test.now, publisher)
	return []*liveSource{{sender: test.addVoiceSender()}, {sender: test.addSender(media.MainVideo, 0, 0)}}
}

// runQueue delivers sources for duration through a queue whose delay changes linearly from firstDelay to lastDelay.
func (test *fixture) runQueue(duration, firstDelay, lastDelay time.Duration, sources []*liveSource) {
	stepCount := duration / audioInterval
	for step := range stepCount {
		endTime := test.now.Add(-firstDelay - (lastDelay-firstDelay)*step/stepCount)
		for _, source := range sources {
			if source.maxSendCount, _ = slices.BinarySearch(source.captureTimes[source.frameIndex:], endTime); endTime == test.now {
				source.maxSendCount++
			}
		}
		test.runSources(audioInterval, sources)
	}
}

// checkNoStandingDelay expects all frames of sources to be published, and the last at their true capture times and live.
func (test *fixture) checkNoStandingDelay(sources []*liveSource) {
	test.t.Helper()
	test.advanceTime(videoInterval)
	for _, source := range sources {
		test.checkLatestSourceTimes(source)
		last := test.frames[source.kind][source.frameIndex-1]
		if offset := last.GetLiveTime().Sub(source.captureTimes[source.frameIndex-1]); offset.Abs() > 25*time.Millisecond || last.IsRecordingOnly {
			test.t.Errorf("the last %v frame is %v late with IsRecordingOnly %t, expected at most 25ms and false", last.Kind, offset, last.IsRecordingOnly)
		}
	}
}

// checkSkippedAudio expects at most maxDuration of audio to be missing from the live path, and no live packets to overlap.
func (test *fixture) checkSkippedAudio(maxDuration time.Duration) {
	test.t.Helper()
	live := slices.DeleteFunc(slices.Clone(test.frames[media.Audio]), func(frame publishedFrame) bool { return frame.IsRecordingOnly })
	if skipped := time.Duration(len(test.frames[media.Audio])-len(live)) * audioInterval; skipped > maxDuration {
		test.t.Errorf("the live path skipped %v of audio, expected at most %v", skipped, maxDuration)
	}
	for index, frame := range live[1:] {
		if spacing := frame.GetLiveTime().Sub(live[index].GetLiveTime()); spacing < audioInterval/2 {
			test.t.Fatalf("live audio frame %d follows the previous one by %v, expected at least %v", index+1, spacing, audioInterval/2)
		}
	}
}

func TestDrainedQueueLeavesNoStandingDelay(t *testing.T) {
	for _, steadyDuration := range []time.Duration{0, 3 * time.Second} {
		for _, queueDelay := range []time.Duration{120 * time.Millisecond, 600 * time.Millisecond, 1500 * time.Millisecond} {
			for _, drainDuration := range []time.Duration{0, 10 * time.Second} {
				t.Run(fmt.Sprint(steadyDuration, queueDelay, drainDuration), func(t *testing.T) {
					test := newFixture(t)
					sources := test.startLiveSession()
					test.runQueue(steadyDuration, 0, 0, sources)
					test.runQueue(6*time.Second, queueDelay, queueDelay, sources)
					test.runQueue(drainDuration, queueDelay, 0, sources)
					test.runQueue(5*time.Second, 0, 0, sources)
					test.checkSkippedAudio(queueDelay + 5*audioInterval)
					test.checkNoStandingDelay(sources)
				})
			}
		}
	}
}

// stallProcess lets sources capture for duration, without a call of the receiver.
func (test *fixture) stallProcess(duration time.Duration, sources []*liveSource) {
	idle := newFixture(test.t)
	idle.now = test.now
	for _, source := range sources {
		source.maxSendCount = 0
	}
	idle.runSources(duration, sources)
	test.now = idle.now
}

func TestProcessStallBeforeTheFirstPacketLeavesNoStandingDelay(t *testing.T) {
	for _, isTimeoutFirst := range []bool{false, true} {
		test := newFixture(t)
		sources := test.startLiveSession()
		if test.stallProcess(3*time.Second, sources); isTimeoutFirst {
			testutil.CheckNoError(t, test.receiver.HandleTimeout(test.now))
		}
		test.runQueue(5*time.Second, 0, 0, sources)
		test.checkNoStandingDelay(sources)
	}
}

func TestSocketDelayOfTheFirstPacketLeavesNoStandingDelay(t *testing.T) {
	test := newFixture(t)
	test.receiver.StartSession(test.now, rtpinput.Publisher{})
	audio := test.addVoiceSender()
	for socketDelay := time.Second; socketDelay > 0; socketDelay -= audioInterval {
		testutil.CheckNoError(t, test.receiver.HandleQueuedPacket(test.now, audio.packetizeNext()[0], socketDelay))
	}
	test.sendFrames(250, audio)
	test.checkCount(media.Audio, audio.frameIndex)
}

func TestReconnectionKeepsTheBacklogOfAStallBeforeTheFirstPacket(t *testing.T) {
	test := newFixture(t)
	previous := test.startLiveSession()
	test.stallProcess(6*time.Second, previous)
	test.runQueue(audioInterval, 0, 0, previous)
	sources := test.startLiveSession()
	test.runQueue(5*time.Second, 0, 0, sources)
	for index, source := range sources {
		test.checkCount(source.kind, previous[index].frameIndex+source.frameIndex)
	}
}

func TestLeadOfAReplacedFileLeavesNoStandingDelay(t *testing.T) {
	for _, isFile := range []bool{false, true} {
		test := newFixture(t)
		file := test.startSession(rtpinput.Publisher{IsFile: isFile})
		test.sendBurst(800*time.Millisecond, file[0].sender, file[1].sender)
		sources := test.startLiveSession()
		test.runQueue(5*time.Second, 0, 0, sources)
		test.checkCount(media.Audio, file[0].frameIndex+sources[0].frameIndex)
	}
}

func TestConsecutiveFilesAheadOfTheClockAreNotSkipped(t *testing.T) {
	test := newFixture(t)
	for range 2 {
		file := test.startSession(rtpinput.Publisher{IsFile: true})
		test.sendBurst(480*time.Millisecond, file[0].sender, file[1].sender)
		file[0].interval = 19 * time.Millisecond
		test.sendFrames(400, file[0].sender)
	}
	test.checkSkippedAudio(0)
}

func TestFileThatMakesUpForAStallIsNotSkipped(t *testing.T) {
	for _, initialLead := range []time.Duration{0, 120 * time.Millisecond} {
		test := newFixture(t)
		test.receiver.StartSession(test.now, rtpinput.Publisher{IsFile: true})
		audio := test.addVoiceSender()
		test.sendBacklog(initialLead, audio)
		audio.interval = 19 * time.Millisecond // ffmpeg makes up for its handshake in the same way.
		test.sendFrames(300, audio)
		test.advanceTime(time.Second)
		test.sendFrames(1000, audio)
		audio.interval = audioInterval
		test.sendFrames(500, audio)
		test.checkSkippedAudio(0)
	}
}

func TestDrainedQueueLeavesAtMostTheInitialLead(t *testing.T) {
	test := newFixture(t)
	sources := test.startLiveSession()
	test.runSources(300*time.Millisecond, sources)
	test.runQueue(3*time.Second, 0, 0, sources)
	test.runQueue(4*time.Second, time.Second, time.Second, sources)
	test.runQueue(5*time.Second, 0, 0, sources)
	test.advanceTime(300 * time.Millisecond)
	test.checkCount(media.Audio, sources[0].frameIndex)
}

func TestInitialBacklogOfALiveEncoderLeavesNoStandingDelay(t *testing.T) {
	test := newFixture(t)
	sources := test.startLiveSession()
	test.runQueue(time.Second, time.Second, time.Second, sources)
	test.runQueue(10*time.Second, 0, 0, sources)
	test.checkNoStandingDelay(sources)
}
