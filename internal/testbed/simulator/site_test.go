package simulator_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
)

// loadOffice returns a meeting whose attendeeCount attendees are all in one site.
func loadOffice(t *testing.T, attendeeCount int) (*scenario.Scenario, *scenario.AccessClass) {
	t.Helper()
	source := loadScenario(t, "testdata/office.yaml", 1, simulator.Overrides{})
	source.Regions[0].AttendeeCount = attendeeCount
	return source, &source.AccessClasses[0]
}

// siteLimits are the least shares on time and the most copies into the site.
type siteLimits struct{ audio, main, copies checker.Figure }

func checkSite(t *testing.T, options simulator.Options, limits siteLimits) checker.Figures {
	t.Helper()
	result := runSimulation(t, options).Result
	total := result.Total
	actual := siteLimits{total.AudioOnTime, total.MainOnTime, total.SiteCopies}
	t.Logf("figures are %+v", actual)
	isMet := actual.audio >= limits.audio && actual.main >= limits.main && actual.copies <= limits.copies
	if !isMet || result.CountViolations() > 0 {
		t.Errorf("figures are %+v with the violations %v, expected %+v or better and none", actual, result.Examples, limits)
	}
	return total
}

// setPeersBlocked returns a fault that drops all packets between attendees for which isSelected is true, or ends that.
func setPeersBlocked(options *simulator.Options, at time.Duration, isBlocked bool, isSelected func(from, to int) bool) {
	run := options.Plan
	options.Faults = append(options.Faults, simulator.Fault{At: at, Apply: func(simulation *simulator.Simulation) {
		for from := range run.Attendees {
			host := simulation.GetNode(run.GetAttendeeHost(from)).GetHost()
			for to := range run.Attendees {
				switch {
				case from == to || !isSelected(from, to):
				case isBlocked:
					host.BlockPeer(run.GetAttendeeHost(to))
				default:
					host.UnblockPeer(run.GetAttendeeHost(to))
				}
			}
		}
	}})
}

func isAnyPair(_, _ int) bool { return true }

func TestFirewalledOfficeTakesOneCopy(t *testing.T) {
	t.Parallel()
	source, _ := loadOffice(t, 40)
	checkSite(t, newOptions(source), siteLimits{audio: 0.9999, main: 0.995, copies: 1.25})
}

// failFirstMember applies a fault to the attendee that has received most from servers.
func failFirstMember(options *simulator.Options, faultTime time.Duration, applyFault func(first *simulator.Node, now time.Duration)) {
	serverBytes := make([]int64, len(options.Plan.Attendees))
	options.Faults = []simulator.Fault{
		{At: faultTime - 10*time.Millisecond, Apply: func(simulation *simulator.Simulation) {
			for index := range serverBytes {
				simulation.GetNode(options.Plan.GetAttendeeHost(index)).PostTask(func(now clock.Instant, machine any) {
					serverBytes[index] = machine.(*attendee.Attendee).GetStatus(now).BytesFromServers
				})
			}
		}},
		{At: faultTime, Apply: func(simulation *simulator.Simulation) {
			first := slices.Index(serverBytes, slices.Max(serverBytes))
			applyFault(simulation.GetNode(options.Plan.GetAttendeeHost(first)), faultTime)
		}},
	}
}

func TestFirewalledOfficeOutlastsItsFirstMember(t *testing.T) {
	for name, testCase := range map[string]struct {
		applyFault func(first *simulator.Node, now time.Duration)
		limits     siteLimits
	}{
		"crash": {func(first *simulator.Node, _ time.Duration) { first.Kill() }, siteLimits{0.9995, 0.98, 1.4}},
		"sleep": {func(first *simulator.Node, _ time.Duration) { first.SetPaused(true) }, siteLimits{0.9995, 0.98, 1.4}},
		// The first member itself, 1 of 40, is still owed everything.
		"stalled connections": {
			func(first *simulator.Node, now time.Duration) { first.GetHost().SetStreamReading(now, false) }, siteLimits{0.975, 0.96, 1.6},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, _ := loadOffice(t, 40)
			options, faultTime := newOptions(source), source.Warmup+2*time.Second
			failFirstMember(&options, faultTime, testCase.applyFault)
			checkSite(t, options, testCase.limits)
		})
	}
}

func TestAttendeesBehindOneProxyWithoutALANAreFedAtOnce(t *testing.T) {
	t.Parallel()
	source, class := loadOffice(t, 4)
	class.Site.Downlink, source.Warmup = 100e6, 4*time.Second
	options := newOptions(source)
	setPeersBlocked(&options, 0, true, isAnyPair)
	checkSite(t, options, siteLimits{audio: 0.9999, main: 0.98, copies: 4.1})
}

