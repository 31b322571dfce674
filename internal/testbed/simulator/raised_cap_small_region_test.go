package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/server/ingest"
	"example.com/meshrelay/internal/testbed/simulator"
)

// Below about four times the floor, servers sustain only a part of other credit.
func TestCapOf200PercentGivesASmallRegionAllVideo(t *testing.T) {
	for _, attendeeCount := range []int{8, 11, 20, 40} {
		t.Run(fmt.Sprint(attendeeCount), func(t *testing.T) {
			t.Parallel()
			checkAllVideoAt200Percent(t, attendeeCount)
		})
	}
}

func checkAllVideoAt200Percent(t *testing.T, attendeeCount int) {
	t.Helper()
	source := parseScenario(t, `warmup: 6s
duration: 20s
regions: [{name: east, attendees: 20, speakers: 1, servers: 3, diameter: 25ms}]
backbone: {default: {delay: 40ms}}
access_classes: [{name: proxy, share: 100%, uplink: 10Mbps, downlink: 40Mbps, delay: 10ms, nat: udp_blocked}]
churn: {per_minute: 0}`)
	source.Regions[0].AttendeeCount = attendeeCount
	options := newOptions(source)
	options.Faults = []simulator.Fault{{At: 6 * time.Second, Apply: func(simulation *simulator.Simulation) {
		simulation.GetNode(0).PostTask(func(now clock.Instant, machine any) {
			if target, isIngest := machine.(*ingest.Machine); isIngest {
				if _, err := target.SubmitAction(now, "operator", control.Action{Kind: control.SetEgressCap, Text: "200%"}); err != nil {
					t.Error(err)
				}
			}
		})
	}}}
	result := runSimulation(t, options).Result
	checkAtLeast(t, "audio_on_time", result.Total.AudioOnTime, 0.999)
	checkAtLeast(t, "main_on_time from 15 s after the raise", getMeanOfEast(result, 15, 20, getMainShare), 0.99)
}
