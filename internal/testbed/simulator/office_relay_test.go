package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
)

const relayedPageCount = 40

// loadRelayedOffice returns an office of pages whose line fits a quarter of them.
func loadRelayedOffice(t *testing.T, nat scenario.NAT, filtersMDNS bool, relayCount int) *scenario.Scenario {
	t.Helper()
	source, class := loadOffice(t, relayedPageCount)
	source.BrowserShare, source.Warmup, class.NAT = 1, 12*time.Second, nat
	class.Site.Downlink, class.Site.FiltersMDNS, class.Site.RelayCount = 24e6, filtersMDNS, relayCount
	return source
}

func TestOfficeRelaySuppliesPagesWithoutMDNSAndIsNoAttendee(t *testing.T) {
	t.Parallel()
	for _, nat := range []scenario.NAT{scenario.NATSymmetric, scenario.NATUDPBlocked} {
		t.Run(fmt.Sprint(nat), func(t *testing.T) {
			t.Parallel()
			total := checkSite(t, newOptions(loadRelayedOffice(t, nat, true, 1)), siteLimits{audio: 0.9999, main: 0.995, copies: 1.5})
			if total.AttendeeCount != relayedPageCount {
				t.Errorf("attendee_count is %d, expected %d", total.AttendeeCount, relayedPageCount)
			}
		})
	}
}

func TestLossOfAnOfficeRelayCostsUnder3SecondsOfVideoAndNoAudio(t *testing.T) {
	t.Parallel()
	for _, nat := range []scenario.NAT{scenario.NATSymmetric, scenario.NATUDPBlocked} {
		for name, testCase := range map[string]struct {
			filtersMDNS, isRestarted bool
			relayCount               int
		}{"pages share": {false, false, 1}, "second relay": {true, false, 2}, "restart": {true, true, 1}} {
			t.Run(fmt.Sprint(nat, " ", name), func(t *testing.T) {
				t.Parallel()
				source := loadRelayedOffice(t, nat, testCase.filtersMDNS, testCase.relayCount)
				options, faultTime := newOptions(source), source.Warmup+2*time.Second
				var relay *simulator.Node
				failFirstMember(&options, faultTime, func(first *simulator.Node, _ time.Duration) {
					relay = first
					relay.Kill()
				})
				if testCase.isRestarted {
					const restartDelay = 300 * time.Millisecond // RestartSec of the unit, and the start of the process.
					options.Faults = append(options.Faults, simulator.Fault{
						At: faultTime + restartDelay, Apply: func(*simulator.Simulation) { relay.Start() },
					})
				}
				checkSite(t, options, siteLimits{audio: 0.9999, main: checker.Figure(1 - 3/source.Duration.Seconds()), copies: 3})
				if host, first := int(relay.GetHost().GetInfo().Index), options.Plan.GetAttendeeHost(relayedPageCount); host < first {
					t.Errorf("the site's seed was host %d, expected a relay, from %d on", host, first)
				}
			})
		}
	}
}

func TestPagesDrawTheirOwnCopiesIfTheirRelayStaysAway(t *testing.T) {
	t.Parallel()
	source := loadRelayedOffice(t, scenario.NATUDPBlocked, true, 1)
	source.Regions[0].AttendeeCount, source.Warmup = 4, 20*time.Second
	options := newOptions(source)
	failFirstMember(&options, 14*time.Second, func(relay *simulator.Node, _ time.Duration) { relay.Kill() })
	checkSite(t, options, siteLimits{audio: 0.9999, main: 0.99, copies: 4.1})
}

func TestOfficeRelayThatStartsLateBecomesTheOnlyEntry(t *testing.T) {
	t.Parallel()
	source := loadRelayedOffice(t, scenario.NATSymmetric, true, 1)
	source.Warmup = 40 * time.Second
	options := newOptions(source)
	options.Plan.Attendees[relayedPageCount].Start = source.Warmup / 2
	checkSite(t, options, siteLimits{audio: 0.9999, main: 0.995, copies: 1.5})
}

func TestPagesFollowTheirRelayOnALineWithoutRoomForMainVideo(t *testing.T) {
	t.Parallel()
	source := loadRelayedOffice(t, scenario.NATSymmetric, true, 1)
	source.Regions[0].AttendeeCount, source.Warmup, source.AccessClasses[0].Site.Downlink = 10, 20*time.Second, 1.5e6
	total := runSimulation(t, newOptions(source)).Result.Total
	checkAtLeast(t, "audio_on_time", total.AudioOnTime, 0.999)
	checkAtLeast(t, "picture_on_time", total.PictureOnTime, 0.97)
}

