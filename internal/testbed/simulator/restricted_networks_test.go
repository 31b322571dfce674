package simulator_test

import (
	"os"
	"strings"
	"testing"

	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
	"example.com/meshrelay/internal/testbed/testutil"
)

// checkAudioWithMTU limits the datagrams of every attendee to mtu bytes in both directions. TCP passes.
func checkAudioWithMTU(t *testing.T, mtu int) {
	t.Helper()
	text, err := os.ReadFile("testdata/links.yaml")
	testutil.CheckNoError(t, err)
	replacer := strings.NewReplacer("attendees: 24", "attendees: 4", "warmup: 10s", "warmup: 30s", "duration: 20s", "duration: 10s")
	source, err := scenario.Parse("links.yaml", []byte(replacer.Replace(string(text))))
	testutil.CheckNoError(t, err)
	options := newOptions(source)
	options.Faults = append(options.Faults, simulator.Fault{Apply: func(simulation *simulator.Simulation) {
		for index := range options.Plan.Attendees {
			simulation.GetNode(options.Plan.GetAttendeeHost(index)).GetHost().SetImpairment(link.Impairment{MTU: mtu})
		}
	}})
	checkAtLeast(t, "audio_on_time", runSimulation(t, options).Result.Total.AudioOnTime, 0.995)
}

func TestAttendeeLeavesUDPThatCarriesOnlySmallDatagrams(t *testing.T) {
	t.Parallel()
	checkAudioWithMTU(t, 320)
}

func TestAttendeeLeavesUDPThatCarriesProbesButNoHandshake(t *testing.T) {
	t.Parallel()
	checkAudioWithMTU(t, 220)
}

// On UDP, both links have all audio on time.
func TestNarrowDownlinkOnTCPKeepsAudio(t *testing.T) {
	t.Parallel()
	for _, rate := range []string{"600kbps", "1Mbps"} {
		result := simulateLinks(t, "", "attendees: 24, speakers: 2", "attendees: 4, speakers: 1", "duration: 20s", "duration: 180s",
			"keyframe_ratio: 8", "keyframe_ratio: 20", "downlink: 50Mbps", "downlink: "+rate,
			"loss: 0.2%, queue: 60ms, nat: cone", "loss: 0%, queue: 60ms, nat: udp_blocked")
		checkAtLeast(t, "audio_on_time at "+rate, result.Classes["subject"].AudioOnTime, 0.999)
	}
}
