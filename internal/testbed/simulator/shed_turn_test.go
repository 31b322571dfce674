package simulator_test

import (
	"fmt"
	"testing"

	"example.com/meshrelay/internal/testbed/checker"
)

// While a thumbnail replaces main video, the full level costs little. The next speaker's main video would overload the narrow downlinks.
func TestNarrowDownlinksStayReducedWhileMainVideoIsShed(t *testing.T) {
	for seed := 1; seed <= 4; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			result := simulateLinks(t, "{at: 0s, action: degrade_speaker, for: 40s, uplink: 800kbps}, {at: 30s, action: switch_speaker, count: 1, interval: 1s}",
				"seed: 1", fmt.Sprint("seed: ", seed), "duration: 20s", "duration: 40s", "attendees: 24", "attendees: 8",
				"50Mbps, delay: 15ms, jitter: 3ms, loss: 0.2%, queue: 60ms", "900kbps, delay: 2ms, jitter: 1ms, queue: 400ms", "uplink: 5Mbps", "uplink: 50Mbps")
			checkAtLeast(t, "audio_on_time from 30 s on", getMean(result, 30, 35, getAudioShare), 0.995)
			checkAtLeast(t, "picture_on_time from 30 s on", getMean(result, 30, 35, func(point *checker.TimelinePoint) checker.Figure { return point.PictureOnTime }), 0.98)
		})
	}
}
