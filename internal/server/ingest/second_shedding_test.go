package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/knownbug"
)

// The bug shows in about 4 of 10 seeds.
func TestThumbnailReplacesTheMiddleLayerWithoutAPause(t *testing.T) {
	t.Parallel()
	bug := knownbug.ExpectFailure(t, "n-shed1", `^the main channel of server .* paused for ([\d.]+)s after`).WithMaximum(2.5)
	runOnSeeds(t, "600 kbit/s", 12, func(t *testing.T, seed uint64) {
		config := getDefaultConfig().setSeed(seed)
		config.speakerRegions, config.settings.Speaker.Bitrate = []int{0}, 2_500_000
		cluster := newCluster(t, config)
		publisher := cluster.speakers[1]
		publisher.profile.Main.Bitrate, publisher.profile.MiddleBitrate = 2_500_000, 600_000
		cluster.startSpeakers()
		publisher.limitUplink(2e6)
		cluster.RunFor(10 * time.Second)
		start := cluster.Now
		publisher.limitUplink(600e3)
		cluster.RunFor(10 * time.Second)
		cluster.t = bug.BindSubtest(t)
		cluster.checkMainChannel(cluster.servers, 1, media.ThumbnailVideo, start+3*time.Second, time.Second)
	})
}
