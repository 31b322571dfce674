package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/simulator"
)

const (
	pairSupplier, pairReceiver = 0, 1
	pairJoinTime               = 9 * time.Second
	pairCheckDuration          = 5 * time.Second
)

// pagePair is an office of two pages. The receiver joins at pairJoinTime and shares nothing.
type pagePair struct {
	t          *testing.T
	options    simulator.Options
	checkStart time.Duration
}

func newPagePair(t *testing.T, checkStart time.Duration) *pagePair {
	source, _ := loadOffice(t, 2)
	source.BrowserShare, source.Duration = 1, checkStart+pairCheckDuration
	pair := &pagePair{t: t, options: newOptions(source), checkStart: checkStart}
	pair.options.Plan.Attendees[pairReceiver].Start = pairJoinTime
	pair.setUploadLimit(pairJoinTime+time.Millisecond, pairReceiver, -1)
	return pair
}

func (pair *pagePair) addFault(at time.Duration, index int, apply func(*simulator.Node)) {
	pair.options.Faults = append(pair.options.Faults, simulator.Fault{At: at, Apply: func(simulation *simulator.Simulation) {
		apply(simulation.GetNode(pair.options.Plan.GetAttendeeHost(index)))
	}})
}

func (pair *pagePair) callPage(at time.Duration, index int, call func(clock.Instant, *attendee.Attendee)) {
	pair.addFault(at, index, func(node *simulator.Node) {
		node.PostTask(func(now clock.Instant, machine any) { call(now, machine.(*attendee.Attendee)) })
	})
}

func (pair *pagePair) setUploadLimit(at time.Duration, index int, limit int64) {
	pair.callPage(at, index, func(now clock.Instant, page *attendee.Attendee) { page.SetUploadLimit(now, limit) })
}

// checkPeerShare runs the simulation. The receiver must get 90% of its bytes from the supplier after checkStart.
func (pair *pagePair) checkPeerShare() {
	pair.t.Helper()
	var first, last attendee.Status
	pair.callPage(pair.checkStart, pairReceiver, func(now clock.Instant, page *attendee.Attendee) { first = page.GetStatus(now) })
	pair.callPage(pair.checkStart+pairCheckDuration, pairReceiver, func(now clock.Instant, page *attendee.Attendee) { last = page.GetStatus(now) })
	runSimulation(pair.t, pair.options)
	if peerBytes, serverBytes := last.BytesFromPeers-first.BytesFromPeers, last.BytesFromServers-first.BytesFromServers; peerBytes <= 9*serverBytes {
		pair.t.Errorf("the page received %d bytes from peers and %d from servers, expected over 90%% from peers", peerBytes, serverBytes)
	}
}

// The supplier's link is slow for 2 s while the receiver joins, so it measures a low site rate and a long round trip.
func TestPageSuppliesItsSiteAgainAfterALowMeasurement(t *testing.T) {
	const faultEnd = pairJoinTime + 2*time.Second
	for _, uplink := range []link.Rate{500e3, 1e6, 2e6} {
		t.Run(fmt.Sprint("uplink of ", uplink), func(t *testing.T) {
			t.Parallel()
			pair := newPagePair(t, 45*time.Second)
			run := pair.options.Plan
			normal := run.GetLinkConfig().Hosts[run.GetAttendeeHost(pairSupplier)].Access
			slow := normal
			slow.Uplink, slow.Delay, slow.Queue = uplink, 40*time.Millisecond, time.Second
			pair.addFault(pairJoinTime, pairSupplier, func(node *simulator.Node) { node.GetHost().SetAccess(pairJoinTime, slow) })
			pair.addFault(faultEnd, pairSupplier, func(node *simulator.Node) { node.GetHost().SetAccess(faultEnd, normal) })
			pair.checkPeerShare()
		})
	}
}

// The path between the pages is blocked for most of datachannel.DialTimeout, so the dial is as slow as in a busy browser.
func TestServerFedPageCompletesASlowDial(t *testing.T) {
	const sharingTime = 15 * time.Second
	for _, blockDuration := range []time.Duration{1800 * time.Millisecond, 2300 * time.Millisecond} {
		t.Run(blockDuration.String(), func(t *testing.T) {
			t.Parallel()
			pair := newPagePair(t, sharingTime+5*time.Second)
			pair.setUploadLimit(pairJoinTime-time.Second, pairSupplier, -1)
			pair.setUploadLimit(sharingTime, pairSupplier, 0)
			setPeersBlocked(&pair.options, sharingTime, true, isAnyPair)
			setPeersBlocked(&pair.options, sharingTime+blockDuration, false, isAnyPair)
			pair.checkPeerShare()
		})
	}
}
