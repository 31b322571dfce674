package mesh

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/attendee/congestion"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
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
	path          congestion.Path
	receivedBytes int
	// lastLoss is the region time at which a packet from it was last found missing.
	lastLoss clock.Instant

	// demanded is the last Demand sent. granted, starving and inherited come from the last Offer.
	demanded, granted, starving, inherited stripe.Mask
	hopCount                               uint8
	isServer, isSwarmNeighbor, isGrowing   bool
	isEstablished, isClosed                bool
	// isLocal is true for a neighbor in the same site.
	isLocal bool
	// isProbe is true while the dial is for a ProbeAction.
	isProbe         bool
	usesDataChannel bool
	train           peerlink.FlightReceiver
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
func NewServerSupplier(now clock.Instant, established peerlink.Session, index int) *Supplier {
	return &Supplier{
		Link: peerlink.Link{Session: established, LastReceive: now}, path: congestion.Path{IsReference: true},
		isServer: true, isEstablished: true, serverIndex: uint8(index), id: wire.ServerSupplier,
	}
}

// SetServer selects the server for planned stripes, leases and rescues. It may be nil.
func (mesh *Mesh) SetServer(server *Supplier, roundTrip time.Duration) {
	mesh.repair.roundTrip = roundTrip
	if previous := mesh.server; previous != server {
		if mesh.server = server; previous != nil && previous.demanded != 0 {
			mesh.sendDemand(previous, 0)
		}
		mesh.repair.handoverEnd = mesh.store.Coverage.NewestEnd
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
		supplier = &Supplier{id: directive.Peer, usesDataChannel: directive.UsesDataChannel}
		supplier.Link.Session = mesh.config.Dialer.DialSupplier(directive, supplier)
		mesh.suppliers = append(mesh.suppliers, supplier)
	}
	supplier.isLocal = directive.IsLocal
	return supplier
}

// HandleSupplierEstablished starts pulling from a neighbor that has accepted the dial.
func (mesh *Mesh) HandleSupplierEstablished(supplier *Supplier) {
	supplier.isEstablished, supplier.Link.LastReceive = true, mesh.now
	if supplier.isLocal {
		mesh.noteSiteRoundTrip(&supplier.Link)
	}
	if supplier.isProbe {
		supplier.isProbe, mesh.reachedPeer = false, supplier.id
	}
	mesh.sendDemands()
}

// probePeer dials a peer only to find out whether it can be reached.
func (mesh *Mesh) probePeer(directive *wire.Directive) {
	supplier := mesh.getOrDialSupplier(directive)
	supplier.isProbe = !supplier.isEstablished
	if supplier.isEstablished {
		mesh.reachedPeer = supplier.id
	}
}

// TakeReachedPeer returns, once, the last peer that a ProbeAction has reached, or wire.NoSupplier.
func (mesh *Mesh) TakeReachedPeer() (reached wire.PeerID) {
	reached, mesh.reachedPeer = mesh.reachedPeer, wire.NoSupplier
	return reached
}

// HandleSupplierClosed reports a failed dial, or that the neighbor's end of a link has gone.
func (mesh *Mesh) HandleSupplierClosed(supplier *Supplier) {
	reason := wire.UnreachableFault
	if supplier.isEstablished {
		reason = wire.SilentFault
	}
	mesh.dropSupplier(supplier, reason)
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
	supplier.Link.Session.Close()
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
	canLease := !mesh.isSparingServer(supplier)
	for index := range mesh.store.Layout.GetCount() {
		state := &mesh.stripes[index]
		isFromServer := state.planned == wire.ServerSupplier || state.isLeased && canLease && mesh.now >= state.leaseRetryTime
		if supplier.isServer && isFromServer || state.supplier == supplier || state.previous == supplier {
			stripes |= stripe.GetMask(index)
		}
	}
	return stripes &^ mesh.downlink.excluded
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
		case stripes == 0 && !supplier.isSwarmNeighbor && !supplier.isProbe:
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
	case mesh.getSupplierQueue(supplier) > congestion.QueueThreshold:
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
		QueueDelay: mesh.getSupplierQueue(supplier), ReceiveRate: supplier.receiveRate,
	}
	if !supplier.Link.Session.GetEndpoint().IsStream {
		demand.MaxVideoRate = mesh.getVideoRateLimit(stripes) // TCP paces by itself, and its bursts show a wider link.
	}
	for index := range (stripes & mesh.upload.granted).IterateIndices() {
		demand.IsSeed = demand.IsSeed || supplier.isServer && mesh.stripes[index].planned == wire.ServerSupplier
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
	if !supplier.isServer {
		mesh.unheardCount = 0
	}
	nack, isNewest := supplier.Link.NoteReceive(mesh.now, counter)
	packet, wireBytes := wire.NewPacketReader(plaintext), len(plaintext)-wire.PacketHeaderBytes+peerlink.PacketOverheadBytes
	mesh.downlink.AddPacket(mesh.now, &supplier.path, packet.Timestamp, wireBytes, int(nack.Count))
	mesh.downlink.receivedCount, mesh.downlink.lostCount = mesh.downlink.receivedCount+1, mesh.downlink.lostCount+int32(nack.Count)
	mesh.downlink.lastDelay = supplier.path.GetLastDelay()
	supplier.receivedBytes += wireBytes
	if nack.Count > 0 {
		supplier.lastLoss = mesh.regionNow
	}
	hasRescues := supplier.isServer && mesh.now < mesh.repair.mapsNeededUntil
	if nack.Count > 0 && (supplier.demanded != 0 || hasRescues && mesh.upload.hasSpareBudget) && mesh.canResend(supplier, int(nack.Count)) {
		peerlink.Send(mesh.sender, &supplier.Link, nack)
	}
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
		if supplier.isLocal && (messageType == wire.TrainPacketType || messageType == wire.TrainResultType) {
			return mesh.handleTrainMessage(&supplier.Link, &supplier.train, messageType, body)
		}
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
	supplier.granted, supplier.starving, supplier.inherited, supplier.hopCount = offer.Granted, offer.Starving, offer.Inherited, offer.HopCount
	if supplier.isServer && supplier != mesh.server && offer.Granted != 0 && mesh.now.Sub(supplier.lastDemand) > demandRetryInterval {
		mesh.sendDemand(supplier, 0)
	}
	if shed := offer.Shed & supplier.demanded; shed != 0 && !supplier.isServer {
		mesh.failStripes(supplier, shed, wire.ShedFault)
		mesh.sendDemands()
	}
}
