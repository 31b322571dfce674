package figuretest_test

import (
	"cmp"
	"math"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/simulator"
)

// The console may miss a share by baseTolerance plus relativeTolerance of what the checker counts as missed.
const baseTolerance, relativeTolerance = 0.02, 0.1

// The console's sessions include the warmup, so it may judge a few that are near the limit differently.
const sessionTolerance = 0.1

func cutBackbone(simulation *simulator.Simulation, isOn bool) {
	simulation.GetNetwork().SetPartitioned(north, south, isOn)
	simulation.GetNetwork().SetPartitioned(south, north, isOn)
}

func TestConsoleAgreesWithTheCheckerUnderFaults(t *testing.T) {
	const busiestServer = "server: {region: south, index: busiest}"
	testCases := []struct {
		name, events string
		setFault     func(simulation *simulator.Simulation, isOn bool)
		// isExact tells that nothing may be missed. minMissed keeps a case from passing because its fault had no effect.
		isExact   bool
		minMissed float64
		// tolerance replaces the default one unless it is 0.
		tolerance float64
	}{
		{name: "no fault", isExact: true},
		{name: "turns", events: "{at: 2s, action: switch_speaker, count: 4, interval: 4s}", isExact: true},
		{name: "cut backbone", setFault: cutBackbone, minMissed: 0.45},
		{name: "lossy backbone", events: "{at: 3s, action: degrade_backbone, between: [north, south], for: 12s, loss: 40%}"},
		{name: "slow backbone", events: "{at: 3s, action: degrade_backbone, between: [north, south], for: 12s, delay: 600ms}", minMissed: 0.4},
		{name: "narrow speaker uplink", events: "{at: 3s, action: degrade_speaker, for: 12s, uplink: 300kbps}", minMissed: 0.3},
		{name: "lossy speaker uplink", events: "{at: 3s, action: degrade_speaker, for: 12s, loss: 40%}"},
		{name: "speaker restart", events: "{at: 3s, action: restart_speaker, for: 5s}"},
		{name: "narrow downlinks", events: "{at: 3s, action: degrade, select: {share: 50%}, for: 12s, downlink: 400kbps}", minMissed: 0.2},
		{name: "dead links", events: "{at: 3s, action: degrade, select: {share: 50%}, for: 8s, loss: 100%}", minMissed: 0.15},
		{name: "lossy links", events: "{at: 3s, action: degrade, select: {share: 50%}, for: 12s, loss: 30%}"},
		{name: "joins", events: "{at: 3s, action: join, count: 12, over: 5s}"},
		{name: "silent leaves", events: "{at: 3s, action: leave, select: {count: 6, order: top_uploaders}, silent: true}"},
		{name: "paused attendees", events: "{at: 3s, action: pause, select: {count: 6}, for: 8s}"},
		{name: "new addresses", events: "{at: 3s, action: change_address, select: {count: 8}}"},
		{name: "corrupting peers", events: "{at: 3s, action: misbehave, select: {count: 4, order: top_uploaders}, for: 8s, mode: corrupt}"},
		{name: "killed server", events: "{at: 3s, action: kill_server, " + busiestServer + ", for: 6s}"},
		{name: "paused server", events: "{at: 3s, action: pause_server, " + busiestServer + ", for: 6s}"},
		{name: "isolated server", events: "{at: 3s, action: isolate_server, " + busiestServer + ", for: 6s}"},
		{name: "server cut from servers", events: "{at: 3s, action: isolate_server, " + busiestServer + ", for: 6s, from: servers}"},
		{name: "region without servers", minMissed: 0.3, tolerance: 0.01, events: "" +
			"{at: 3s, action: kill_server, server: {region: south, index: 0}, for: 8s}," +
			"{at: 3s, action: kill_server, server: {region: south, index: 1}, for: 8s}," +
			"{at: 3s, action: kill_server, server: {region: south, index: 2}, for: 8s}"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			options := loadOptions(t, testCase.events)
			if testCase.setFault != nil {
				addFault(&options, 3*time.Second, 12*time.Second, testCase.setFault)
			}
			report, result := runMeeting(t, options)
			maxMissed := 0.0
			for region, expected := range result.Regions {
				row := findRegionRow(t, report, region)
				checkShare := func(key string, actual float64, expected checker.Figure) {
					missed := 1 - float64(expected)
					tolerance := cmp.Or(testCase.tolerance, baseTolerance+relativeTolerance*missed)
					if testCase.isExact {
						tolerance = 0.001
					}
					maxMissed = max(maxMissed, missed)
					t.Logf("%s of %s is %.4f in the console and %.4f in the checker", key, region, actual, expected)
					if math.Abs(actual-float64(expected)) > tolerance {
						t.Errorf("%s of %s differs by more than %.3f", key, region, tolerance)
					}
				}
				checkShare("audio_on_time", *row.AudioOnTime, expected.AudioOnTime)
				checkShare("picture_on_time", *row.VideoOnTime, expected.PictureOnTime)
				checkShare("main_on_time", 1-*row.ReducedShare, expected.MainOnTime)
				if math.Abs(*row.GoodSessionShare-float64(expected.GoodSessionShare)) > sessionTolerance {
					t.Errorf("good_session_share of %s is %.2f in the console, expected the checker's %.2f", region, *row.GoodSessionShare, expected.GoodSessionShare)
				}
				if row.PeakCount != expected.AttendeeCount {
					t.Errorf("peak audience of %s is %d, expected %d", region, row.PeakCount, expected.AttendeeCount)
				}
			}
			if maxMissed < testCase.minMissed {
				t.Errorf("the checker counts at most %.3f as missed, expected the fault to cost at least %v", maxMissed, testCase.minMissed)
			}
		})
	}
}