func TestTwoLANsWithOneAddressAndSubnetTakeOneCopyEach(t *testing.T) {
	t.Parallel()
	source, class := loadOffice(t, 20)
	class.Site.Downlink, source.Warmup = 100e6, 30*time.Second
	options := newOptions(source)
	setPeersBlocked(&options, 0, true, func(from, to int) bool { return from%2 != to%2 })
	checkSite(t, options, siteLimits{audio: 0.9999, main: 0.995, copies: 2.5})
}

func TestMainVideoReturnsWhenPeersCanBeReachedAgain(t *testing.T) {
	const outageStart, outageEnd, recoveryDuration = 5 * time.Second, 75 * time.Second, 30 * time.Second
	for name, testCase := range map[string]struct {
		nat      scenario.NAT
		siteSize int
	}{"office": {scenario.NATCone, 12}, "firewalled office": {scenario.NATUDPBlocked, 12}, "homes": {scenario.NATCone, 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, class := loadOffice(t, 12)
			class.NAT, class.Site.Size, class.Site.Downlink = testCase.nat, testCase.siteSize, 100e6
			source.Warmup, source.Duration = 2*time.Second, outageEnd+recoveryDuration+3*time.Second
			options := newOptions(source)
			setPeersBlocked(&options, outageStart, true, isAnyPair)
			setPeersBlocked(&options, outageEnd, false, isAnyPair)
			for _, point := range runSimulation(t, options).Result.Timeline {
				at := source.Warmup + time.Duration(point.Second)*time.Second
				if at >= outageEnd+recoveryDuration && !(point.MainOnTime >= 0.99) {
					t.Errorf("main video on time is %v at %v after the outage, expected at least 0.99", point.MainOnTime, at-outageEnd)
				}
			}
		})
	}
}

func TestOfficeTakesOneCopyAfterShortOutagesOfItsLine(t *testing.T) {
	t.Parallel()
	source, class := loadOffice(t, 16)
	class.NAT, class.Site.Downlink, source.Warmup, source.Duration = scenario.NATCone, 10e6, 30*time.Second, 4*time.Second
	options := newOptions(source)
	for index, at := range []time.Duration{6, 7, 12, 13, 18, 19} {
		options.Faults = append(options.Faults, simulator.Fault{At: at * time.Second, Apply: func(simulation *simulator.Simulation) {
			for attendeeIndex := range options.Plan.Attendees {
				for server := range options.Plan.Servers {
					for _, pair := range [][2]int{{server, options.Plan.GetAttendeeHost(attendeeIndex)}, {options.Plan.GetAttendeeHost(attendeeIndex), server}} {
						if host := simulation.GetNode(pair[0]).GetHost(); index%2 == 0 {
							host.BlockPeer(pair[1])
						} else {
							host.UnblockPeer(pair[1])
						}
					}
				}
			}
		}})
	}
	checkSite(t, options, siteLimits{audio: 0.999, main: 0.99, copies: 1.25})
}

func TestShopWhoseLineFitsOneCopyHasMainVideo(t *testing.T) {
	t.Parallel()
	source, class := loadOffice(t, 9)
	class.NAT, class.Site.Uplink, class.Site.Downlink = scenario.NATCone, 2e6, 3.8e6
	checkSite(t, newOptions(source), siteLimits{audio: 0.999, main: 0.97, copies: 1.2})
}

func TestOfficeWithPublicAddressesTakesOneCopy(t *testing.T) {
	t.Parallel()
	source, class := loadOffice(t, 20)
	class.NAT = scenario.NATNone
	checkSite(t, newOptions(source), siteLimits{audio: 0.9999, main: 0.995, copies: 1.2})
}

func TestLargeOfficeDoesNotFillItsUplink(t *testing.T) {
	t.Parallel()
	source, class := loadOffice(t, 200)
	class.NAT, class.Site.Uplink, source.Warmup, source.Duration = scenario.NATCone, 2e6, 8*time.Second, 3*time.Second
	checkSite(t, newOptions(source), siteLimits{audio: 0.999, main: 0.99, copies: 1.4})
}

func TestHomesInOneSubnetSupplyEachOther(t *testing.T) {
	for name, testCase := range map[string]struct {
		nat    scenario.NAT
		uplink scenario.Rate
		delay  time.Duration
	}{
		"VPN":             {scenario.NATSymmetric, 10e6, 16 * time.Millisecond},
		"VPN without UDP": {scenario.NATUDPBlocked, 10e6, 16 * time.Millisecond},
		"slow radio LAN":  {scenario.NATSymmetric, 5e6, 2 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, class := loadOffice(t, 100)
			class.NAT, class.Uplink, class.Delay, class.Queue = testCase.nat, testCase.uplink, testCase.delay, 200*time.Millisecond
			class.Site.Uplink, class.Site.Downlink, source.Warmup, source.Duration = 1e9, 1e9, 14*time.Second, 6*time.Second
			checkSite(t, newOptions(source), siteLimits{audio: 0.999, main: 0.99, copies: 2})
		})
	}
}
