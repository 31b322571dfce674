package attendee

import (
	"net/netip"
	"testing"
	"time"

	"example.com/meshrelay/internal/attendee/mesh"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/wire"
)

func TestProbeReplyOfARefusingServerDoesNotKeepASuspectPrimary(t *testing.T) {
	address, suspectSince := netip.MustParseAddrPort("192.0.2.2:9740"), clock.Instant(time.Minute)
	for _, hasRefused := range []bool{false, true} {
		player := Attendee{now: suspectSince.Add(time.Second)}
		state := &player.connection
		state.cells.region = &deployment.Region{Servers: []deployment.Server{{}, {CellAddresses: []netip.AddrPort{address}}}}
		state.primary, state.backup = &serverLink{supplier: &mesh.Supplier{}}, &serverLink{cell: wire.CellID{Server: 1}}
		state.suspectSince, state.lastContact, state.search.endpoints = suspectSince, suspectSince, []node.Endpoint{{Address: address}}
		if hasRefused {
			state.refusedServers.Add(1)
		}
		player.takeSearchResult(1)
		if isRenewed := state.lastContact == player.now; isRenewed == hasRefused {
			t.Errorf("with hasRefused %t, lastContact was renewed: %t, expected %t", hasRefused, isRenewed, !hasRefused)
		}
	}
}
