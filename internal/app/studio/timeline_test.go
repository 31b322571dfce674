package studio

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/clip"
	"example.com/meshrelay/internal/testbed/testutil"
)

const (
	simulationStart = clock.Instant(time.Hour)
	simulationStep  = 5 * time.Millisecond
	// maxDatingError is the error of a source time that the tests accept, as part of the encoder's own delay.
	maxDatingError = 50 * time.Millisecond
)

var frameIntervals = [trackCount]time.Duration{20 * time.Millisecond, 40 * time.Millisecond}

// numberedPacket is a packet whose true capture time is known.
type numberedPacket struct {
	inputPacket
	captureTime clock.Instant
}

// simulatedQueue passes packets at a multiple of the media's rate.
type simulatedQueue struct {
	packets      []numberedPacket
	speedPercent time.Duration
	credit       time.Duration
}

// takeDuePackets advances the queue by simulationStep. Each track's packet costs its interval divided by sharedTrackCount.
func (queue *simulatedQueue) takeDuePackets(sharedTrackCount time.Duration) (due []numberedPacket) {
	queue.credit += simulationStep * queue.speedPercent / 100
	for len(queue.packets) > 0 && queue.credit > 0 {
		queue.credit -= frameIntervals[queue.packets[0].kind] / sharedTrackCount
		due, queue.packets = append(due, queue.packets[0]), queue.packets[1:]
	}
	queue.credit = min(queue.credit, 0)
	return due
}

// simulatedStudio runs an encoder, its link, the timeline, two transcoders and the receiver on a virtual clock.
type simulatedStudio struct {
	t   *testing.T
	now clock.Instant
	// encoderTime has run since the encoder's start, and timestampBase is subtracted from it in the timestamps.
	encoderTime, timestampBase time.Duration
	// timestampErrors is added to the timestamps of each track.
	timestampErrors  [trackCount]time.Duration
	isEncoderStopped bool
	trackStarts      [trackCount]time.Duration
	frameIntervals   [trackCount]time.Duration
	// audioPacketDuration is the duration that each audio packet declares, around its frame at the end.
	audioPacketDuration time.Duration
	// trackDelays is for how long the encoder holds each track's packets, which wait in delayed.
	trackDelays    [trackCount]time.Duration
	delayed        []numberedPacket
	transportDelay time.Duration
	link           simulatedQueue
	transcoders    [trackCount]simulatedQueue
	publisher      *framePublisher
	receiver       *rtpinput.Receiver
	captureTimes   [trackCount][]clock.Instant
	frames         [trackCount][]media.Frame
	// lastRepetition is the last repeated key frame of the main video.
	lastRepetition media.Frame
	// isAired has, for each of frames, whether gate had it on air when it was published.
	isAired [trackCount][]bool
	// liveAges has the time from the live time of each of frames to its publication.
	liveAges [trackCount][]time.Duration
	gate     livechunk.Gate
	// changeTimes are the times of the commands, which alternately bring the speaker on air and take them off.
	changeTimes  []clock.Instant
	pictures     [][]byte
	audioPayload []byte
}

func newSimulatedStudio(t *testing.T) *simulatedStudio {
	test := &simulatedStudio{t: t, now: simulationStart, frameIntervals: frameIntervals, audioPayload: []byte{0xf8, 0xff, 0xfe}}
	for _, frame := range clip.LoadFrames(0) {
		if frame.Kind == media.MainVideo {
			test.pictures = append(test.pictures, frame.Payload)
		}
	}
	test.receiver = rtpinput.NewReceiver(rtpinput.Config{GetOnAirStart: test.getOnAirStart, SendFeedback: func(rtcp.Packet) {}, PublishFrame: func(frame media.Frame) {
		if age := test.now.Sub(frame.GetLiveTime()); frame.Repeat != media.Original && age > time.Second {
			t.Errorf("a repetition is %v old, expected none within a backlog", age)
		}
		if frame.Repeat != media.Original && frame.IsKey && frame.Kind == media.MainVideo {
			test.lastRepetition = frame
		}
		if kind := trackKind(min(frame.Kind, 1)); frame.Repeat == media.Original && frame.Kind != media.ThumbnailVideo {
			test.frames[kind] = append(test.frames[kind], frame)
			test.liveAges[kind] = append(test.liveAges[kind], test.now.Sub(frame.GetLiveTime()))
			test.isAired[kind] = append(test.isAired[kind], test.gate.GetMark(frame.Kind, frame.GetSourceTime()) == media.OnAir)
		}
	}})
	test.receiver.StartSession(test.now, rtpinput.Publisher{IsTranscoded: true})
	test.publisher = &framePublisher{timeline: &timeline{connectTime: test.now}, logger: slog.New(slog.DiscardHandler)}
	test.gate.SetState(test.now, livechunk.StageState{Phase: control.Live})
	test.endFaults()
	return test
}

