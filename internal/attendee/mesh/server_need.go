package mesh

import (
	"math"
	"slices"
	"time"

	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

// ServerNeed tells what only a server can give an attendee.
type ServerNeed uint8

// The needs, from the least urgent.
const (
	// NoNeed has its audio, and all that it relays, from neighbors that answer.
	NoNeed ServerNeed = iota
	// AudioNeed has no such neighbor for its own audio.
	AudioNeed
	// RelayNeed has none for a stripe that it relays.
	RelayNeed
)

func (mesh *Mesh) isSupplierHeard(supplier *Supplier) bool {
	return supplier != nil && supplier.isEstablished && mesh.now.Sub(supplier.Link.LastReceive) < grantTimeout
}

// HasAnsweringNeighbor reports whether any link to a neighbor works.
func (mesh *Mesh) HasAnsweringNeighbor() bool {
	return slices.ContainsFunc(mesh.suppliers.neighbors, mesh.isSupplierHeard) ||
		slices.ContainsFunc(mesh.consumers.connected, func(consumer *Consumer) bool { return mesh.now.Sub(consumer.link.LastReceive) < grantTimeout })
}

// GetServerNeed returns what the neighbors cannot supply.
func (mesh *Mesh) GetServerNeed() ServerNeed {
	var supplied stripe.Mask
	for index := range mesh.store.Layout.GetCount() {
		if mesh.isSupplierHeard(mesh.table.states[index].supplier) {
			supplied |= stripe.GetMask(index)
		}
	}
	if supplied&stripe.Manifests != 0 && mesh.table.states[stripe.Base].planned != wire.ServerSupplier {
		supplied |= stripe.Manifests
	}
	switch {
	case mesh.consumers.granted&^supplied != 0:
		return RelayNeed
	case !supplied.Contains(stripe.Base):
		return AudioNeed
	default:
		return NoNeed
	}
}

// GetManifestAge returns the time since the end of the newest manifest.
func (mesh *Mesh) GetManifestAge() time.Duration {
	return mesh.regionNow.Sub(mesh.store.Coverage.NewestEnd)
}

// SendToConsumers sends message to every consumer.
func (mesh *Mesh) SendToConsumers(message wire.Message) {
	for _, consumer := range mesh.consumers.connected {
		peerlink.Send(mesh.sender, &consumer.link, message)
	}
}

// EstimateDescendantCounts returns wire.Join.DescendantCounts. Consumers report only their heights.
func (mesh *Mesh) EstimateDescendantCounts() (counts [stripe.MaxCount]uint8) {
	typicalSizes := [maxHeight + 1]int{1, 6, 30, 120}
	for index, receivers := range mesh.consumers.receivers {
		count := 0
		for _, consumer := range receivers {
			count += typicalSizes[consumer.height]
		}
		counts[index] = uint8(min(count, math.MaxUint8))
	}
	return counts
}
