package studio

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
)

func TestLastPictureOfAMovingVideoIsPublishedInItsPause(t *testing.T) {
	runWithEachTranscoder(t, func(t *testing.T, test *testServer) {
		const pictureCount = 12
		connection := test.openConnection()
		connection.sendPackets(encodePackets(t, fmt.Sprintf("%s-an -vf fps=30 -frames:v %d", sourceOptions, pictureCount), "flv"))
		test.waitForFrames(media.MainVideo, pictureCount-1)
		time.Sleep(time.Second)
		if count := len(test.waitForFrames(media.MainVideo, 0)); count != pictureCount {
			t.Errorf("%d pictures are published in the pause, expected %d", count, pictureCount)
		}
		connection.finishStream()
	})
}

func TestThumbnailOfEachSlideIsPublishedBeforeTheNextSlideArrives(t *testing.T) {
	for _, inputFormat := range []string{"flv", "mpegts"} {
		t.Run(inputFormat, func(t *testing.T) {
			runWithEachTranscoder(t, func(t *testing.T, test *testServer) {
				connection, pictureCount := test.openConnection(), 0
				for _, packet := range encodePackets(t, sourceOptions+"-an -r 5 -frames:v 3", inputFormat) {
					if connection.sendPackets([]inputPacket{packet}); !packet.isConfig {
						pictureCount++
						test.waitForFrames(media.ThumbnailVideo, pictureCount)
					}
				}
				connection.finishStream()
			})
		})
	}
}
