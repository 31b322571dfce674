package cell

import (
	"testing"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/server/assignment"
)

func TestSmallGroupClaimsACopyBesideItsServerFedMember(t *testing.T) {
	cell := Cell{cellState: &cellState{}, assigner: &assigner{}, viewerSet: &viewerSet{}}
	cell.viewerSet.cellState = cell.cellState
	cell.assigner.table = &assignment.Table{Groups: make([]assignment.Placement, 2)}
	for _, isServerFed := range []bool{true, false, false} {
		attendee := &client{}
		attendee.isServerFed, attendee.granted = isServerFed, stripe.Manifests
		cell.clients.list = append(cell.clients.list, attendee)
	}
	if weight := cell.getWeight(); weight != 2*serverFedWeight+2 {
		t.Errorf("the weight is %g, expected %d for two copies and two mesh members", weight, 2*serverFedWeight+2)
	}
}
