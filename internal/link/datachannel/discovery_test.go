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
	actual, bug := page.GetNetwork(), knownbug.ExpectFailure(t, "W8", "^the page is classified as blocked")
	if actual.LocalIP != foreignHost.IP {
		t.Fatalf("LocalIP is %v, expected %v from the gathering", actual.LocalIP, foreignHost.IP)
	}
	if actual.Reachability == wire.Blocked {
		bug.Errorf("the page is classified as blocked with PublicIP %v, expected working UDP at %v", actual.PublicIP, foreignHost.IP)
	}
}
