package studio

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

func (test *simulatedStudio) getPendingTime(kind trackKind) clock.Instant {
	return test.frames[kind][len(test.frames[kind])-1].PendingSourceTime
}

func TestAudioReportsTheFirstSlideThatIsInTheTranscoder(t *testing.T) {
	test := newSimulatedStudio(t)
	test.frameIntervals[videoTrack] = 3 * time.Second
	test.advanceTime(4 * time.Second)
	test.transcoders[videoTrack].speedPercent = 0
	test.advanceTime(time.Second)
	if pendingTime := test.getPendingTime(audioTrack); pendingTime != 0 {
		t.Errorf("the pending time is %d before the next slide, expected 0", pendingTime)
	}
	test.advanceTime(6 * time.Second)
	if pendingTime, expected := test.getPendingTime(audioTrack), test.captureTimes[videoTrack][2]; pendingTime.Sub(expected).Abs() > maxDatingError {
		t.Errorf("the pending time is %d, expected that of the third slide, %d", pendingTime, expected)
	}
}

// The transcoder halves a frame rate of 60, so it can drop the last picture before a pause.
func TestPictureThatTheTranscoderDropsIsNotPending(t *testing.T) {
	test := newSimulatedStudio(t)
	test.advanceTime(4*time.Second + simulationStep)
	test.trackStarts[videoTrack] = time.Hour
	test.advanceTime(3 * simulationStep)
	test.publisher.timeline.addPacket(test.now, 0, &inputPacket{kind: videoTrack, decodingTime: 4*time.Second + time.Second/60})
	if test.advanceTime(time.Second); test.getPendingTime(audioTrack) != 0 {
		t.Errorf("the pending time is %d, expected 0", test.getPendingTime(audioTrack))
	}
}

func TestVideoReportsAudioThatIsInTheTranscoder(t *testing.T) {
	test := newSimulatedStudio(t)
	test.advanceTime(4 * time.Second)
	stallTime := test.now
	test.transcoders[audioTrack].speedPercent = 0
	test.advanceTime(3 * time.Second)
	if pendingTime := test.getPendingTime(videoTrack); pendingTime.Sub(stallTime).Abs() > maxDatingError {
		t.Errorf("the pending time is %d, expected the stall at %d", pendingTime, stallTime)
	}
	test.endFaults()
	if test.advanceTime(time.Second); test.now.Sub(test.getPendingTime(videoTrack)) > maxDatingError && test.getPendingTime(videoTrack) != 0 {
		t.Errorf("the pending time is %d after the backlog, expected 0 or about %d", test.getPendingTime(videoTrack), test.now)
	}
}

// A main picture of over 65,535 bytes has no length, and can wait in the demultiplexer of the transcoder's output.
func TestMainPictureWhoseSuccessorHasLeftTheTranscoderOnlyAsAThumbnailIsNotRepeatedAsCurrent(t *testing.T) {
	test := newSimulatedStudio(t)
	test.pictures, test.frameIntervals[videoTrack] = test.pictures[:1], 3*time.Second+simulationStep // No audio frame follows the third at once.
	test.advanceTime(4 * time.Second)
	test.transcoders[videoTrack].speedPercent = 0
	test.advanceTime(2*time.Second + 3*simulationStep)
	held := test.transcoders[videoTrack].packets[0]
	if err := test.publisher.passFrame(test.now, test.receiver, outputFrame{thumbnailPID, held.decodingTime, held.payload}); err != nil {
		t.Fatal(err)
	}
	test.frameIntervals[videoTrack] = time.Hour
	test.advanceTime(time.Second)
	test.toggleStage()
	test.receiver.RequestKeyFrame(test.now, media.MainVideo)
	if test.advanceTime(3 * time.Second); test.lastRepetition.CaptureTime == 0 || test.lastRepetition.GetSourceTime() >= test.getOnAirStart() {
		t.Errorf("the repetition at %d has the source time %d, expected one before %d", test.lastRepetition.CaptureTime, test.lastRepetition.GetSourceTime(), test.getOnAirStart())
	}
}
