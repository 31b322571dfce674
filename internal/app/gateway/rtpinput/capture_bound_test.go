package rtpinput_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

func (test *fixture) addVoiceSender() *sender {
	audio := test.addSender(media.Audio, 0, 0)
	testutil.CheckNoError(test.t, audio.header.SetExtension(levelExtensionID, []byte{20}))
	return audio
}

// liveSource is a track whose true capture times are known. Its frames wait until the sender delivers them.
type liveSource struct {
	*sender
	mediaTime    time.Duration
	captureTimes []clock.Instant
	isStopped    bool
	// maxSendCount is the number of frames that it may deliver in each audioInterval.
	maxSendCount int
}

func (test *fixture) runSources(duration time.Duration, sources []*liveSource) {
	for range duration / audioInterval {
		for _, source := range sources {
			if !source.isStopped {
				if source.kind == media.Audio {
					source.captureTimes = append(source.captureTimes, test.now.Add(-audioInterval))
				} else if source.mediaTime%source.interval == 0 {
					source.captureTimes = append(source.captureTimes, test.now)
				}
				source.mediaTime += audioInterval
			}
			for range min(source.maxSendCount, len(source.captureTimes)-source.frameIndex) {
				test.deliverPackets(source.packetizeNext()...)
			}
		}
		test.advanceTime(audioInterval)
	}
}

func (test *fixture) checkLatestSourceTimes(source *liveSource) {
	test.t.Helper()
	frames := slices.DeleteFunc(test.frames[source.kind], func(frame publishedFrame) bool { return frame.Repeat != media.Original })
	if len(frames) != source.frameIndex {
		test.t.Fatalf("%d %v frames were published, expected %d", len(frames), source.kind, source.frameIndex)
	}
	for index, frame := range frames {
		if excess := source.captureTimes[index].Sub(max(frame.LatestSourceTime, frame.GetSourceTime())); excess > 0 {
			test.t.Fatalf("%v frame %d was captured %v after its latest source time, expected at most 0s", frame.Kind, index, excess)
		}
	}
}

func TestNoFrameWasCapturedAfterItsLatestSourceTime(t *testing.T) {
	kindSets := [][]media.Kind{{media.Audio}, {media.MainVideo}, {media.Audio, media.MainVideo}, {media.MainVideo, media.Audio}}
	for seed := range 200 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, test := rand.New(rand.NewPCG(uint64(seed), 0)), newFixture(t)
			var sources []*liveSource
			for _, kind := range kindSets[seed%len(kindSets)] {
				if kind == media.Audio {
					sources = append(sources, &liveSource{sender: test.addVoiceSender()})
				} else {
					sources = append(sources, &liveSource{sender: test.addSender(kind, 0, 0)})
				}
			}
			for range 25 {
				for _, source := range sources {
					source.isStopped, source.maxSendCount = random.IntN(3) == 0, []int{0, 1, 2, 1000, 1000}[random.IntN(5)]
					if random.IntN(4) > 0 {
						source.isStopped, source.maxSendCount = sources[0].isStopped, sources[0].maxSendCount
					}
				}
				test.runSources(audioInterval<<random.IntN(8), sources)
			}
			test.advanceTime(30 * time.Second)
			for _, source := range sources {
				test.checkLatestSourceTimes(source)
			}
		})
	}
}

func TestBacklogThatCatchesUpHasCertainSourceTimes(t *testing.T) {
	for _, kind := range []media.Kind{media.Audio, media.MainVideo} {
		for _, steadyCount := range []int{3, 100} {
			for _, stallDuration := range []time.Duration{400 * time.Millisecond, 3 * time.Second} {
				test := newFixture(t)
				sender := test.addSender(kind, 0, 0)
				test.sendFrames(steadyCount, sender)
				test.advanceTime(stallDuration)
				test.sendBacklog(stallDuration, sender)
				test.sendFrames(50, sender)
				test.checkCount(kind, sender.frameIndex)
				for index, frame := range test.frames[kind] {
					if span := frame.LatestSourceTime.Sub(frame.SourceTime); span > videoInterval {
						t.Fatalf("after a stall of %v from frame %d, %v frame %d has a span of %v, expected at most %v", stallDuration, steadyCount, kind, index, span, videoInterval)
					}
				}
			}
		}
	}
}

func TestTimestampJumpAfterAStoppedClockProvesNoBacklog(t *testing.T) {
	test := newFixture(t)
	audio := test.addVoiceSender()
	test.sendFrames(100, audio)
	test.advanceTime(3 * time.Second)
	expectedTime := test.now.Add(-audioInterval)
	test.sendFrames(3, audio)
	audio.header.Timestamp += 3 * 48_000
	test.sendFrames(10, audio)
	if offset := test.frames[media.Audio][100].LatestSourceTime.Sub(expectedTime); offset != 0 {
		t.Errorf("LatestSourceTime of the first resumed frame has an error of %v, expected 0s", offset)
	}
}

