package studio

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

func TestSteadyDelayLeavesTheRecordingUnchanged(t *testing.T) {
	for kind := range trackCount {
		t.Run(fmt.Sprint(kind), func(t *testing.T) {
			test := newSimulatedStudio(t)
			for _, delay := range []time.Duration{0, 400 * time.Millisecond, 0, 900 * time.Millisecond, 0} {
				test.trackDelays[kind] = delay
				test.advanceTime(6 * time.Second)
				test.checkLiveAges(3 * time.Second)
			}
			if frames := test.frames[audioTrack]; frames[len(frames)-1].LiveDelay > maxDatingError {
				t.Errorf("the last LiveDelay is %v, expected at most %v", frames[len(frames)-1].LiveDelay, maxDatingError)
			}
			test.checkFrames()
			test.checkCaptureTimes()
		})
	}
}

// A muxer sends its complete audio packets with each picture, so a varying remainder of a burst waits for the next.
func TestAudioInBurstsOfLongPacketsIsRecordedWithoutGaps(t *testing.T) {
	const packetDuration = 360 * time.Millisecond
	test := newSimulatedStudio(t)
	test.frameIntervals[videoTrack], test.audioPacketDuration = time.Second, packetDuration
	test.trackDelays = [trackCount]time.Duration{time.Hour, time.Second}
	for burstIndex := range time.Duration(30) {
		test.advanceTime(time.Second - simulationStep)
		test.trackDelays[audioTrack] = burstIndex * time.Second % packetDuration
		test.advanceTime(simulationStep)
		test.trackDelays[audioTrack] = time.Hour
	}
	frames, captureTimes := test.frames[audioTrack], test.captureTimes[audioTrack]
	if minCount := int(28 * time.Second / frameIntervals[audioTrack]); len(frames) < minCount {
		t.Fatalf("there are %d audio frames, expected at least %d", len(frames), minCount)
	}
	for index, frame := range frames {
		if gap := frame.CaptureTime.Sub(frames[0].CaptureTime) - captureTimes[index].Sub(captureTimes[0]); gap > maxDatingError {
			t.Fatalf("the recording has %v of silence before frame %d, expected at most %v", gap, index, maxDatingError)
		}
	}
	if age := slices.Max(test.liveAges[audioTrack]); age > 300*time.Millisecond {
		t.Errorf("audio was published up to %v after its live time, expected at most 300ms", age)
	}
}

func TestSparsePictureThatIsHeldUntilTheNextIsRecordedAtItsTimestamp(t *testing.T) {
	test := newSimulatedStudio(t)
	test.frameIntervals[videoTrack], test.trackDelays[videoTrack] = time.Second, time.Second
	test.advanceTime(10 * time.Second)
	index := len(test.frames[videoTrack]) - 1
	if offset := test.frames[videoTrack][index].CaptureTime.Sub(test.captureTimes[videoTrack][index]); offset > transcodingDelay+maxDatingError {
		t.Errorf("the last picture is recorded %v after its capture, expected about %v", offset, transcodingDelay)
	}
}

func TestBacklogOfAudioInBurstsLeavesNoDelay(t *testing.T) {
	const burstInterval = 200 * time.Millisecond
	test := newSimulatedStudio(t)
	test.selectLoudAudio()
	for burstIndex := range 200 {
		test.endFaults()
		if burstIndex >= 30 && burstIndex < 70 {
			test.link.speedPercent = 50
		} else if burstIndex >= 70 {
			test.link.speedPercent = 200
		}
		test.link.speedPercent *= burstInterval / simulationStep
		test.advanceTime(simulationStep)
		test.link.speedPercent = 0
		test.advanceTime(burstInterval - simulationStep)
	}
	test.checkLastDelay(t)
}

func TestPictureWhoseSuccessorIsInTheTranscoderIsNotRepeatedAsCurrent(t *testing.T) {
	for _, isHeld := range []bool{false, true} {
		test := newSimulatedStudio(t)
		test.pictures, test.frameIntervals[videoTrack] = test.pictures[:1], 3*time.Second
		test.advanceTime(4 * time.Second)
		if isHeld {
			test.transcoders[videoTrack].speedPercent = 0
		}
		test.advanceTime(3 * time.Second)
		test.frameIntervals[videoTrack] = time.Hour
		test.toggleStage()
		test.receiver.RequestKeyFrame(test.now, media.MainVideo)
		test.advanceTime(3 * time.Second)
		if isAired := test.lastRepetition.GetSourceTime() >= test.getOnAirStart(); test.lastRepetition.CaptureTime == 0 || isAired == isHeld {
			t.Errorf("with a held picture %t, the repetition at %d is on air %t, expected the opposite", isHeld, test.lastRepetition.CaptureTime, isAired)
		}
	}
}

func TestAudioReportsVideoThatIsInTheTranscoder(t *testing.T) {
	for _, testCase := range []struct {
		name string
		// The transcoder is stalled while video arrives for arrivalDuration. The video then pauses for pauseDuration.
		arrivalDuration, pauseDuration time.Duration
		hasVideo, isPending            bool
	}{
		{"short stall", 300 * time.Millisecond, 0, true, true},
		{"long stall", 4 * time.Second, 0, true, true},
		{"backlog before a pause", 2 * time.Second, 2 * time.Second, true, true},
		{"reordered pictures before a pause", 120 * time.Millisecond, time.Second, true, false},
		{"short backlog before a pause", 300 * time.Millisecond, time.Second, true, true},
		{"pause", 0, time.Second, true, false},
		{"no video", time.Second, 0, false, false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			test := newSimulatedStudio(t)
			if !testCase.hasVideo {
				test.trackStarts[videoTrack] = time.Hour
			}
			test.advanceTime(4 * time.Second)
			stallTime := test.now
			test.transcoders[videoTrack].speedPercent = 0
			test.advanceTime(testCase.arrivalDuration)
			test.trackStarts[videoTrack] = time.Hour
			test.advanceTime(testCase.pauseDuration)
			getPendingTime := func() clock.Instant { return test.frames[audioTrack][len(test.frames[audioTrack])-1].PendingSourceTime }
			if pendingTime := getPendingTime(); (pendingTime != 0) != testCase.isPending || (testCase.isPending && pendingTime.Sub(stallTime).Abs() > maxDatingError) {
				t.Errorf("PendingSourceTime is %d, expected the stall at %d if isPending (%t), or else 0", pendingTime, stallTime, testCase.isPending)
			}
			test.endFaults()
			test.advanceTime(3 * time.Second)
			if pendingTime := getPendingTime(); pendingTime != 0 {
				t.Errorf("PendingSourceTime is %d after the backlog, expected 0", pendingTime)
			}
		})
	}
}
