package mesh

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/congestion"
	"example.com/meshrelay/internal/node"
	"example.com/meshrelay/internal/peerlink"
	"example.com/meshrelay/internal/session"
	"example.com/meshrelay/internal/stripe"
	"example.com/meshrelay/internal/wire"
)

const (
	// dialTimeout allows several attempts at hole punching.
	dialTimeout = 1200 * time.Millisecond
	// A Demand is repeated every demandRetryInterval until it is granted, every congestedFeedbackInterval
	// while the path has a standing queue, and otherwise every renewalInterval.
	demandRetryInterval       = 120 * time.Millisecond
	congestedFeedbackInterval = 150 * time.Millisecond
	renewalInterval           = 600 * time.Millisecond
	// swarmTimeout is the silence after which a neighbor under the per-chunk scheduler is dropped.
	swarmTimeout = 3 * time.Second
	// ownStallSilence is the silence of all suppliers that shows a stall of this attendee's own link.
	ownStallSilence = 70 * time.Millisecond
	stallRecovery   = 40 * time.Millisecond
)

// Supplier is a neighbor or a server that this attendee pulls from.
type Supplier struct {
	Link peerlink.Link
	// AwaitingSince is when a request was sent to a server that has been silent since, or 0.
	AwaitingSince clock.Instant
	delay         congestion.DelayFilter
	receivedBytes int
	// lastLoss is the region time at which a packet from it was last found missing.
	lastLoss clock.Instant

	// demanded is the last Demand sent. granted and starving come from the last Offer.
	demanded, granted, starving stripe.Mask
	hopCount                    uint8
	isServer, isSwarmNeighbor   bool
	isEstablished, isClosed     bool
	// isLocal is true for a neighbor in the same site.
	isLocal bool
	// serverIndex is a server's index in the region.
	serverIndex uint8
	id          wire.PeerID
	lastDemand  clock.Instant
	rateStart   clock.Instant
	receiveRate int

	availability *wire.Availability
	mapTime      clock.Instant
	busyUntil    clock.Instant
	// earlyNotices holds the chunks whose DelayNotice has arrived before their manifest.
	earlyNotices keySet
}

// NewServerSupplier returns the link to the server at index in the region.
func NewServerSupplier(now clock.Instant, established *session.Session, index int) *Supplier {
	return &Supplier{Link: peerlink.Link{Session: established, LastReceive: now}, isServer: true, isEstablished: true, serverIndex: uint8(index), id: wire.ServerSupplier}
}

// SetServer selects the server for planned stripes, leases and rescues. It may be nil.
func (mesh *Mesh) SetServer(server *Supplier, roundTrip time.Duration) {
	mesh.repair.roundTrip = roundTrip
	if previous := mesh.server; previous != server {
		if mesh.server = server; previous != nil && previous.demanded != 0 {
			mesh.sendDemand(previous, 0)
		}
		mesh.repair.retryTimes, mesh.repair.manifestRetryTime = [stripe.LevelCount]clock.Instant{}, 0
		mesh.sendDemands()
	}
}

// GetSilence returns for how long a supplier that should be sending has not.
func (mesh *Mesh) GetSilence(supplier *Supplier) time.Duration {
	if supplier.granted&supplier.demanded == 0 || mesh.activeSince == 0 {
		return 0
	}
	return mesh.now.Sub(max(supplier.Link.LastReceive, mesh.activeSince))
}

func (mesh *Mesh) findSupplier(id wire.PeerID) *Supplier {
	for _, supplier := range mesh.suppliers {
		if supplier.id == id {
			return supplier
		}
	}
	return nil
}

func (mesh *Mesh) getOrDialSupplier(directive *wire.Directive) *Supplier {
	supplier := mesh.findSupplier(directive.Peer)
	if supplier != nil && supplier.isEstablished && mesh.now.Sub(supplier.Link.LastReceive) > renewalInterval+manifestIdleAllowance {
		mesh.closeSupplier(supplier) // The neighbor may have restarted or moved.
		supplier = nil
	}
	if supplier == nil {
		supplier = &Supplier{id: directive.Peer}
		supplier.Link.Session = mesh.config.Table.Dial(mesh.now, session.DialRequest{
			RemoteKey: directive.Key, Endpoints: []node.Endpoint{{Address: directive.Address}}, Timeout: dialTimeout, Owner: supplier,
		})
		mesh.suppliers = append(mesh.suppliers, supplier)
	}
	supplier.isLocal = directive.IsLocal
	return supplier
}

// HandleSupplierEstablished starts pulling from a neighbor that has accepted the dial.
func (mesh *Mesh) HandleSupplierEstablished(supplier *Supplier) {
	supplier.isEstablished, supplier.Link.LastReceive = true, mesh.now
	mesh.sendDemands()
}

