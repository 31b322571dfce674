package tracker

import (
	"testing"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

// A page that hides its address has no subnet.
func TestPageOutsideTheLANIsNoLocalVictim(t *testing.T) {
	placement := newTestPlacement(1e6)
	topology := placement.topology
	exporter, newcomer, page := addTestMember(topology, wire.Open, 1e6), addTestMember(topology, wire.Open, 1e6), addTestMember(topology, wire.Open, 1e6)
	page.profile.IsPage = true
	exporter.enterSite(&site{})
	newcomer.enterSite(exporter.site)
	topology.attachNode(&page.nodes[stripe.Base], &exporter.nodes[stripe.Base])
	if victim := placement.findLocalVictim(&exporter.nodes[stripe.Base], &newcomer.nodes[stripe.Base]); victim != nil {
		t.Errorf("the victim is %x, expected none", victim.member.id)
	}
}
