package simulator_test

import (
	"fmt"
	"testing"
)

// With these seeds, the queue fills before an attendee has measured the cost of the levels.
func TestDeepQueueThatFillsDuringTheJoinKeepsAudio(t *testing.T) {
	for _, testCase := range []struct {
		downlink string
		seed     int
	}{{"1Mbps", 3}, {"1Mbps", 13}, {"600kbps", 6}, {"600kbps", 10}} {
		t.Run(fmt.Sprint(testCase), func(t *testing.T) {
			t.Parallel()
			result := simulateLinks(t, "", "seed: 1", fmt.Sprint("seed: ", testCase.seed), "attendees: 24", "attendees: 8",
				"50Mbps, delay: 15ms, jitter: 3ms, loss: 0.2%, queue: 60ms", testCase.downlink+", delay: 15ms, queue: 1s")
			checkAtLeast(t, "audio_on_time", result.Classes["subject"].AudioOnTime, 0.98)
		})
	}
}