// HandleSupplierClosed reports a failed dial.
func (mesh *Mesh) HandleSupplierClosed(supplier *Supplier) {
	mesh.dropSupplier(supplier, wire.UnreachableFault)
}

// dropSupplier closes the link, and leases its stripes until the tracker names another supplier.
func (mesh *Mesh) dropSupplier(supplier *Supplier, reason wire.FaultReason) {
	if supplier.isServer || supplier.isClosed {
		return
	}
	mesh.failStripes(supplier, ^stripe.Mask(0), reason)
	mesh.closeSupplier(supplier)
	mesh.sendDemands()
}

func (mesh *Mesh) closeSupplier(supplier *Supplier) {
	if supplier.isEstablished {
		peerlink.Send(mesh.sender, &supplier.Link, wire.Goodbye{})
		mesh.sender.Flush()
	}
	supplier.isClosed = true
	mesh.config.Table.Close(supplier.Link.Session)
	mesh.suppliers = slices.DeleteFunc(mesh.suppliers, func(other *Supplier) bool { return other == supplier })
	for index := range mesh.stripes {
		state := &mesh.stripes[index]
		if state.supplier == supplier {
			state.supplier = nil
		}
		if state.previous == supplier {
			state.previous = nil
		}
	}
}

// getDemandedStripes returns what this attendee needs from supplier.
func (mesh *Mesh) getDemandedStripes(supplier *Supplier) stripe.Mask {
	var stripes stripe.Mask
	for index := range mesh.store.Layout.GetCount() {
		state := &mesh.stripes[index]
		if supplier.isServer && (state.planned == wire.ServerSupplier || state.isLeased && mesh.now >= state.leaseRetryTime) || state.supplier == supplier || state.previous == supplier {
			stripes |= stripe.GetMask(index)
		}
	}
	return stripes
}

// sendDemands tells every supplier whose stripes have changed.
func (mesh *Mesh) sendDemands() {
	if mesh.region.ID == 0 {
		return
	}
	if mesh.server != nil {
		if stripes := mesh.getDemandedStripes(mesh.server); stripes != mesh.server.demanded {
			mesh.sendDemand(mesh.server, stripes)
		}
	}
	for index := len(mesh.suppliers) - 1; index >= 0; index-- {
		supplier := mesh.suppliers[index]
		switch stripes := mesh.getDemandedStripes(supplier); {
		case stripes == 0 && !supplier.isSwarmNeighbor:
			mesh.closeSupplier(supplier)
		case supplier.isEstablished && (stripes != supplier.demanded || supplier.lastDemand == 0):
			mesh.sendDemand(supplier, stripes)
		}
	}
}

// superviseSuppliers renews standing requests, with congestion feedback.
func (mesh *Mesh) superviseSuppliers() {
	if server := mesh.server; server != nil && server.demanded|server.granted != 0 {
		mesh.renewDemand(server)
	}
	for index := len(mesh.suppliers) - 1; index >= 0; index-- {
		if supplier := mesh.suppliers[index]; supplier.isSwarmNeighbor && supplier.isEstablished && mesh.now.Sub(supplier.Link.LastReceive) > swarmTimeout {
			mesh.closeSupplier(supplier)
		} else if supplier.isEstablished {
			mesh.renewDemand(supplier)
		}
	}
}

func (mesh *Mesh) renewDemand(supplier *Supplier) {
	interval := renewalInterval
	switch {
	case supplier.granted != supplier.demanded:
		interval = max(demandRetryInterval, supplier.Link.Session.GetHandshakeRoundTrip()/2)
	case supplier.isServer:
	case supplier.delay.GetStandingDelay() > congestion.QueueThreshold:
		interval = congestedFeedbackInterval
	}
	if mesh.now.Sub(supplier.lastDemand) >= interval {
		mesh.sendDemand(supplier, supplier.demanded)
	}
}

func (mesh *Mesh) sendDemand(supplier *Supplier, stripes stripe.Mask) {
	if elapsed := mesh.now.Sub(supplier.rateStart); elapsed >= congestedFeedbackInterval {
		supplier.receiveRate = int(time.Duration(supplier.receivedBytes) * time.Second / elapsed)
		supplier.rateStart, supplier.receivedBytes = mesh.now, 0
	}
	if supplier.isServer && stripes != supplier.demanded {
		mesh.logLeases(stripes &^ supplier.demanded)
	}
	supplier.demanded, supplier.granted, supplier.lastDemand = stripes, supplier.granted&stripes, mesh.now
	demand := wire.Demand{
		Stripes: stripes, Height: mesh.getHeight(stripes), NeedsOffer: supplier.granted != stripes,
		NeedsMaps:  supplier.isSwarmNeighbor || mesh.now < mesh.repair.mapsNeededUntil,
		QueueDelay: supplier.delay.GetStandingDelay(), ReceiveRate: supplier.receiveRate,
	}
	if demand.NeedsOffer {
		demand.Since = mesh.getResumeTime(stripes &^ supplier.granted)
		supplier.NoteRequest(mesh.now)
	}
	peerlink.Send(mesh.sender, &supplier.Link, demand)
}

