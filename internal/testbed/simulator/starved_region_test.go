package simulator_test

import (
	"testing"

	"example.com/meshrelay/internal/testbed/knownbug"
)

// Thumbnails for all take 95% of these uplinks, so the server feeds the rest with what rescues leave.
func TestRegionOfWeakUplinksPlaysMostThumbnails(t *testing.T) {
	t.Parallel()
	bug := knownbug.ExpectFailure(t, "n-starved1", `^thumbnail_on_time is (\S+),`).WithMinimum(0.35)
	result := simulateWithoutViolation(t, parseScenario(t, `warmup: 25s
duration: 8s
regions: [{name: east, attendees: 400, speakers: 1, servers: 3, diameter: 25ms}, {name: west, attendees: 0, speakers: 5, servers: 2, diameter: 25ms}]
backbone: {default: {delay: 100ms}}
access_classes:
  - {name: fibre, share: 1%, uplink: 20Mbps, downlink: 100Mbps, delay: 3ms, jitter: 1ms, loss: 0.1%, queue: 50ms}
  - {name: dsl, share: 99%, uplink: 1Mbps, downlink: 10Mbps, delay: 15ms, jitter: 3ms, loss: 0.5%, loss_burst: 2, queue: 400ms, nat: cone}
churn: {per_minute: 0}`))
	checkAtLeast(bug, "thumbnail_on_time", result.Total.ThumbnailOnTime, 0.8)
	checkAtLeast(t, "picture_on_time", result.Total.PictureOnTime, 0.99)
}
