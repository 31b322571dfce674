package rtpinput_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
)

// screenFrameBytes is Chromium's key frame for a 1080p page of small text. It takes 2.5 s at the main rate.
const screenFrameBytes = 380_000

func TestFrameThatIsSlowToSendIsStillPlayable(t *testing.T) {
	test := newFixture(t)
	video := test.addSender(media.MainVideo, 0, 0)
	test.sendFrames(keyFrameDistance, video)
	firstPacketTime := test.now
	packets := video.packetize(padFrame(mainPayloads[0], screenFrameBytes))
	for batch := range slices.Chunk(packets, len(packets)/80) {
		test.advanceTime(10 * time.Millisecond)
		test.deliverPackets(batch...)
	}
	video.frameIndex++
	test.sendFrames(3, video) // They have waited behind the large frame.
	test.checkCount(media.MainVideo, keyFrameDistance+4)
	for index, frame := range test.frames[media.MainVideo][keyFrameDistance:] {
		if age := frame.publishTime.Sub(frame.CaptureTime); age > 150*time.Millisecond {
			t.Errorf("frame %d is %v old when it is published, expected at most 150ms", index, age)
		}
		if expected := firstPacketTime.Add(time.Duration(index) * videoInterval); frame.GetSourceTime() != expected {
			t.Errorf("frame %d has the source time %v, expected %v", index, frame.GetSourceTime(), expected)
		}
	}
}

func TestPublisherRecoversFromALargeKeyFrameUndisturbed(t *testing.T) {
	test := newFixture(t)
	small, large := test.addSender(media.ThumbnailVideo, 0, 0), test.addSender(media.MainVideo, 0, 0)
	test.sendFrames(keyFrameDistance, large, small)
	test.deliverPackets(large.packetize(padFrame(mainPayloads[0], screenFrameBytes))...)
	largeFrameTime, firstIndex := test.now, len(test.frames[media.MainVideo])
	test.requestTimes = nil
	test.receiver.RequestKeyFrame(test.now, media.MainVideo)
	test.sendFrames(6*keyFrameDistance, small)
	if slices.ContainsFunc(test.frames[media.MainVideo][firstIndex:], func(frame publishedFrame) bool { return frame.Repeat == media.Original }) {
		t.Error("the small layer replaced the main video within 6 s, expected the large picture to stay")
	}
	if len(test.requestTimes) == 0 || test.requestTimes[0].Sub(largeFrameTime) < 4*time.Second {
		t.Errorf("PLI messages were sent at %v, expected the first 4 to 6 s after %v", test.requestTimes, largeFrameTime)
	}
	if warning := test.getWarnings(); warning != "" {
		t.Errorf("warning is %q, expected none", warning)
	}
}

func TestRateEstimateLetsAQuietScreenMakeUpForItsKeyFrames(t *testing.T) {
	test := newFixture(t)
	video := test.addSender(media.MainVideo, 0, 0)
	test.sendFrames(2*keyFrameDistance, video)
	cameraEstimate := test.estimate
	sendChanges := func(frameBytes int) {
		for range 2 * keyFrameDistance {
			test.deliverPackets(video.packetize(padFrame(mainPayloads[1], max(frameBytes, len(mainPayloads[1]))))...)
			test.advanceTime(videoInterval)
		}
	}
	test.deliverPackets(video.packetize(padFrame(mainPayloads[0], screenFrameBytes))...)
	if sendChanges(0); test.estimate < 2*cameraEstimate {
		t.Errorf("the estimate is %v with small changes, expected at least %v", test.estimate, 2*cameraEstimate)
	}
	if sendChanges(5000); test.estimate != cameraEstimate {
		t.Errorf("the estimate is %v with 1 Mbit/s of changes, expected %v", test.estimate, cameraEstimate)
	}
}

func TestMainLayerThatPausesAfterScrollingStaysTheMainVideo(t *testing.T) {
	test := newFixture(t)
	small, large := test.addSender(media.ThumbnailVideo, 0, 0), test.addSender(media.MainVideo, 0, 0)
	test.sendFrames(keyFrameDistance, large, small)
	test.deliverPackets(large.packetize(padFrame(mainPayloads[1], 250_000))...)
	firstIndex := len(test.frames[media.MainVideo])
	isReplaced := func() bool {
		return slices.ContainsFunc(test.frames[media.MainVideo][firstIndex:], func(frame publishedFrame) bool { return frame.Repeat == media.Original })
	}
	if test.sendFrames(15*keyFrameDistance, small); isReplaced() {
		t.Error("the small layer replaced the main video within 15 s, expected the large picture to stay")
	}
	if test.sendFrames(7*keyFrameDistance, small); !isReplaced() {
		t.Error("the large picture stayed for 22 s, expected the small layer to replace it")
	}
}

func TestLargeFirstKeyFrameIsRequestedAgainOnceAfterItsArrival(t *testing.T) {
	test := newFixture(t)
	packets := test.addSender(media.MainVideo, 0, 0).packetize(padFrame(mainPayloads[0], screenFrameBytes))
	for batch := range slices.Chunk(packets, len(packets)/80) {
		test.advanceTime(10 * time.Millisecond)
		test.deliverPackets(batch...)
	}
	test.advanceTime(100 * time.Millisecond)
	if test.checkCount(media.MainVideo, 1); len(test.requestTimes) > 0 {
		t.Errorf("PLI messages were sent at %v, expected none", test.requestTimes)
	}
	if test.advanceTime(2 * time.Second); len(test.requestTimes) != 1 {
		t.Errorf("PLI messages were sent at %v, expected one that ends the encoder's pause", test.requestTimes)
	}
}

func TestScrollingLowersTheRateEstimateAtOnceWithoutAWarning(t *testing.T) {
	test := newFixture(t)
	video := test.addSender(media.MainVideo, 0, 0)
	sendFrame := func(payload []byte) {
		test.deliverPackets(video.packetize(payload)...)
		test.advanceTime(videoInterval)
	}
	for range 5 {
		sendFrame(padFrame(mainPayloads[0], screenFrameBytes))
	}
	raisedEstimate := test.estimate
	for range 2 {
		sendFrame(padFrame(mainPayloads[1], 100_000))
	}
	if test.estimate >= raisedEstimate {
		t.Errorf("the estimate is %v after two large changes, expected less than %v", test.estimate, raisedEstimate)
	}
	if test.sendFrames(5*keyFrameDistance, video); test.getWarnings() != "" {
		t.Errorf("warning is %q, expected none for a rate that the publisher was asked for", test.getWarnings())
	}
}
