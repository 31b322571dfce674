package datachannel_test

import (
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/link/datachannel"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/testbed/knownbug"
)

var stunServers = []netip.AddrPort{netip.MustParseAddrPort("192.0.2.10:9740"), netip.MustParseAddrPort("192.0.2.11:9740")}

// The browser reports nothing for an answer, and completes a gathering once all its servers have answered.
func TestPageWithoutANATIsNotBlockedWhileAServerIsDown(t *testing.T) {
	for _, test := range []struct {
		downServers []netip.AddrPort
		expected    wire.Reachability
	}{{stunServers[:1], wire.Cone}, {stunServers[1:], wire.Cone}, {stunServers, wire.Blocked}} {
		network := newNetwork()
		page := network.consumer
		page.editGathering = func(gathering *datachannel.Gathering, askedServers []netip.AddrPort) {
			gathering.Observed, gathering.Description.Hosts[0] = nil, foreignHost
			gathering.IsComplete = !slices.ContainsFunc(askedServers, func(server netip.AddrPort) bool { return slices.Contains(test.downServers, server) })
		}
		page.StartDiscovery(stunServers)
		network.advance(15 * time.Second)
		if actual := page.GetNetwork(); actual.Reachability != test.expected {
			t.Errorf("the network is %+v while %v are down, expected %v", actual, test.downServers, test.expected)
		}
	}
}

func TestSymmetricNATIsRecognizedAfterAnOutageOfAllServers(t *testing.T) {
	network, isDown := newNetwork(), true
	page := network.consumer
	page.observedCount, page.editGathering = 2, func(gathering *datachannel.Gathering, askedServers []netip.AddrPort) {
		gathering.Observed, gathering.Description.Hosts[0], gathering.IsComplete = gathering.Observed[:len(askedServers)], foreignHost, !isDown
		if isDown {
			gathering.Observed = nil
		}
	}
	page.StartDiscovery(stunServers)
	network.advance(11 * time.Second)
	isDown = false
	network.advance(30 * time.Second)
	if actual := page.GetNetwork(); actual.Reachability != wire.Symmetric {
		t.Errorf("the network is %+v, expected a symmetric NAT", actual)
	}
}

// The servers answer on the first interface, for which the browser reports nothing. The gathering ends when the requests from the second time out.
func TestPageWithoutANATIsNotBlockedByAnInterfaceThatReachesNoServer(t *testing.T) {
	network := newNetwork()
	page := network.consumer
	page.observedCount = 0
	page.StartDiscovery(stunServers)
	id, gathering := slices.Collect(maps.Keys(page.remotes))[0], datachannel.Gathering{Description: wire.Description{Username: "user", Password: "passwordpasswordpassword"}}
	gathering.Description.Hosts[0] = foreignHost
	page.HandleGathering(id, &gathering)
	network.advance(5 * time.Second)
	gathering.IsComplete = true
	page.HandleGathering(id, &gathering)
	actual := page.GetNetwork()
	if actual.LocalIP != foreignHost.IP {
		t.Fatalf("LocalIP is %v, expected %v from the gathering", actual.LocalIP, foreignHost.IP)
	}
	if bug := knownbug.ExpectFailure(t, "W8", "^the page is classified as blocked"); actual.Reachability == wire.Blocked {
		bug.Errorf("the page is classified as blocked with PublicIP %v, expected working UDP at %v", actual.PublicIP, foreignHost.IP)
	}
}
