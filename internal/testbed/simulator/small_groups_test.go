package simulator_test

import (
	"testing"
)

// With main video for all, the cap would pay for one copy to each of the 12 groups. The floor and the thumbnails' credit do not.
func TestTwelveGroupsOfEightReceiveMainVideo(t *testing.T) {
	t.Parallel()
	options := newOptions(parseScenario(t, `warmup: 30s
duration: 5s
regions: [{name: east, attendees: 96, planned_attendees: 10000, speakers: 5, servers: 3, diameter: 25ms}]
backbone: {default: {delay: 40ms}}
access_classes: [{name: fibre, share: 100%, uplink: 50Mbps, downlink: 100Mbps, delay: 4ms, nat: cone}]
churn: {per_minute: 0}`))
	options.Settings.Cells.MaxGroupSize = 10
	total := runSimulation(t, options).Result.Total
	checkAtLeast(t, "main_on_time", total.MainOnTime, 0.99)
	checkAtLeast(t, "audio_on_time", total.AudioOnTime, 0.999)
	checkAtLeast(t, "picture_on_time", total.PictureOnTime, 0.99)
	checkAtLeast(t, "thumbnail_on_time", total.ThumbnailOnTime, 0.75)
}