func (test *simulatedStudio) endFaults() {
	test.isEncoderStopped, test.link.speedPercent, test.transcoders[audioTrack].speedPercent, test.transcoders[videoTrack].speedPercent = false, 100_000, 5000, 400
}

// selectLoudAudio replaces the silence, during which a delay shrinks.
func (test *simulatedStudio) selectLoudAudio() {
	frames := slices.DeleteFunc(slices.Clone(clip.LoadFrames(0)), func(frame clip.Frame) bool { return frame.Kind != media.Audio })
	test.audioPayload = slices.MinFunc(frames, func(first, second clip.Frame) int { return int(first.Level) - int(second.Level) }).Payload
}

func (test *simulatedStudio) toggleStage() {
	test.changeTimes = append(test.changeTimes, test.now)
	test.gate.SetState(test.now, livechunk.StageState{Phase: control.Live, IsOnStage: len(test.changeTimes)%2 == 1})
}

func (test *simulatedStudio) getOnAirStart() clock.Instant {
	if count := len(test.changeTimes); count%2 == 1 {
		return test.changeTimes[count-1]
	}
	return clock.Never
}

func (test *simulatedStudio) advanceTime(duration time.Duration) {
	for range duration / simulationStep {
		test.captureFrames()
		test.delayed = slices.DeleteFunc(test.delayed, func(packet numberedPacket) bool {
			isDue := test.now.Sub(packet.captureTime) >= test.trackDelays[packet.kind]
			if isDue {
				test.link.packets = append(test.link.packets, packet)
			}
			return isDue
		})
		for _, packet := range test.link.takeDuePackets(2) {
			test.publisher.timeline.addPacket(test.now, test.transportDelay, &packet.inputPacket)
			test.transcoders[packet.kind].packets = append(test.transcoders[packet.kind].packets, packet)
		}
		for kind := range trackCount {
			if test.publisher.timeline.getStartHold(test.now) > 0 {
				break
			}
			for _, packet := range test.transcoders[kind].takeDuePackets(1) {
				frame := outputFrame{[trackCount]uint16{audioPID, mainPID}[kind], packet.decodingTime, packet.payload}
				testutil.CheckNoError(test.t, test.publisher.passFrame(test.now, test.receiver, frame))
			}
		}
		test.now = test.now.Add(simulationStep)
		testutil.CheckNoError(test.t, test.receiver.HandleTimeout(test.now))
	}
}

func (test *simulatedStudio) captureFrames() {
	if test.isEncoderStopped {
		return
	}
	for kind, interval := range test.frameIntervals {
		if test.encoderTime%interval == 0 && test.encoderTime >= test.trackStarts[kind] {
			packet := inputPacket{kind: trackKind(kind), decodingTime: test.encoderTime - test.timestampBase + test.timestampErrors[kind], payload: test.audioPayload}
			if packet.kind == videoTrack {
				packet.payload = test.pictures[len(test.captureTimes[kind])%len(test.pictures)]
			} else {
				packet.presentationOffset, packet.duration = -test.audioPacketDuration, test.audioPacketDuration
			}
			captureTime := test.now.Add(-test.transportDelay)
			test.delayed, test.captureTimes[kind] = append(test.delayed, numberedPacket{packet, captureTime}), append(test.captureTimes[kind], captureTime)
		}
	}
	test.encoderTime += simulationStep
}

// isOnAir reports whether the speaker was on air at all times from start to end.
func (test *simulatedStudio) isOnAir(start, end clock.Instant) bool {
	startIndex, _ := slices.BinarySearch(test.changeTimes, start+1)
	endIndex, _ := slices.BinarySearch(test.changeTimes, end+1)
	return startIndex == endIndex && startIndex%2 == 1
}

// checkFrames expects every frame, each with a span that holds its capture, and none on air that was captured off air.
func (test *simulatedStudio) checkFrames() {
	test.t.Helper()
	test.isEncoderStopped = true
	test.advanceTime(30 * time.Second)
	for kind, frames := range test.frames {
		if len(frames) != len(test.captureTimes[kind]) {
			test.t.Fatalf("track %d has %d frames, expected %d", kind, len(frames), len(test.captureTimes[kind]))
		}
		for index, frame := range frames {
			captureTime := test.captureTimes[kind][index]
			if frame.GetSourceTime().Sub(captureTime) > maxDatingError || captureTime.Sub(frame.LatestSourceTime) > maxDatingError {
				test.t.Fatalf("frame %d of track %d is dated from %v to %v after its capture, expected a span that holds 0s",
					index, kind, frame.GetSourceTime().Sub(captureTime), frame.LatestSourceTime.Sub(captureTime))
			}
			if test.isAired[kind][index] && !test.isOnAir(captureTime, captureTime) && !test.isOnAir(captureTime.Add(maxDatingError), captureTime.Add(maxDatingError)) {
				test.t.Fatalf("frame %d of track %d is on air, expected off air as at its capture", index, kind)
			}
		}
	}
}

