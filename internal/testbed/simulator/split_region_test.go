package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
)

// tickDuration is the time for which the checker counts one violation of the cap or of the regions' separation.
const tickDuration = 100 * time.Millisecond

// simulateSplitRegion cuts every second attendee of a region that needs its whole floor off from its servers, for 24 s. It also returns
// for how long windows exceeded the cap. editOptions may add faults.
func simulateSplitRegion(t *testing.T, seed int, editOptions func(options *simulator.Options)) (*checker.Result, time.Duration) {
	t.Helper()
	source := parseScenario(t, fmt.Sprintf("seed: %d\n", seed)+settledFallbackSettings+"duration: 25s\n")
	source.Regions[0].AttendeeCount, source.Regions[0].SpeakerCount, source.AccessClasses[0].IsReceiveOnly = 40, 1, true
	source.AccessClasses[0].NAT = scenario.NATSymmetric
	options := newOptions(source)
	options.AccessOutages = []checker.Period{{Start: source.Warmup, End: options.Plan.End}}
	addOutage(&options, 24*time.Second, func(simulation *simulator.Simulation, isActive bool) {
		for index := 0; index < len(options.Plan.Attendees); index += 2 {
			setHomeServersBlocked(simulation, options.Plan, index, isActive)
		}
	})
	editOptions(&options)
	result := runSimulation(t, options).Result
	return result, time.Duration(result.Violations[checker.EgressCap.String()]) * tickDuration
}

func TestRegionThatIsSplitBetweenItsServersAndItsFallbackRegionUsesOneFloor(t *testing.T) {
	for seed := 1; seed <= 3; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result, duration := simulateSplitRegion(t, seed, func(*simulator.Options) {})
			checkAtLeast(t, "audio_on_time from 6 s after the split", getMeanOfEast(result, 7, 24, getAudioShare), 0.999)
			if duration > 0 {
				t.Errorf("egress exceeded the cap for %v, expected never", duration)
			}
		})
	}
}

func TestSplitRegionUsesOneFloorWhileItsFallbackRegionIsCutOff(t *testing.T) {
	t.Parallel()
	bug := knownbug.ExpectFailure(t, "X4", "^egress exceeded the cap")
	if _, duration := simulateSplitRegion(t, 1, addBackboneCut); duration > 0 {
		bug.Errorf("egress exceeded the cap for %v, expected never", duration)
	}
}

func TestLastServerOfARegionKeepsManyPagesFromTheFallbackRegion(t *testing.T) {
	t.Parallel()
	bug := knownbug.ExpectFailure(t, "n-fallback2", `^attendees used the fallback region for (\d00ms|\d(\.\d)?s),`)
	source := parseScenario(t, "browser_share: 100%\n"+regionTestSettings+fallbackRegions+"duration: 4s\nevents:"+formatServerEvents(0, 2, "at: 1s, action: pause_server"))
	source.Regions[0].AttendeeCount, source.AccessClasses[0].Uplink = 700, 1e6 // No credit pays for the handshakes.
	result := runSimulation(t, newOptions(source)).Result
	if tickCount := result.Violations[checker.CrossRegionPeer.String()]; tickCount > 0 {
		bug.Errorf("attendees used the fallback region for %v, expected never", time.Duration(tickCount)*tickDuration)
	}
}
