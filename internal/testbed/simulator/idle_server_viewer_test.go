package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/server/cell"
	"example.com/meshrelay/internal/testbed/provision"
	"example.com/meshrelay/internal/testbed/simulator"
)

// addViewerOffers has count direct viewers offer to the server at host, one after another from start on, at most every 100 ms.
// It returns the number that have been fed.
func addViewerOffers(options *simulator.Options, host, count int, start time.Duration) (fedCount *int) {
	fedCount = new(int)
	var firstCell *cell.Cell
	sendOffer := func(now clock.Instant, machine any) {
		if target, isCell := machine.(*cell.Cell); isCell && firstCell == nil {
			firstCell = target
		}
		if machine != firstCell || *fedCount == count {
			return
		}
		claims := auth.Claims{Meeting: provision.MeetingName, Subject: fmt.Sprintf("viewer-%d-%d", host, *fedCount), Role: auth.Attendee}
		viewerConfig := cell.ViewerConfig{Claims: claims, Player: &gateway.Fanout{}}
		if firstCell.AdmitViewer(now, viewerConfig) == nil {
			if _, err := firstCell.AddViewer(now, viewerConfig); err == nil {
				*fedCount++
			}
		}
	}
	for at := start; at < options.Plan.Scenario.Warmup+options.Plan.Scenario.Duration; at += tickDuration {
		options.Faults = append(options.Faults, simulator.Fault{At: at, Apply: func(simulation *simulator.Simulation) { simulation.GetNode(host).PostTask(sendOffer) }})
	}
	return fedCount
}

// The part of the floor that one of three servers keeps, divided among its cells, does not pay for a viewer.
func TestServerWithoutViewersAdmitsThemWhileItsSiblingSendsVideo(t *testing.T) {
	const lateCount = 5
	for _, earlyCount := range []int{5, 8, 12, 40} {
		t.Run(fmt.Sprint(earlyCount), func(t *testing.T) {
			t.Parallel()
			options := newOptions(parseScenario(t, `warmup: 24s
duration: 10s
regions: [{name: east, attendees: 1, planned_attendees: 65000, speakers: 1, servers: 3, diameter: 25ms}]
backbone: {default: {delay: 40ms}}
access_classes: [{name: home, share: 100%, uplink: 10Mbps, downlink: 40Mbps, delay: 10ms, nat: cone}]
churn: {per_minute: 0}`))
			earlyFedCount, lateFedCount := addViewerOffers(&options, 0, earlyCount, 6*time.Second), addViewerOffers(&options, 2, lateCount, options.Plan.Scenario.Warmup)
			runSimulation(t, options)
			if *earlyFedCount != earlyCount || *lateFedCount != lateCount {
				t.Errorf("%d early and %d late viewers were fed, expected %d and %d", *earlyFedCount, *lateFedCount, earlyCount, lateCount)
			}
		})
	}
}