// checkSpans expects the frames that were captured from startTime on to have a certain source time, so that no command withholds them.
func (test *simulatedStudio) checkSpans(startTime clock.Instant) {
	test.t.Helper()
	for kind, frames := range test.frames {
		for index, frame := range frames {
			if span := frame.LatestSourceTime.Sub(frame.GetSourceTime()); test.captureTimes[kind][index] >= startTime && span > maxDatingError {
				test.t.Fatalf("frame %d of track %d has a span of %v, expected at most %v", index, kind, span, maxDatingError)
			}
		}
	}
}

func TestEachFrameIsDatedThroughBacklogsStallsAndLateTracks(t *testing.T) {
	for seed := range 100 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, test := rand.New(rand.NewPCG(uint64(seed), 0)), newSimulatedStudio(t)
			getDuration := func(maxSeconds int) time.Duration {
				return time.Duration(1+random.IntN(10*maxSeconds)) * time.Second / 10
			}
			test.trackStarts[random.IntN(int(trackCount))] = time.Duration(random.IntN(3)*5) * time.Second
			test.transportDelay = time.Duration(random.IntN(3)) * 200 * time.Millisecond
			hasClockStops := seed%4 == 0
			test.advanceTime(time.Second)
			for range 5 {
				switch fault, speedPercent := random.IntN(4), []time.Duration{0, 0, 30, 60, 95}[random.IntN(5)]; {
				case fault < int(trackCount):
					test.transcoders[fault].speedPercent = speedPercent
				case fault == 2 && hasClockStops:
					test.isEncoderStopped = true
				default:
					test.link.speedPercent = speedPercent
				}
				test.advanceTime(getDuration(5))
				test.toggleStage()
				test.advanceTime(getDuration(2))
				test.endFaults()
				test.link.speedPercent = []time.Duration{100, 110, 200, 100_000}[random.IntN(4)]
				test.advanceTime(getDuration(4))
				test.toggleStage()
				test.advanceTime(getDuration(2))
			}
			test.endFaults()
			test.advanceTime(time.Second)
			recoveryTime := test.now
			test.advanceTime(5 * time.Second)
			if test.checkFrames(); !hasClockStops {
				test.checkSpans(recoveryTime)
			}
		})
	}
}

func TestBacklogThatCatchesUpHasTrueTimesInBothTracks(t *testing.T) {
	for _, name := range []string{"link", "audio transcoder", "video transcoder"} {
		t.Run(name, func(t *testing.T) {
			test := newSimulatedStudio(t)
			test.advanceTime(3 * time.Second)
			map[string]*simulatedQueue{"link": &test.link, "audio transcoder": &test.transcoders[audioTrack], "video transcoder": &test.transcoders[videoTrack]}[name].speedPercent = 0
			test.advanceTime(6 * time.Second)
			test.endFaults()
			test.advanceTime(6 * time.Second)
			test.checkFrames()
			test.checkSpans(0)
			test.checkCaptureTimes()
		})
	}
}

// checkCaptureTimes expects each frame in the recording at transcodingDelay after its capture.
func (test *simulatedStudio) checkCaptureTimes() {
	test.t.Helper()
	for kind, frames := range test.frames {
		for index, frame := range frames {
			if offset := frame.CaptureTime.Sub(test.captureTimes[kind][index]); (offset - transcodingDelay).Abs() > maxDatingError {
				test.t.Fatalf("frame %d of track %d is recorded %v after its capture, expected about %v", index, kind, offset, transcodingDelay)
			}
		}
	}
}

// A transcoder outputs the start of a backlog before its end has arrived.
func TestBacklogThatArrivesInPartsHasTrueTimes(t *testing.T) {
	test := newSimulatedStudio(t)
	test.advanceTime(3100 * time.Millisecond)
	test.link.speedPercent = 0
	test.advanceTime(time.Second)
	test.receiver.RequestKeyFrame(test.now, media.MainVideo)
	test.advanceTime(5 * time.Second)
	for range 3 {
		test.link.speedPercent = 50_000
		test.advanceTime(simulationStep)
		test.link.speedPercent = 0
		test.advanceTime(140 * time.Millisecond)
	}
	test.endFaults()
	test.advanceTime(6 * time.Second)
	test.checkFrames()
	test.checkSpans(0)
	test.checkCaptureTimes()
}

