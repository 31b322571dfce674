package studio

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
)

func TestFirstSlideIsPublishedBeforeTheSecondArrives(t *testing.T) {
	for _, inputFormat := range []string{"flv", "mpegts"} {
		t.Run(inputFormat, func(t *testing.T) {
			runWithEachTranscoder(t, func(t *testing.T, test *testServer) {
				connection, pictureCount := test.openConnection(), 0
				for _, packet := range encodePackets(t, sourceOptions+"-an -r 5 -frames:v 3", inputFormat) {
					if connection.sendPackets([]inputPacket{packet}); !packet.isConfig {
						pictureCount++
						test.waitForFrames(media.MainVideo, pictureCount)
					}
				}
				connection.finishStream()
			})
		})
	}
}

func TestPicturesOfABacklogThatDrainsSlowlyAreRecordedWithTheirSound(t *testing.T) {
	test := newSimulatedStudio(t)
	test.advanceTime(4 * time.Second)
	test.link.speedPercent = 0
	test.advanceTime(3500 * time.Millisecond)
	test.link.speedPercent = 200
	test.advanceTime(6 * time.Second)
	test.checkFrames()
	for index, picture := range test.frames[videoTrack] {
		if skew := picture.CaptureTime.Sub(test.frames[audioTrack][2*index].CaptureTime); skew.Abs() > 150*time.Millisecond {
			t.Fatalf("picture %d is recorded %v after its sound, expected at most 150ms", index, skew)
		}
	}
}

func TestSlideGoesOnAirOneTransportDelayAfterTheCommand(t *testing.T) {
	test := newSimulatedStudio(t)
	test.pictures, test.frameIntervals[videoTrack], test.transportDelay = test.pictures[:1], time.Hour, time.Second
	test.advanceTime(8 * time.Second)
	test.toggleStage()
	test.receiver.RequestKeyFrame(test.now, media.MainVideo)
	if test.advanceTime(test.transportDelay + 100*time.Millisecond); test.lastRepetition.GetSourceTime() < test.getOnAirStart() {
		t.Errorf("the last repetition has the source time %d, expected one from the command at %d on", test.lastRepetition.GetSourceTime(), test.getOnAirStart())
	}
}
