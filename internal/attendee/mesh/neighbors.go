package mesh

import (
	"time"

	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

// AcceptConsumer returns the owner of a session that the neighbor with key opens, or session.ErrIgnore
// if its ticket has not arrived, or is for one idle link too many.
func (mesh *Mesh) AcceptConsumer(key [32]byte) (*Consumer, error) {
	if held, hasTicket := mesh.consumers.mergeTickets(key); !hasTicket || held.stripes == 0 && !mesh.consumers.hasRoomForIdleLink() {
		return nil, session.ErrIgnore
	}
	return &Consumer{repairCredit: maxRepairCredit}, nil
}

// HandleConsumerEstablished registers a consumer. It replaces an older session of the same neighbor.
func (mesh *Mesh) HandleConsumerEstablished(consumer *Consumer, established peerlink.Session) {
	mesh.consumers.handleConsumerEstablished(consumer, established)
}

// HandleConsumerClosed forgets a consumer whose session has ended.
func (mesh *Mesh) HandleConsumerClosed(consumer *Consumer) { mesh.consumers.closeConsumer(consumer) }

// ListConsumers returns the neighbors that are connected as consumers, and then those that only have a valid ticket.
func (mesh *Mesh) ListConsumers() (peers []wire.PeerID) {
	return mesh.consumers.listConsumers()
}

// HandleConsumerPacket processes a packet from a consumer.
func (mesh *Mesh) HandleConsumerPacket(consumer *Consumer, counter uint32, plaintext []byte) {
	_, isNewest := consumer.link.NoteReceive(mesh.now, counter)
	mesh.suppliers.unheardCount = 0
	packet := wire.NewPacketReader(plaintext)
	for messageType, body, isPresent := packet.ReadMessage(); isPresent && !consumer.isClosed; messageType, body, isPresent = packet.ReadMessage() {
		if mesh.consumers.handleConsumerMessage(consumer, messageType, body, isNewest) != nil {
			mesh.counters.MalformedMessages++
		}
	}
	if packet.GetError() != nil {
		mesh.counters.MalformedMessages++
	}
}

// GetConsumerCount returns the number of neighbors that this attendee supplies.
func (mesh *Mesh) GetConsumerCount() int { return len(mesh.consumers.connected) }

// GetHopCount returns the largest number of attendees between the server and this one on stripes.
func (mesh *Mesh) GetHopCount(stripes stripe.Mask) int {
	return mesh.table.getHopCount(stripes)
}

// GetSuppliers returns the planned supplier of each stripe that is working, for a Join.
func (mesh *Mesh) GetSuppliers() (suppliers [stripe.MaxCount]wire.PeerID) {
	for index := range mesh.table.states {
		suppliers[index] = mesh.table.states[index].planned
	}
	return suppliers
}

// CancelFirstDials gives up all links if no stripe has been received yet, so that the next Join reports no supplier.
func (mesh *Mesh) CancelFirstDials() {
	if mesh.table.tracked == 0 {
		mesh.ApplyDirective(&wire.Directive{Action: wire.WaitAction})
	}
}

// GetSilence returns for how long a supplier that should be sending has not.
func (mesh *Mesh) GetSilence(supplier *Supplier) time.Duration {
	return mesh.getSilence(supplier)
}

// HandleSupplierEstablished starts pulling from a neighbor that has accepted the dial.
func (mesh *Mesh) HandleSupplierEstablished(supplier *Supplier) {
	mesh.suppliers.handleSupplierEstablished(supplier)
}

// TakeReachedPeer returns, once, the last peer that a ProbeAction has reached, or wire.NoSupplier.
func (mesh *Mesh) TakeReachedPeer() (reached wire.PeerID) {
	reached, mesh.suppliers.reachedPeer = mesh.suppliers.reachedPeer, wire.NoSupplier
	return reached
}

// HandleSupplierClosed reports a failed dial, or that the neighbor's end of a link has gone.
func (mesh *Mesh) HandleSupplierClosed(supplier *Supplier) {
	reason := wire.UnreachableFault
	if supplier.isEstablished {
		reason = wire.SilentFault
	}
	mesh.suppliers.dropSupplier(supplier, reason)
}

// HandleSupplierPacket processes a packet from a neighbor supplier or a server.
func (mesh *Mesh) HandleSupplierPacket(supplier *Supplier, counter uint32, plaintext []byte) {
	mesh.receiver.handleSupplierPacket(supplier, counter, plaintext)
}