func TestTimestampsMayRestartOrJump(t *testing.T) {
	for _, jump := range []time.Duration{-8 * time.Second, -time.Second, time.Minute, 30 * time.Hour} {
		t.Run(jump.String(), func(t *testing.T) {
			test := newSimulatedStudio(t)
			for range 3 {
				test.advanceTime(8 * time.Second)
				test.timestampBase -= jump
			}
			test.checkFrames()
			test.checkSpans(0)
			test.checkCaptureTimes()
		})
	}
}

func TestSlowEncoderClockLeavesNoUncertainty(t *testing.T) {
	line, now := &timeline{}, simulationStart
	for encoderTime := time.Duration(0); encoderTime < 2*time.Hour; encoderTime += 100 * time.Millisecond {
		now = now.Add(100*time.Millisecond + 50*time.Microsecond)
		packet := inputPacket{decodingTime: encoderTime}
		line.addPacket(now, 0, &packet)
		if earliest, latest := line.getSourceSpan(packet.decodingTime); latest != now || now.Sub(earliest) > time.Millisecond {
			t.Fatalf("at %v, the span is from %v to %v after the arrival, expected 0s", encoderTime, earliest.Sub(now), latest.Sub(now))
		}
	}
}

func TestBurstWarningOfATranscodedPublisherNamesTheMuxer(t *testing.T) {
	test := newSimulatedStudio(t)
	for range 10 {
		test.link.speedPercent = 0
		test.advanceTime(300 * time.Millisecond)
		test.endFaults()
		test.advanceTime(2 * simulationStep)
	}
	if warnings := test.receiver.ListWarnings(test.now); len(warnings) != 1 || !strings.Contains(warnings[0].Text, "-muxdelay 0") {
		t.Errorf("the warnings are %v, expected one that names -muxdelay 0", warnings)
	}
}

// checkLiveAges expects the frames of the last duration to have been published in time for attendees.
func (test *simulatedStudio) checkLiveAges(duration time.Duration) {
	test.t.Helper()
	const maxLiveAge = 200 * time.Millisecond
	for kind, ages := range test.liveAges {
		for index, age := range ages {
			if test.now.Sub(test.captureTimes[kind][index]) < duration && age > maxLiveAge {
				test.t.Fatalf("frame %d of track %d was published %v after its live time, expected at most %v", index, kind, age, maxLiveAge)
			}
		}
	}
}

// A hardware encoder's MPEG-TS has its video ahead of its audio by the decoder's buffer.
func TestTrackThatArrivesSteadilyLaterIsLiveAndSynchronized(t *testing.T) {
	for kind := range trackCount {
		test := newSimulatedStudio(t)
		test.trackDelays[kind] = 900 * time.Millisecond
		test.advanceTime(10 * time.Second)
		test.checkLiveAges(7 * time.Second)
		var offsets [trackCount]time.Duration
		for kind, frames := range test.frames {
			offsets[kind] = frames[len(frames)-1].CaptureTime.Sub(test.captureTimes[kind][len(frames)-1])
		}
		if skew := offsets[videoTrack] - offsets[audioTrack]; skew.Abs() > maxDatingError {
			t.Errorf("with track %d late, the video follows the audio by %v, expected at most %v", kind, skew, maxDatingError)
		}
		test.checkFrames()
	}
}

// In MPEG-TS, a picture can wait for the start of the next one.
func TestSparsePictureThatIsHeldUntilTheNextIsLive(t *testing.T) {
	test := newSimulatedStudio(t)
	test.frameIntervals[videoTrack], test.trackDelays[videoTrack] = 3*time.Second, 3*time.Second
	test.advanceTime(30 * time.Second)
	test.checkLiveAges(25 * time.Second)
	if frames := test.frames[audioTrack]; test.now.Sub(test.captureTimes[audioTrack][len(frames)-1]) > 2*transcodingDelay {
		t.Errorf("%d of %d audio frames are published, expected that the pictures delay none", len(frames), len(test.captureTimes[audioTrack]))
	}
}

func TestReorderedPictureFromAfterAPauseDatesNoAudio(t *testing.T) {
	const interval, pause = 40 * time.Millisecond, 5 * time.Second
	line := &timeline{}
	for mediaTime := time.Duration(0); mediaTime < 3*pause; mediaTime += interval {
		now, audio, picture := simulationStart.Add(mediaTime), inputPacket{decodingTime: mediaTime}, inputPacket{kind: videoTrack, decodingTime: mediaTime}
		if mediaTime == pause {
			picture.presentationOffset = pause
		}
		if mediaTime <= pause || mediaTime >= 2*pause {
			line.addPacket(now, 0, &picture)
		}
		line.addPacket(now, 0, &audio)
		if earliest, latest := line.getSourceSpan(audio.decodingTime); max(now.Sub(earliest), now.Sub(latest)) > maxDatingError {
			t.Fatalf("at %v, audio is dated from %v to %v after its arrival, expected 0s", mediaTime, earliest.Sub(now), latest.Sub(now))
		}
	}
}
