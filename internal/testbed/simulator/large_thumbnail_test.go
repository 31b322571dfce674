package simulator_test

import "testing"

// The thumbnail has a key frame of 78 kB every 4 s. It plays late, and only then can the frames after it be on time.
func TestLargeThumbnailKeyFramesPassANarrowDownlink(t *testing.T) {
	t.Parallel()
	subject := simulateLinks(t, "",
		"50Mbps, delay: 15ms, jitter: 3ms, loss: 0.2%, queue: 60ms", "600kbps, delay: 15ms, jitter: 3ms, loss: 0.2%, queue: 200ms",
		"150kbps, fps: 15, keyframe_interval: 2s, keyframe_ratio: 6, count: 1", "165kbps, fps: 15, keyframe_interval: 4s, keyframe_ratio: 1000, count: 0",
	).Classes["subject"]
	checkAtLeast(t, "audio_on_time", subject.AudioOnTime, 0.98)
	checkAtLeast(t, "picture_on_time", subject.PictureOnTime, 0.15)
}
