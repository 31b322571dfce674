package datachannel_test

import (
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/link/datachannel"
	"example.com/meshrelay/internal/protocol/wire"
)

// With the camera permission and no NAT, Chromium omits the reflexive candidate, which equals the host candidate.
// It completes the gathering as soon as the STUN servers have answered.
func TestPageWithoutANATIsNotBlocked(t *testing.T) {
	network := newNetwork()
	page := network.consumer
	page.observedCount = 0
	page.StartDiscovery([]netip.AddrPort{netip.MustParseAddrPort("192.0.2.10:9740")})
	network.advance(50 * time.Millisecond)
	gathering := datachannel.Gathering{IsComplete: true, Description: wire.Description{Username: "user", Password: "passwordpasswordpassword"}}
	gathering.Description.Hosts[0] = foreignHost
	page.HandleGathering(slices.Collect(maps.Keys(page.remotes))[0], &gathering)
	network.advance(2 * time.Second)
	actual := page.GetNetwork()
	if actual.LocalIP != foreignHost.IP {
		t.Fatalf("LocalIP is %v, expected %v from the gathering", actual.LocalIP, foreignHost.IP)
	}
	if actual.Reachability == wire.Blocked {
		t.Errorf("the page is classified as blocked with PublicIP %v, expected working UDP at %v", actual.PublicIP, foreignHost.IP)
	}
	link := network.dialWithTicket(videoStripes, false)
	network.advance(time.Second)
	if !slices.Contains(page.established, link) || page.signals[0].Description.PublicPort != foreignHost.Port {
		t.Errorf("the page has %d links after the signals %+v, expected one link with PublicPort %d", len(page.established), page.signals, foreignHost.Port)
	}
}

func TestGatheringThatEndsWithoutAnAnswerIsBlocked(t *testing.T) {
	for name, test := range map[string]struct {
		duration time.Duration
		host     wire.HostCandidate
	}{
		"timeout":              {5 * time.Second, foreignHost},
		"hidden address":       {50 * time.Millisecond, wire.HostCandidate{Name: [16]byte{1}, Port: 5000}},
		"other address family": {50 * time.Millisecond, wire.HostCandidate{IP: netip.MustParseAddr("2001:db8::1"), Port: 5000}},
	} {
		network := newNetwork()
		page := network.consumer
		page.observedCount = 0
		page.StartDiscovery([]netip.AddrPort{netip.MustParseAddrPort("192.0.2.10:9740")})
		network.advance(test.duration)
		gathering := datachannel.Gathering{IsComplete: true, Description: wire.Description{Username: "user", Password: "passwordpasswordpassword"}}
		gathering.Description.Hosts[0] = test.host
		page.HandleGathering(slices.Collect(maps.Keys(page.remotes))[0], &gathering)
		if actual := page.GetNetwork(); actual.Reachability != wire.Blocked || actual.LocalIP != test.host.IP {
			t.Errorf("%s: the network is %+v, expected it to be blocked with LocalIP %v", name, actual, test.host.IP)
		}
	}
}
