package simulator_test

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/testbed/simulator"
)

// countReports adds faults that store the number of reports from start to end of the measured time.
func countReports(options *simulator.Options, start, end time.Duration) *atomic.Int64 {
	count := new(atomic.Int64)
	for sign, at := range map[int64]time.Duration{-1: start, 1: end} {
		options.Faults = append(options.Faults, simulator.Fault{At: options.Plan.Scenario.Warmup + at, Apply: func(simulation *simulator.Simulation) {
			for index := range options.Plan.Attendees {
				simulation.GetNode(options.Plan.GetAttendeeHost(index)).PostTask(func(now clock.Instant, machine any) {
					count.Add(sign * int64(machine.(*attendee.Attendee).GetStatus(now).ReportCount))
				})
			}
		}})
	}
	return count
}

// The loss of the backup changes the region's table, which pages learn only in answer to a report.
func TestPagesOfASteadyCellSampleTheirReportsUntilSomethingChanges(t *testing.T) {
	t.Parallel()
	const pageCount = 850
	options := newOptions(parseScenario(t, `warmup: 14s
duration: 14s
browser_share: 100%
access_classes: [{name: home, share: 100%, uplink: 20Mbps, downlink: 100Mbps, delay: 8ms, jitter: 1ms, loss: 0.1%, queue: 100ms, nat: cone}]
backbone: {default: {delay: 30ms}}
regions: [{name: east, attendees: 850, speakers: 2, servers: 3, diameter: 25ms}]
events: [{at: 11s, action: kill_server, server: {region: east, index: 1}}]`))
	sampledCount, laterCount := countReports(&options, 7*time.Second, 11*time.Second), countReports(&options, 12500*time.Millisecond, 13500*time.Millisecond)
	result := runSimulation(t, options).Result
	if rate := float64(sampledCount.Load()) / 4 / pageCount; rate > 0.4 {
		t.Errorf("a page of a steady cell sends %.2f reports a second, expected at most 0.4", rate)
	}
	if rate := float64(laterCount.Load()) / pageCount; rate < 0.95 {
		t.Errorf("a page sends %.2f reports a second after the change, expected 1", rate)
	}
	checkAtLeast(t, "main_on_time", result.Total.MainOnTime, 0.99)
	checkNoViolations(t, result)
}
