package ingest_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/link"
)

// shareSingleLayerSlide makes the main video 1,140 kbit/s with key frames of 78 kB, whose copies are the thumbnail.
func (publisher *testSpeaker) shareSingleLayerSlide() {
	var pendingCopy *media.Frame
	publisher.ignoresKeyRequests = true
	publisher.filterFrame = func(frame *media.Frame) bool {
		switch {
		case frame.Kind == media.Audio:
		case frame.Kind == media.MainVideo && frame.IsKey:
			frame.Payload = make([]byte, 78_000)
			pendingCopy = &media.Frame{Kind: media.ThumbnailVideo, IsKey: true, CaptureTime: frame.CaptureTime, Payload: frame.Payload}
		case frame.Kind == media.MainVideo:
			frame.Payload = make([]byte, 3500)
		case pendingCopy == nil:
			return false
		default:
			*frame, pendingCopy = *pendingCopy, nil
		}
		return true
	}
}

func TestThumbnailCopyDoesNotDisplaceTheMainKeyFrame(t *testing.T) {
	for uplink, maxThumbnailDelay := range map[link.Rate]time.Duration{2e6: 1800 * time.Millisecond, 2.5e6: 1800 * time.Millisecond, 20e6: maxDelay} {
		t.Run(fmt.Sprint(uplink), func(t *testing.T) {
			cluster := startMeeting(t, getSingleRegionConfig(1))
			cluster.speakers[1].shareSingleLayerSlide()
			cluster.speakers[1].limitUplink(uplink)
			start := cluster.Now + 6*time.Second
			cluster.RunFor(30 * time.Second)
			cluster.checkDelivery(cluster.servers, expectation{speaker: 1, channels: audioChannel, start: start})
			cluster.checkDelivery(cluster.servers, expectation{speaker: 1, channels: media.MainChannel, start: start, maxDelay: 700 * time.Millisecond})
			for _, sent := range cluster.frames {
				if sent.stream.Kind != media.ThumbnailVideo || sent.captureTime < start || sent.captureTime > cluster.Now-2*time.Second {
					continue
				}
				if frame := cluster.servers[0].cells.frames[sent]; frame == nil || frame.chunkCount < len(sent.bodies) || frame.delay > maxThumbnailDelay {
					t.Fatalf("the thumbnail captured at %v is incomplete or late, expected it within %v", sent.captureTime, maxThumbnailDelay)
				}
			}
		})
	}
}

func TestMainVideoPrecedesAThumbnailCopyForWhichTheUplinkHasNoCapacity(t *testing.T) {
	knownbug.ExpectFailure(t, "n-delivery4")
	cluster := startMeeting(t, getSingleRegionConfig(1))
	cluster.speakers[1].shareSingleLayerSlide()
	cluster.speakers[1].limitUplink(1.7e6)
	start := cluster.Now + 6*time.Second
	cluster.RunFor(20 * time.Second)
	cluster.checkDelivery(cluster.servers, expectation{speaker: 1, channels: media.MainChannel, start: start, maxDelay: 700 * time.Millisecond})
}