func TestOldestHeldTimeIncludesLateAudio(t *testing.T) {
	test := newFixture(t)
	audio := test.addVoiceSender()
	test.sendFrames(100, audio)
	expectedTime := test.now.Add(-audioInterval)
	test.advanceTime(time.Second)
	test.sendFrames(2, audio)
	test.advanceTime(2 * time.Second)
	if actual := test.receiver.GetOldestHeldTime(); actual != expectedTime {
		t.Errorf("the oldest held time is %d, expected %d", actual, expectedTime)
	}
}

func (test *fixture) checkSourceSpans(kind media.Kind) {
	test.t.Helper()
	for index, frame := range test.frames[kind] {
		if span := frame.LatestSourceTime.Sub(frame.SourceTime); span > 2*videoInterval {
			test.t.Fatalf("%v frame %d has a span of %v, expected at most %v", kind, index, span, 2*videoInterval)
		}
	}
}

func TestSocketDelayBoundsABacklogThatDoesNotCatchUp(t *testing.T) {
	for _, kind := range []media.Kind{media.Audio, media.MainVideo} {
		test := newFixture(t)
		sender := test.addSender(kind, 0, 0)
		test.sendFrames(100, sender)
		test.now = test.now.Add(8 * time.Second)
		for socketDelay := 8 * time.Second; socketDelay > 5*time.Second; socketDelay -= sender.interval {
			for _, packet := range sender.packetizeNext() {
				testutil.CheckNoError(t, test.receiver.HandleQueuedPacket(test.now, packet, socketDelay))
			}
		}
		test.receiver.PublishHeldFrames(test.now)
		test.checkCount(kind, sender.frameIndex)
		test.checkSourceSpans(kind)
	}
}

func TestNextBurstBoundsTheBacklogOfABurstyEncoder(t *testing.T) {
	const burstDuration = 480 * time.Millisecond
	test := newFixture(t)
	audio, video := test.addVoiceSender(), test.addSender(media.MainVideo, 0, 0)
	for index := range 20 {
		sendTime := startTime.Add(time.Duration(index) * burstDuration)
		if index == 10 {
			sendTime = sendTime.Add(1300 * time.Millisecond)
		}
		test.advanceTime(sendTime.Sub(test.now))
		test.sendBurst(burstDuration, audio, video)
	}
	test.advanceTime(time.Second)
	test.checkCount(media.Audio, audio.frameIndex)
	test.checkSourceSpans(media.Audio)
	test.checkSourceSpans(media.MainVideo)
}

// A span of over media.MaxErrorBound beside a command makes an export omit the frame and exit with 1.
func TestBurstThatArrivesInPartsHasCertainSourceTimes(t *testing.T) {
	const partInterval, settledCount = 15 * time.Millisecond, 200
	test := newFixture(t)
	audio := test.addVoiceSender()
	for range 10 {
		for _, count := range []time.Duration{1, 1, 1, 15, 16, 16} {
			test.sendBacklog(count*audioInterval, audio)
			test.advanceTime(partInterval)
		}
		test.advanceTime(time.Second - 6*partInterval)
	}
	test.checkCount(media.Audio, audio.frameIndex)
	test.checkLiveTimes(settledCount)
	for burst := range slices.Chunk(test.frames[media.Audio][settledCount:], 50) {
		uncertain := slices.DeleteFunc(burst, func(frame publishedFrame) bool {
			return frame.LatestSourceTime.Sub(frame.SourceTime) <= media.MaxErrorBound/2
		})
		if duration := time.Duration(len(uncertain)) * audioInterval; duration > media.MaxErrorBound/2 {
			t.Fatalf("%v of a burst have uncertain source times, expected at most %v", duration, media.MaxErrorBound/2)
		}
	}
}

func TestNextBurstBoundsALateBurstOfAFileAheadOfTheClock(t *testing.T) {
	test := newFixture(t)
	audio := test.addVoiceSender()
	test.sendBacklog(6*time.Second, audio)
	for _, milliseconds := range []time.Duration{1000, 1000, 1000, 1000, 1300, 700, 1000} {
		test.advanceTime(milliseconds * time.Millisecond)
		test.sendBacklog(time.Second, audio)
	}
	test.advanceTime(10 * time.Second)
	test.checkCount(media.Audio, audio.frameIndex)
	test.checkSourceSpans(media.Audio)
}
