package rtpinput_test

import (
	"testing"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/playout"
)

func TestThumbnailOfOneLayerIsPublishedWithinTheVideoLimit(t *testing.T) {
	const keyFrameBytes = 55_000
	test := newFixture(t)
	video := test.addSender(media.MainVideo, 0, 0)
	for index := range 10 * keyFrameDistance {
		payload := mainPayloads[index%len(mainPayloads)]
		if index%keyFrameDistance == 0 {
			payload = padFrame(payload, keyFrameBytes)
		}
		test.deliverPackets(video.packetize(payload)...)
		test.advanceTime(videoInterval)
	}
	thumbnails := test.frames[media.ThumbnailVideo]
	if len(thumbnails) < 2 {
		t.Fatalf("%d thumbnail frames were published, expected at least 2", len(thumbnails))
	}
	for index, frame := range thumbnails {
		if age := frame.publishTime.Sub(frame.GetSourceTime()); age > playout.VideoLimit {
			t.Errorf("thumbnail frame %d was published at the age of %v, expected at most %v", index, age, playout.VideoLimit)
		}
	}
}