// NoteRequest records that an answer is expected from supplier.
func (supplier *Supplier) NoteRequest(now clock.Instant) {
	if supplier.AwaitingSince == 0 {
		supplier.AwaitingSince = now
	}
}

// HandleSupplierPacket processes a packet from a neighbor supplier or a server.
func (mesh *Mesh) HandleSupplierPacket(supplier *Supplier, counter uint32, plaintext []byte) {
	if mesh.now.Sub(mesh.lastReceive) > ownStallSilence {
		mesh.quietUntil = mesh.now.Add(stallRecovery)
	}
	mesh.lastReceive, supplier.AwaitingSince = mesh.now, 0
	nack, isNewest := supplier.Link.NoteReceive(mesh.now, counter)
	mesh.downlink.countPacket(int(nack.Count), supplier.delay.GetStandingDelay())
	if nack.Count > 0 {
		supplier.lastLoss = mesh.regionNow
	}
	hasRescues := supplier.isServer && mesh.now < mesh.repair.mapsNeededUntil
	if nack.Count > 0 && (supplier.demanded != 0 || hasRescues && mesh.upload.hasSpareBudget) {
		peerlink.Send(mesh.sender, &supplier.Link, nack)
	}
	packet := wire.NewPacketReader(plaintext)
	supplier.delay.AddSample(mesh.now, packet.Timestamp)
	supplier.receivedBytes += len(plaintext) + peerlink.PacketOverheadBytes
	for messageType, body, isPresent := packet.ReadMessage(); isPresent && !supplier.isClosed; messageType, body, isPresent = packet.ReadMessage() {
		if mesh.handleSupplierMessage(supplier, messageType, body, isNewest) != nil {
			mesh.counters.MalformedMessages++
		}
	}
	if packet.GetError() != nil {
		mesh.counters.MalformedMessages++
	}
	if len(mesh.repair.parities) > 0 && mesh.server != nil {
		mesh.recoverChunks(mesh.server)
	}
}

func (mesh *Mesh) handleSupplierMessage(supplier *Supplier, messageType wire.Type, body []byte, isNewest bool) error {
	switch messageType {
	case wire.ChunkType:
		chunk, err := wire.ParseChunk(body)
		if err == nil {
			mesh.receiveChunk(supplier, chunk)
		}
		return err
	case wire.ManifestType:
		return wire.Dispatch(body, wire.ParseManifest, func(message wire.Manifest) { mesh.receiveManifest(supplier, message) })
	case wire.OfferType:
		return wire.Dispatch(body, wire.ParseOffer, func(offer wire.Offer) {
			if isNewest {
				mesh.handleOffer(supplier, offer)
			}
		})
	case wire.AvailabilityType:
		return wire.Dispatch(body, wire.ParseAvailability, func(availability wire.Availability) { mesh.handleAvailability(supplier, &availability) })
	case wire.RefusalType:
		return wire.Dispatch(body, wire.ParseRefusal, func(refusal wire.Refusal) { mesh.handleRefusal(supplier, refusal) })
	case wire.DelayNoticeType:
		return wire.Dispatch(body, wire.ParseDelayNotice, func(notice wire.DelayNotice) { mesh.handleDelayNotice(supplier, notice) })
	case wire.GoodbyeType:
		mesh.dropSupplier(supplier, wire.ShedFault)
		return nil
	default:
		if !supplier.isServer {
			return wire.ErrUnexpectedType
		}
		if messageType == wire.ParityType {
			return wire.Dispatch(body, wire.ParseParity, mesh.receiveParity)
		}
		return mesh.config.Listener.HandleControl(supplier, messageType, body)
	}
}

func (mesh *Mesh) handleOffer(supplier *Supplier, offer wire.Offer) {
	supplier.granted, supplier.starving, supplier.hopCount = offer.Granted, offer.Starving, offer.HopCount
	if supplier.isServer && supplier != mesh.server && offer.Granted != 0 && mesh.now.Sub(supplier.lastDemand) > demandRetryInterval {
		mesh.sendDemand(supplier, 0)
	}
	if shed := offer.Shed & supplier.demanded; shed != 0 && !supplier.isServer {
		mesh.failStripes(supplier, shed, wire.ShedFault)
		mesh.sendDemands()
	}
}
