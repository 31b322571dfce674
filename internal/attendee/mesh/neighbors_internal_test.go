package mesh

import (
	"testing"

	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/store"
	"example.com/meshrelay/internal/protocol/wire"
)

func TestCancelFirstDialsKeepsSuppliersOnlyAfterDelivery(t *testing.T) {
	const supplierID wire.PeerID = 1000
	for tracked, expected := range map[stripe.Mask]wire.PeerID{0: wire.NoSupplier, stripe.GetMask(stripe.Base): supplierID} {
		mesh := New(node.Environment{}, Config{Store: &store.Store{}, IsPage: true})
		mesh.table.states[stripe.Base].planned, mesh.table.tracked = supplierID, tracked
		mesh.CancelFirstDials()
		if actual := mesh.GetSuppliers()[stripe.Base]; actual != expected {
			t.Errorf("the audio supplier is %v with tracked stripes %b, expected %v", actual, tracked, expected)
		}
	}
}
