package studio

import (
	"fmt"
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

func TestLastPictureOfAMovingVideoIsNotPendingInItsPause(t *testing.T) {
	runWithEachTranscoder(t, func(t *testing.T, test *testServer) {
		const pictureCount, audioCount = 12, 60
		connection, startTime := test.openConnection(), time.Now()
		for _, packet := range encodePackets(t, fmt.Sprintf("%s-vf fps=30,trim=end_frame=%d -t 2", sourceOptions, pictureCount), "flv") {
			if packet.decodingTime > time.Second {
				test.waitForFrames(media.MainVideo, pictureCount-1)
			}
			time.Sleep(time.Until(startTime.Add(packet.decodingTime)))
			connection.sendPackets([]inputPacket{packet})
		}
		// Only the last frames follow the wait, and their own track is not behind.
		frames := test.waitForFrames(media.Audio, audioCount+35)
		if pendingTime := frames[len(frames)-1].PendingSourceTime; pendingTime != 0 && pendingTime < frames[audioCount/2].GetSourceTime() {
			t.Errorf("the pending time is %v after the first audio, expected none within the video", pendingTime.Sub(frames[0].GetSourceTime()))
		}
		connection.finishStream()
	})
}

func TestPictureFromBeforeALossIsNotRepeatedAsCurrent(t *testing.T) {
	test := newSimulatedStudio(t)
	test.pictures, test.frameIntervals[videoTrack] = test.pictures[:1], time.Hour
	test.advanceTime(4 * time.Second)
	test.link.speedPercent = 0
	test.advanceTime(200 * time.Millisecond)
	test.link.packets = test.link.packets[len(test.link.packets)-1:]
	test.link.packets[0].followsLoss = true
	test.endFaults()
	test.advanceTime(time.Second)
	test.toggleStage()
	test.receiver.RequestKeyFrame(test.now, media.MainVideo)
	if test.advanceTime(3 * time.Second); test.lastRepetition.CaptureTime == 0 || test.lastRepetition.GetSourceTime() >= test.getOnAirStart() {
		t.Errorf("the repetition at %d has the source time %d, expected one before %d", test.lastRepetition.CaptureTime, test.lastRepetition.GetSourceTime(), test.getOnAirStart())
	}
}