func TestOfficeRelayKeepsItsPagesThroughAFailover(t *testing.T) {
	t.Parallel()
	for _, nat := range []scenario.NAT{scenario.NATSymmetric, scenario.NATUDPBlocked} {
		source := loadRelayedOffice(t, nat, true, 1)
		options := newOptions(source)
		options.Faults = []simulator.Fault{{At: source.Warmup + time.Second, Apply: func(simulation *simulator.Simulation) {
			simulation.GetNode(options.Plan.GetServerHost(0, 0)).Kill()
		}}}
		checkSite(t, options, siteLimits{audio: 0.9999, main: 0.98, copies: 1.5})
	}
}

func TestOfficeRelaySuppliesVideoAfterSlowFirstRoundTrips(t *testing.T) {
	t.Parallel()
	const pageCount, faultEnd = 3, 15 * time.Second
	source := loadRelayedOffice(t, scenario.NATSymmetric, true, 1)
	source.Regions[0].AttendeeCount, source.Warmup = pageCount, 30*time.Second
	options := newOptions(source)
	relayHost := options.Plan.GetAttendeeHost(pageCount)
	normal := options.Plan.GetLinkConfig().Hosts[relayHost].Access
	slow := normal
	slow.Delay = 40 * time.Millisecond
	setAccess := func(at time.Duration, access link.Access) simulator.Fault {
		return simulator.Fault{At: at, Apply: func(simulation *simulator.Simulation) { simulation.GetNode(relayHost).GetHost().SetAccess(at, access) }}
	}
	options.Faults = []simulator.Fault{setAccess(0, slow), setAccess(faultEnd, normal)}
	checkSite(t, options, siteLimits{audio: 0.9999, main: 0.995, copies: 1.5})
}

func TestPagesReturnToAnOfficeRelayThatStalledDuringTheirFirstDials(t *testing.T) {
	t.Parallel()
	const pageCount, joinTime, recoveryTimeout = 6, 3 * time.Second, 5 * time.Second
	for stallStart := joinTime; stallStart < joinTime+time.Second/2; stallStart += 200 * time.Millisecond {
		for _, stallDuration := range []time.Duration{2 * time.Second, 12 * time.Second} {
			t.Run(fmt.Sprint("from ", stallStart, " for ", stallDuration), func(t *testing.T) {
				t.Parallel()
				source := loadRelayedOffice(t, scenario.NATSymmetric, true, 1)
				source.Regions[0].AttendeeCount, source.Warmup, source.Duration = pageCount, stallStart+stallDuration+recoveryTimeout, 4*time.Second
				options := newOptions(source)
				for index := range pageCount {
					options.Plan.Attendees[index].Start = joinTime
				}
				options.Plan.Attendees[pageCount].Start = 0
				relayHost := options.Plan.GetAttendeeHost(pageCount)
				options.Faults = []simulator.Fault{
					{At: stallStart, Apply: func(simulation *simulator.Simulation) { simulation.GetNode(relayHost).SetPaused(true) }},
					{At: stallStart + stallDuration, Apply: func(simulation *simulator.Simulation) { simulation.GetNode(relayHost).SetPaused(false) }},
				}
				checkSite(t, options, siteLimits{audio: 0.9999, main: 0.995, copies: 1.5})
			})
		}
	}
}

// On these seeds, pages close their old associations just after the restarted relay has opened new ones with the same IDs.
func TestRestartedOfficeRelayKeepsItsNewLinks(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{5, 11, 16, 17} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			source := loadRelayedOffice(t, scenario.NATSymmetric, true, 1)
			source.Seed = seed
			options, faultTime := newOptions(source), source.Warmup+2*time.Second
			var relay *simulator.Node
			failFirstMember(&options, faultTime, func(first *simulator.Node, _ time.Duration) {
				relay = first
				relay.Kill()
			})
			options.Faults = append(options.Faults, simulator.Fault{At: faultTime + 300*time.Millisecond, Apply: func(*simulator.Simulation) { relay.Start() }})
			checkAtLeast(t, "main_on_time", runSimulation(t, options).Result.Total.MainOnTime, checker.Figure(1-3/source.Duration.Seconds()))
		})
	}
}

// The second relay's backlog must not keep pages from asking for the audio that they lack.
func TestOfficeWithoutOutsideUDPKeepsAllAudioWhenItsRelayIsLost(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		seed       uint64
		relayCount int
	}{{2, 1}, {22, 1}, {7, 2}, {15, 2}, {2, 2}, {6, 2}} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			t.Parallel()
			source := loadRelayedOffice(t, scenario.NATUDPBlocked, testCase.relayCount > 1, testCase.relayCount)
			source.Seed = testCase.seed
			options := newOptions(source)
			failFirstMember(&options, source.Warmup+2*time.Second, func(relay *simulator.Node, _ time.Duration) { relay.Kill() })
			checkAtLeast(t, "audio_on_time", runSimulation(t, options).Result.Total.AudioOnTime, 0.9999)
		})
	}
}
