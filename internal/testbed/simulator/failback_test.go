package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/simulator"
)

const failbackPageCount = 90

// newFailbackOptions returns a region of failbackPageCount pages in three groups, and its fallback region.
func newFailbackOptions(t *testing.T, durationAndEvents string) simulator.Options {
	t.Helper()
	options := newOptions(parseScenario(t, fmt.Sprintf(`warmup: 22s
browser_share: 100%%
regions:
  - {name: east, attendees: %d, servers: 3, diameter: 30ms, fallback_region: west}
  - {name: west, attendees: 0, speakers: 1, servers: 3, diameter: 30ms}
backbone: {default: {delay: 30ms}}
access_classes:
  - {name: home, share: 90%%, uplink: 20Mbps, downlink: 100Mbps, delay: 8ms, nat: cone}
  - {name: proxy, share: 10%%, uplink: 20Mbps, downlink: 100Mbps, delay: 8ms, nat: udp_blocked}
media:
  main: {bitrate: 300kbps, fps: 15, keyframe_interval: 2s, keyframe_ratio: 2}
  thumbnail: {bitrate: 20kbps, fps: 2, keyframe_interval: 2s, keyframe_ratio: 2, count: 0}
  audio: {bitrate: 48kbps, frame: 40ms}
churn: {per_minute: 0}
`, failbackPageCount)+durationAndEvents))
	options.Settings.Cells.MinGroupSize = 1
	return options
}

// simulateFailback counts the log records from the failback on. The pages that join before it are in a cell with two groups.
func simulateFailback(t *testing.T) (*checker.Result, map[string]int) {
	t.Helper()
	options := newFailbackOptions(t, `duration: 22s
events:
  - {at: 0s, action: kill_server, server: {region: east, index: 2}, for: 3s}
  - {at: 2s, action: join, region: east, count: 60, over: 1s}`)
	result, counts := simulateAndCountLogsFrom(t, options, options.Plan.Scenario.Warmup+12*time.Second)
	result.Timeline = result.TotalTimeline // Nothing is owed in region west.
	return result, counts
}

// simulateReturn counts the log records from the return on. The pages that join before it gather candidates at the fallback
// region, or try to. The checker counts each STUN request to it from 30 s after the return on.
func simulateReturn(t *testing.T) (*checker.Result, map[string]int) {
	t.Helper()
	options := newFailbackOptions(t, "duration: 56s\nevents:"+formatServerEvents(0, 3, "at: 0s, for: 10s, action: kill_server")+`
  - {at: 7s, action: join, region: east, count: 60, over: 2s}`)
	result, counts := simulateAndCountLogsFrom(t, options, options.Plan.Scenario.Warmup+19*time.Second)
	result.Timeline = result.TotalTimeline
	return result, counts
}

func TestGroupsThatShareACellKeepSeparateTrees(t *testing.T) {
	t.Parallel()
	result, counts := simulateFailback(t)
	if moveCount, dialCount := counts["backup server promoted"], counts["supplier dialed"]; moveCount < failbackPageCount/3 || dialCount > moveCount {
		t.Errorf("%d pages moved and %d links were opened, expected at least %d and at most one for each", moveCount, dialCount, failbackPageCount/3)
	}
	checkAtLeast(t, "audio_on_time from the failback", getMean(result, 12, 22, getAudioShare), 0.9999)
}

func TestFailbackMovesNoLink(t *testing.T) {
	t.Parallel()
	bug := knownbug.ExpectFailure(t, "n-move1", `^(\d+) links were opened`).WithMaximum(20)
	result, counts := simulateFailback(t)
	if moveCount := counts["backup server promoted"]; moveCount < failbackPageCount/3 {
		t.Errorf("%d pages moved, expected at least %d", moveCount, failbackPageCount/3)
	}
	if dialCount := counts["supplier dialed"]; dialCount > 0 {
		bug.Errorf("%d links were opened, expected none", dialCount)
	}
	checkAtLeast(t, "main_on_time from the failback", getMean(result, 12, 22, getMainShare), 0.9999)
}

func TestReturnOfARegionMovesEachPageOnceAndEndsAllTrafficToItsFallbackRegion(t *testing.T) {
	t.Parallel()
	result, counts := simulateReturn(t)
	if moveCount, dialCount := counts["backup server promoted"], counts["supplier dialed"]; moveCount != failbackPageCount+60 || dialCount > moveCount/2 {
		t.Errorf("pages moved %d times and opened %d links, expected %d and at most half as many", moveCount, dialCount, failbackPageCount+60)
	}
	if share := result.Regions["east"].MaxServerAttendeeShare; share > 0.5 {
		t.Errorf("the busiest server has %v of the attendees, expected at most 0.5", share)
	}
	checkAtLeast(t, "audio_on_time from the return", getMean(result, 12, 56, getAudioShare), 0.9999)
}

func TestReturnOfARegionMovesNoLink(t *testing.T) {
	t.Parallel()
	bug := knownbug.ExpectFailure(t, "n-move1", `^(\d+) links were opened`).WithMaximum(60)
	if _, counts := simulateReturn(t); counts["supplier dialed"] > 0 {
		bug.Errorf("%d links were opened, expected none", counts["supplier dialed"])
	}
}
