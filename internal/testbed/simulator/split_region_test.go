package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
)

// tickDuration is the time for which the checker counts one violation of the cap or of the regions' separation.
const tickDuration = 100 * time.Millisecond

func checkNoViolations(t *testing.T, result *checker.Result) {
	t.Helper()
	if result.CountViolations() > 0 {
		t.Errorf("the violations are %v, expected none: %+v", result.Violations, result.Examples)
	}
}

// simulateSplitRegion cuts every second attendee of a region that needs its whole floor off from its servers, for 24 s. It also returns
// for how long windows exceeded the cap. editOptions may add faults.
func simulateSplitRegion(t *testing.T, seed int, editOptions func(options *simulator.Options)) (*checker.Result, time.Duration) {
	t.Helper()
	source := parseScenario(t, fmt.Sprintf("seed: %d\n", seed)+settledFallbackSettings+"duration: 25s\n")
	source.Regions[0].AttendeeCount, source.Regions[0].SpeakerCount, source.AccessClasses[0].IsReceiveOnly = 40, 1, true
	source.AccessClasses[0].NAT = scenario.NATSymmetric
	options := newOptions(source)
	options.AccessOutages = listAccessOutages(options.Plan, 24*time.Second, len(options.Plan.Attendees), 2)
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
			result, _ := simulateSplitRegion(t, seed, func(*simulator.Options) {})
			checkAtLeast(t, "audio_on_time from 6 s after the split", getMeanOfEast(result, 7, 24, getAudioShare), 0.999)
			checkNoViolations(t, result)
		})
	}
}

func TestSplitRegionUsesOneFloorWhileItsFallbackRegionIsCutOff(t *testing.T) {
	t.Parallel()
	result, duration := simulateSplitRegion(t, 1, func(options *simulator.Options) {
		addBackboneCut(options)
		// No path leads from the speaker of east to the half in west.
		options.Faults = append(options.Faults, simulator.Fault{At: options.Plan.Scenario.Warmup, Apply: func(simulation *simulator.Simulation) {
			for _, outage := range options.AccessOutages {
				simulation.GetNode(options.Plan.GetAttendeeHost(outage.Index)).ExemptAttendee()
			}
		}})
	})
	checkAtLeast(t, "audio_on_time of the half in east", result.Regions["east"].AudioOnTime, 0.999)
	if result.CountViolations() != result.Violations[checker.EgressCap.String()] {
		t.Errorf("the violations are %v, expected only egress_cap", result.Violations)
	}
	if duration > 0 {
		t.Errorf("egress exceeded the cap for %v, expected never", duration)
	}
}

func TestLastServerOfARegionKeepsManyPagesFromTheFallbackRegion(t *testing.T) {
	t.Parallel()
	for _, seed := range []int{1, 3, 4} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			events := formatServerEvents(0, 2, "at: 1s, action: pause_server")
			source := parseScenario(t, fmt.Sprintf("seed: %d\nbrowser_share: 100%%\n", seed)+regionTestSettings+fallbackRegions+"duration: 4s\nevents:"+events)
			source.Regions[0].AttendeeCount, source.AccessClasses[0].Uplink = 700, 1e6 // No credit pays for the handshakes.
			if tickCount := runSimulation(t, newOptions(source)).Result.Violations[checker.CrossRegionPeer.String()]; tickCount > 0 {
				t.Errorf("attendees used the fallback region for %v, expected never", time.Duration(tickCount)*tickDuration)
			}
		})
	}
}

func TestLoneAttendeeOnEitherSideOfASplitRegionPlaysMainVideo(t *testing.T) {
	for _, size := range []struct{ homeCount, guestCount int }{{12, 1}, {1, 6}} {
		t.Run(fmt.Sprintf("%+v", size), func(t *testing.T) {
			runForClientsAndSeeds(t, 1, func(t *testing.T, settings string) {
				source := parseScenario(t, settings+settledFallbackSettings+"duration: 25s\n")
				source.Regions[0].AttendeeCount, source.Regions[1].ServerCount = size.homeCount+size.guestCount, 3
				options := newOptions(source)
				run := options.Plan
				options.AccessOutages = listAccessOutages(run, 24*time.Second, size.guestCount, 1)
				addOutage(&options, 24*time.Second, func(simulation *simulator.Simulation, isActive bool) {
					for guest := range size.guestCount {
						setHomeServersBlocked(simulation, run, guest, isActive)
						for other := size.guestCount; isActive && other < len(run.Attendees); other++ {
							simulation.GetNode(run.GetAttendeeHost(guest)).GetHost().BlockPeer(run.GetAttendeeHost(other))
							simulation.GetNode(run.GetAttendeeHost(other)).GetHost().BlockPeer(run.GetAttendeeHost(guest))
						}
					}
				})
				result := runSimulation(t, options).Result
				// An attendee that loses all neighbors too waits for its own network first.
				checkAtLeast(t, "main_on_time from 19 s after the split", getMeanOfEast(result, 20, 25, getMainShare), 0.995)
				checkNoViolations(t, result)
			})
		})
	}
}
