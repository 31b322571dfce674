package ingest_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/link"
)

// shareSingleLayerSlide makes the main video 1,140 kbit/s with key frames of 78 kB, whose copies are the thumbnail.
func (publisher *testSpeaker) shareSingleLayerSlide() { publisher.publishSingleLayer(78_000, 3500) }

func (publisher *testSpeaker) publishSingleLayer(keyFrameBytes, deltaFrameBytes int) {
	var pendingCopy *media.Frame
	publisher.ignoresKeyRequests = true
	publisher.filterFrame = func(frame *media.Frame) bool {
		switch {
		case frame.Kind == media.Audio:
		case frame.Kind == media.MainVideo && frame.IsKey:
			frame.Payload = make([]byte, keyFrameBytes)
			pendingCopy = &media.Frame{Kind: media.ThumbnailVideo, IsKey: true, CaptureTime: frame.CaptureTime, Payload: frame.Payload}
		case frame.Kind == media.MainVideo:
			frame.Payload = make([]byte, deltaFrameBytes)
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
			if uplink == 2e6 {
				knownbug.ExpectFailure(t, "n-delivery4")
			}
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

// checkSingleLayerOrder limits a speaker with one layer to uplink until their main video is shed, and then restores the link.
// It expects the capture times of consecutive complete frames on the main channel to increase by at least minInterval.
func checkSingleLayerOrder(t *testing.T, uplink link.Rate, minInterval time.Duration) {
	t.Helper()
	cluster := startMeeting(t, getSingleRegionConfig(1))
	cluster.speakers[1].publishSingleLayer(36_000, 4200)
	cluster.speakers[1].limitUplink(uplink)
	cluster.RunFor(30 * time.Second)
	cluster.speakers[1].limitUplink(speakerAccess.Uplink)
	cluster.RunFor(10 * time.Second)
	frames := slices.DeleteFunc(cluster.servers[0].cells.getFrames(media.MainChannel), func(frame *announcedFrame) bool {
		return frame.chunkCount < len(frame.bodies)
	})
	switchCount := 0
	for index := 1; index < len(frames); index++ {
		previous, frame := frames[index-1], frames[index]
		if frame.stream != previous.stream {
			switchCount++
		}
		if interval := frame.captureTime - previous.captureTime; interval < minInterval {
			t.Errorf("%v captured at %v follows %v at an interval of %v, expected at least %v", frame.stream, frame.captureTime, previous.stream, interval, minInterval)
		}
	}
	if switchCount < 2 {
		t.Errorf("switchCount is %d, expected at least 2: to the thumbnail and back", switchCount)
	}
}

func TestSingleLayerMainChannelPreservesCaptureOrder(t *testing.T) {
	for _, uplink := range []link.Rate{1.2e6, 1.3e6, 1.45e6} {
		t.Run(fmt.Sprint(uplink), func(t *testing.T) { checkSingleLayerOrder(t, uplink, 0) })
	}
}

func TestThumbnailCopyDoesNotFollowItsOriginalOnTheMainChannel(t *testing.T) {
	knownbug.ExpectFailure(t, "n-picture1")
	checkSingleLayerOrder(t, 1.45e6, time.Millisecond)
}
