package simulator_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
)

func TestPagesFeedEachOtherOnEveryKindOfNetwork(t *testing.T) {
	const officeClass, mobileClass = 0, 3
	for name, change := range map[string]func(*scenario.Scenario){
		"all pages":   func(*scenario.Scenario) {},
		"half agents": func(source *scenario.Scenario) { source.BrowserShare = 0.5 },
		"office without mDNS": func(source *scenario.Scenario) {
			source.AccessClasses[officeClass].NAT, source.AccessClasses[officeClass].Site.FiltersMDNS = scenario.NATCone, true
		},
		"corrupt relays": func(source *scenario.Scenario) {
			source.Events = []scenario.Event{{
				Action: scenario.ActionMisbehave, Mode: scenario.MisbehaviorCorrupt, For: 3 * time.Second, Region: scenario.Any,
				Select: scenario.Selection{Region: scenario.Any, Class: scenario.Any, Count: 1, Order: scenario.OrderTopUploaders},
			}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := loadScenario(t, "testdata/pages.yaml", 1, simulator.Overrides{})
			change(source)
			result := runSimulation(t, newOptions(source)).Result
			total, mobile := result.Total, result.Classes[source.AccessClasses[mobileClass].Name]
			if result.CountViolations() > 0 {
				t.Errorf("violations are %v, expected none", result.Examples)
			}
			for figure, isMet := range map[string]bool{
				"audio on time of at least 99.9%":             total.AudioOnTime >= 0.999,
				"main video on time of at least 99%":          total.MainOnTime >= 0.99,
				"egress of at most 20%":                       total.EgressShare <= 0.2,
				"at most 2 copies into the office per kind":   float64(total.SiteCopies) <= 2/source.BrowserShare,
				"egress of at most 50% behind symmetric NATs": mobile.EgressShare <= 0.5,
			} {
				if !isMet {
					t.Errorf("figures are %+v, expected %s", total, figure)
				}
			}
		})
	}
}

func TestPageFindsNeighborsAgainAfterAChangeOfNetwork(t *testing.T) {
	t.Parallel()
	for _, seedOffset := range []uint64{0, 2, 4} {
		checkChangeOfNetwork(t, seedOffset)
	}
}

func checkChangeOfNetwork(t *testing.T, seedOffset uint64) {
	t.Helper()
	const homeClass = 2
	source := loadScenario(t, "testdata/pages.yaml", 0.5, simulator.Overrides{})
	source.Seed += seedOffset
	options := newOptions(source)
	options.Faults = append(options.Faults, simulator.Fault{At: source.Warmup / 2, Apply: func(simulation *simulator.Simulation) {
		for index, planned := range options.Plan.Attendees {
			if planned.Class == homeClass && index%2 == 0 {
				simulation.GetNode(options.Plan.GetAttendeeHost(index)).GetHost().ChangeAddress()
			}
		}
	}})
	home := runSimulation(t, options).Result.Classes[source.AccessClasses[homeClass].Name]
	if home.EgressShare > 0.2 || home.AudioOnTime < 0.999 {
		t.Errorf("seed %d: homes have an egress share of %.3f and %.4f of their audio, expected at most 0.2 and at least 0.999",
			source.Seed, home.EgressShare, home.AudioOnTime)
	}
}
