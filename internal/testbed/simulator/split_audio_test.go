package simulator_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
)

// The floor carries the audio of all, unless the guests get 30% of it.
func TestFewGuestsOfTheFallbackRegionLeaveTheOthersTheirAudio(t *testing.T) {
	t.Parallel()
	for _, seedSetting := range []string{"", "seed: 3\n", "seed: 4\n"} {
		t.Run(seedSetting, func(t *testing.T) { checkAudioBesideFewGuests(t, seedSetting) })
	}
}

func checkAudioBesideFewGuests(t *testing.T, seedSetting string) {
	t.Helper()
	const guestCount, splitDuration = 6, 13 * time.Second
	source := parseScenario(t, seedSetting+settledFallbackSettings+"duration: 14s\n")
	source.Regions[0].AttendeeCount, source.Regions[0].SpeakerCount, source.AccessClasses[0].IsReceiveOnly = 150, 1, true
	source.AccessClasses[0].NAT = scenario.NATSymmetric
	options := newOptions(source)
	options.AccessOutages = listAccessOutages(options.Plan, splitDuration, guestCount, 1)
	addOutage(&options, splitDuration, func(simulation *simulator.Simulation, isActive bool) {
		for index := range guestCount {
			setHomeServersBlocked(simulation, options.Plan, index, isActive)
		}
	})
	result := runSimulation(t, options).Result
	checkAtLeast(t, "audio_on_time before the split", getMeanOfEast(result, -3, 0, getAudioShare), 0.99)
	checkAtLeast(t, "audio_on_time from 6 s after the split", getMeanOfEast(result, 7, 13, getAudioShare), 0.99)
}
