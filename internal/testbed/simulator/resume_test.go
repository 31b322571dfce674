package simulator_test

import (
	"fmt"
	"testing"
	"time"
)

// Each pause ends at 6 s or 7 s, which are opposite phases of the key frame interval.
func TestPictureReturnsWithinFourSecondsAfterAPause(t *testing.T) {
	t.Parallel()
	for name, action := range map[string]string{
		"attendees": "pause, select: {region: east}",
		"server":    "pause_server, server: {region: east, index: busiest}",
	} {
		for _, endSecond := range []int{6, 7} {
			t.Run(fmt.Sprint(name, " until second ", endSecond), func(t *testing.T) {
				t.Parallel()
				result := simulateWithoutViolation(t, parseScenario(t, fmt.Sprintf(`warmup: 10s
duration: 15s
regions: [{name: east, attendees: 20, speakers: 5, servers: 3, diameter: 25ms}]
backbone: {default: {delay: 40ms}}
churn: {per_minute: 0}
events: [{at: 1s, action: %s, for: %v}]`, action, time.Duration(endSecond-1)*time.Second)))
				checkAtLeast(t, "audio_on_time from 2 s after the pause", getMean(result, endSecond+2, 15, getAudioShare), 0.999)
				checkAtLeast(t, "main_on_time from 4 s after the pause", getMean(result, endSecond+4, 15, getMainShare), 0.99)
			})
		}
	}
}
