package simulator_test

import (
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestAttendeesOnTCPLeaveAServerThatLosesOnlyTheirPackets(t *testing.T) {
	t.Parallel()
	const lossShare, lossStart, lossInterval = 0.4, 25 * time.Second, 5 * time.Millisecond
	text, err := os.ReadFile("testdata/links.yaml")
	testutil.CheckNoError(t, err)
	replacer := strings.NewReplacer("attendees: 24", "attendees: 6", "warmup: 10s", "warmup: 50s", "duration: 20s", "duration: 40s", "nat: cone", "nat: udp_blocked")
	source, err := scenario.Parse("links.yaml", []byte(replacer.Replace(string(text))))
	testutil.CheckNoError(t, err)
	options, random := newOptions(source), rand.New(rand.NewPCG(1, 0))
	for at, wasLost := lossStart, false; at < options.Plan.End; at += lossInterval {
		isLost := random.Float64() < lossShare
		if isLost == wasLost {
			continue
		}
		wasLost = isLost
		options.Faults = append(options.Faults, simulator.Fault{At: at, Apply: func(simulation *simulator.Simulation) {
			for index := range options.Plan.Attendees {
				if server := simulation.GetNode(0).GetHost(); isLost {
					server.BlockPeer(options.Plan.GetAttendeeHost(index))
				} else {
					server.UnblockPeer(options.Plan.GetAttendeeHost(index))
				}
			}
		}})
	}
	total := runSimulation(t, options).Result.Total
	checkAtLeast(t, "audio_on_time", total.AudioOnTime, 0.999)
	checkAtLeast(t, "main_on_time", total.MainOnTime, 0.9) // An attendee may keep a lowered level for a while.
}
