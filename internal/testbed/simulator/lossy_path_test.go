package simulator_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
	"example.com/meshrelay/internal/testbed/testutil"
)

// newLossyPathOptions returns a meeting of attendeeCount attendees behind nat that is measured for 40 s after warmup.
// From 25 s on, the paths from its first lossyServerCount servers to the attendees lose 40% of their packets.
func newLossyPathOptions(t *testing.T, attendeeCount int, nat string, warmup time.Duration, lossyServerCount int) simulator.Options {
	t.Helper()
	const lossShare, lossStart, lossInterval = 0.4, 25 * time.Second, 5 * time.Millisecond
	text, err := os.ReadFile("testdata/links.yaml")
	testutil.CheckNoError(t, err)
	replacer := strings.NewReplacer("attendees: 24", fmt.Sprint("attendees: ", attendeeCount), "warmup: 10s", fmt.Sprint("warmup: ", warmup),
		"duration: 20s", "duration: 40s", "nat: cone", "nat: "+nat)
	source, err := scenario.Parse("links.yaml", []byte(replacer.Replace(string(text))))
	testutil.CheckNoError(t, err)
	options, random := newOptions(source), rand.New(rand.NewPCG(1, 0))
	for serverIndex := range lossyServerCount {
		for at, wasLost := lossStart, false; at < options.Plan.End; at += lossInterval {
			isLost := random.Float64() < lossShare
			if isLost == wasLost {
				continue
			}
			wasLost = isLost
			options.Faults = append(options.Faults, simulator.Fault{At: at, Apply: func(simulation *simulator.Simulation) {
				for index := range options.Plan.Attendees {
					if server := simulation.GetNode(serverIndex).GetHost(); isLost {
						server.BlockPeer(options.Plan.GetAttendeeHost(index))
					} else {
						server.UnblockPeer(options.Plan.GetAttendeeHost(index))
					}
				}
			}})
		}
	}
	return options
}

func checkPlayoutAfterMove(t *testing.T, options simulator.Options) {
	t.Helper()
	total := runSimulation(t, options).Result.Total
	checkAtLeast(t, "audio_on_time", total.AudioOnTime, 0.999)
	checkAtLeast(t, "main_on_time", total.MainOnTime, 0.9) // An attendee may keep a lowered level for a while.
}

func TestAttendeesOnTCPLeaveAServerThatLosesOnlyTheirPackets(t *testing.T) {
	t.Parallel()
	checkPlayoutAfterMove(t, newLossyPathOptions(t, 6, "udp_blocked", 50*time.Second, 1))
}

func TestAttendeesReachTheThirdServerIfPrimaryAndBackupLosePackets(t *testing.T) {
	t.Parallel()
	checkPlayoutAfterMove(t, newLossyPathOptions(t, 4, "symmetric", time.Minute, 2))
}
