package simulator_test

import (
	"flag"
	"fmt"
	"testing"

	"example.com/meshrelay/internal/server/egress"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/knownbug"
)

var floorPageCount = flag.Int("floor-pages", 500, "pages of TestUnrefusableEgressFitsHalfOfTheFloor; 4000 take 30 core-minutes")

// measureFloorUse returns the highest share of the floor that the primary audio, TCP's own bytes and Status take in a window of the
// cap, and the number of seconds that count. Those are the measured seconds of east whose delivery earns under twice the floor.
func measureFloorUse(result *checker.Result, capShare float64, pageCount int) (maxShare float64, secondCount int) {
	floorRate := egress.GetCapRate(0, 0, float64(pageCount))
	var byteCounts []int64
	for _, point := range result.Timeline {
		if point.Region != "east" || point.Second < 0 {
			continue
		}
		var byteCount, windowBytes int64
		if capShare*float64(point.DeliveredBytes) < 2*floorRate {
			byteCount, secondCount = point.PrimaryAudioBytes+point.TCPBytes+point.StatusBytes, secondCount+1
		}
		byteCounts = append(byteCounts, byteCount)
		for _, count := range byteCounts[max(len(byteCounts)-int(egress.WindowDuration.Seconds()), 0):] {
			windowBytes += count
		}
		maxShare = max(maxShare, float64(windowBytes)/floorRate/egress.WindowDuration.Seconds())
	}
	return maxShare, secondCount
}

// A failover or a reload leaves most of the credit, so their cap is too low to earn any. A reverse proxy answers every handshake at once.
func TestUnrefusableEgressFitsHalfOfTheFloor(t *testing.T) {
	const markedPageCount = 4000
	pageCount := *floorPageCount
	for name, fault := range map[string]struct {
		events   string
		capShare float64
		// markedPercent bounds the share of the floor at markedPageCount, or is 0 without a mark.
		markedPercent float64
	}{
		"pause":    {formatServerEvents(0, 3, "at: 1s, for: 1500ms, action: pause_server"), 0.25, 0},
		"restart":  {formatServerEvents(0, 3, "at: 1s, for: 2s, action: kill_server"), 0.25, 70},
		"failover": {"\n  - {at: 1s, action: kill_server, server: {region: east, index: busiest}}", 0.01, 0},
		"reload": {fmt.Sprintf(`
  - {at: 1s, action: leave, select: {region: east, share: 25%%}, silent: true, over: 8s}
  - {at: 2s, action: join, region: east, count: %d, over: 8s}`, pageCount/4), 0.01, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newOptions(parseScenario(t, fmt.Sprintf(`warmup: %ds
duration: 11s
browser_share: 100%%
access_classes: [{name: home, share: 100%%, uplink: 20Mbps, downlink: 100Mbps, delay: 8ms, jitter: 1ms, loss: 0.1%%, queue: 100ms, nat: cone}]
backbone: {default: {delay: 30ms, jitter: 1ms, loss: 0.1%%}}
regions:
  - {name: east, attendees: %d, speakers: 1, servers: 3, diameter: 25ms}
  - {name: west, attendees: 0, speakers: 4, servers: 2, diameter: 25ms}
events:%s`, 10+pageCount/200, pageCount, fault.events)))
			options.HasReverseProxy, options.Settings.Egress.Cap = true, fault.capShare
			result := runSimulation(t, options).Result
			share, secondCount := measureFloorUse(result, fault.capShare, pageCount)
			t.Logf("%.0f%% of the floor, in %d s without credit; audio_on_time is %.3f", 100*share, secondCount, result.Total.AudioOnTime)
			var reporter testing.TB = t
			if pageCount == markedPageCount && fault.markedPercent > 0 {
				reporter = knownbug.ExpectFailure(t, "n-control1", `^unrefusable egress took (\d+)% of the floor,`).WithMaximum(fault.markedPercent)
			}
			if share > 0.5 {
				reporter.Errorf("unrefusable egress took %.0f%% of the floor, expected at most 50%%", 100*share)
			}
			if secondCount == 0 {
				t.Error("no second was without credit, expected at least one")
			}
			checkAtLeast(t, "audio_on_time in the first second", getMeanOfEast(result, 0, 1, getAudioShare), 0.5) // The mesh had formed.
		})
	}
}
