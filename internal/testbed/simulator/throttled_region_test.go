package simulator_test

import (
	"testing"
	"time"
)

func TestThrottledRegionOfPagesKeepsItsAudio(t *testing.T) {
	t.Parallel()
	checkThrottledRegion(t, 400, 28*time.Second)
}

func TestThrottledRegionOfPagesWithNewMeshKeepsItsAudio(t *testing.T) {
	t.Parallel()
	checkThrottledRegion(t, 500, 10*time.Second)
}

// checkThrottledRegion limits the downlinks of pageCount pages to 400 kbit/s for 7 s, starting at the end of warmup.
func checkThrottledRegion(t *testing.T, pageCount int, warmup time.Duration) {
	t.Helper()
	source := parsePageScenario(t, `duration: 15s
encode_delay: 120ms
events:
  - {at: 0s, action: degrade, select: {region: east}, for: 7s, downlink: 400kbps}`)
	source.Regions[0].AttendeeCount, source.Warmup = pageCount, warmup
	result, _ := simulateAndCountLogs(t, source)
	checkAtLeast(t, "audio_on_time from 3 s into the throttle", getMean(result, 3, 7, getAudioShare), 0.9)
	checkAtLeast(t, "audio_on_time from 1 s after the throttle", getMean(result, 8, 15, getAudioShare), 0.999)
	checkAtLeast(t, "main_on_time from 7 s after the throttle", getMean(result, 14, 15, getMainShare), 0.95)
}
