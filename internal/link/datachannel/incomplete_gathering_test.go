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

// The first server answers, for which the browser reports nothing. The gathering ends when its requests to the second time out.
func TestPageWithoutANATIsNotBlockedWhileAServerIsDown(t *testing.T) {
	network := newNetwork()
	page := network.consumer
	page.observedCount = 0
	page.StartDiscovery([]netip.AddrPort{netip.MustParseAddrPort("192.0.2.10:9740"), netip.MustParseAddrPort("192.0.2.11:9740")})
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
