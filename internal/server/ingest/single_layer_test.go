package ingest_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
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
	cluster := startMeeting(t, getSingleRegionConfig(1))
	cluster.speakers[1].shareSingleLayerSlide()
	cluster.speakers[1].limitUplink(1.7e6)
	start := cluster.Now + 6*time.Second
	cluster.RunFor(20 * time.Second)
	cluster.checkDelivery(cluster.servers, expectation{speaker: 1, channels: media.MainChannel, start: start, maxDelay: 700 * time.Millisecond})
}

// checkSingleLayerOrder limits a speaker with one layer to uplink for 30 s, and then restores the link.
// It expects the capture times of consecutive complete frames on the main channel to increase by at least 1 ms, and
// the channel to have every key frame that the thumbnail has, and 5 playable frames/s or more.
func checkSingleLayerOrder(t *testing.T, uplink link.Rate) {
	t.Helper()
	const minInterval, minFrameCount = time.Millisecond, 5 * 30
	cluster := startMeeting(t, getSingleRegionConfig(1))
	cluster.speakers[1].publishSingleLayer(36_000, 4200)
	cluster.speakers[1].limitUplink(uplink)
	start := cluster.Now
	cluster.RunFor(30 * time.Second)
	cluster.speakers[1].limitUplink(speakerAccess.Uplink)
	cluster.RunFor(10 * time.Second)
	frames := slices.DeleteFunc(cluster.servers[0].cells.getFrames(media.MainChannel), func(frame *announcedFrame) bool {
		return frame.chunkCount < len(frame.bodies)
	})
	for index := 1; index < len(frames); index++ {
		previous, frame := frames[index-1], frames[index]
		if interval := frame.captureTime - previous.captureTime; interval < minInterval {
			t.Errorf("%v captured at %v follows %v at an interval of %v, expected at least %v", frame.stream, frame.captureTime, previous.stream, interval, minInterval)
		}
	}
	listCaptureTimes := func(channel media.ChannelSet) (times []time.Duration) {
		for _, frame := range cluster.servers[0].cells.getPlayableFrames(channel) {
			if frame.captureTime >= start && frame.captureTime < start+30*time.Second {
				times = append(times, frame.captureTime)
			}
		}
		return times
	}
	mainTimes := listCaptureTimes(media.MainChannel)
	if len(mainTimes) < minFrameCount {
		t.Errorf("the main channel has %d playable frames on the narrow uplink, expected at least %d", len(mainTimes), minFrameCount)
	}
	for _, captureTime := range listCaptureTimes(media.FallbackChannel) {
		if !slices.ContainsFunc(mainTimes, func(other time.Duration) bool { return (other - captureTime).Abs() < minInterval }) {
			t.Errorf("the key frame captured at %v is only in the thumbnail, expected it on the main channel too", captureTime)
		}
	}
}

func TestSingleLayerMainChannelPreservesCaptureOrder(t *testing.T) {
	for _, uplink := range []link.Rate{1.2e6, 1.3e6, 1.45e6} {
		t.Run(fmt.Sprint(uplink), func(t *testing.T) { checkSingleLayerOrder(t, uplink) })
	}
}
