package mesh

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/media/stripe"
)

func TestPendingSupplierOnALANDoesNotDelayAFailover(t *testing.T) {
	for granted, expected := range map[stripe.Mask]bool{0: false, stripe.Manifests: true} {
		mesh := New(node.Environment{}, Config{})
		mesh.uplink.site.roundTrip, mesh.table.states[stripe.Base].supplier = time.Millisecond, &Supplier{isLocal: true, granted: granted}
		if actual := mesh.IsHeardOnLAN(&Supplier{}); actual != expected {
			t.Errorf("IsHeardOnLAN is %t with the granted stripes %b, expected %t", actual, granted, expected)
		}
	}
}
