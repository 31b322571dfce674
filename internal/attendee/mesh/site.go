package mesh

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/attendee/congestion"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/store"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// lanFaultDelay replaces faultDelay for a silent supplier on the LAN, whose video only the standby leases.
	lanFaultDelay = 60 * time.Millisecond
	// inheritedFaultDelay replaces it while the supplier says that its own supplier on the LAN is starving.
	inheritedFaultDelay = 2500 * time.Millisecond
	// lanStartTimeout is how long a new supplier on the LAN may take to grant video that was already being received.
	lanStartTimeout = 200 * time.Millisecond
	// A stripe of a member of a LAN is starving for lackLifetime after one of its chunks has needed a rescue.
	lackLifetime = 300 * time.Millisecond
	// A LAN that carries under slowLANCopyCount copies is measured again every slowLANInterval. A passing fault of the
	// train's receiver may have been the cause. So is any other site under slowSiteCopyCount, since that fault may
	// have lengthened the round trip too.
	slowLANCopyCount  = 8
	slowSiteCopyCount = 2
	slowLANInterval   = 8 * time.Second
	// trainSpread separates the trains of neighbors that join together, which would share one receiver's link.
	trainSpread = 200 * time.Millisecond
)

// sitePath is what this attendee has measured of the paths to the members of its site. They do not cross the site's link.
type sitePath struct {
	controller congestion.Controller
	prober     congestion.Prober
	// roundTrip is the least handshake round trip with a member of the site, or 0.
	roundTrip       time.Duration
	lastMeasurement clock.Instant
	backoff         siteBackoff
}

// GetSitePath returns the upload rate in bytes per second and the round trip within the site. Each is 0 until measured.
func (mesh *Mesh) GetSitePath() (rate int, roundTrip time.Duration) {
	return mesh.site.controller.GetMeasuredRate(), mesh.site.roundTrip
}

func (mesh *Mesh) noteSiteRoundTrip(link *peerlink.Link) {
	roundTrip := max(link.Session.GetHandshakeRoundTrip(), time.Millisecond)
	if mesh.site.roundTrip == 0 || roundTrip < mesh.site.roundTrip {
		mesh.site.roundTrip = roundTrip
	}
}

func (mesh *Mesh) isOnLAN() bool {
	return mesh.site.roundTrip != 0 && mesh.site.roundTrip <= wire.MaxLANRoundTrip
}

// isLANSupplier reports whether supplier, which may be nil, shares this attendee's link to the servers.
func (mesh *Mesh) isLANSupplier(supplier *Supplier) bool {
	return supplier != nil && supplier.isLocal && mesh.isOnLAN()
}

// IsHeardOnLAN reports whether the last manifests are those of server, and come through a supplier on the LAN that still answers.
// If the server fails, that supplier brings another's manifests. Until then, what is left unanswered was lost on the site's link.
func (mesh *Mesh) IsHeardOnLAN(server *Supplier) bool {
	supplier := mesh.stripes[stripe.Base].supplier
	return mesh.isLANSupplier(supplier) && mesh.repair.signer == server.serverIndex && mesh.GetSilence(supplier) < faultDelay
}

// isStandby reports whether this attendee is its site's second member with a supplier outside. It takes over from the first.
func (mesh *Mesh) isStandby() bool {
	second := &mesh.stripes[stripe.SecondBase]
	return second.planned == wire.ServerSupplier || second.supplier != nil && !second.supplier.isLocal
}

// isRepairedOnLAN reports whether a working supplier on the LAN has the stripe. What that supplier lacks, it repairs for the
// whole site, and no later than a second copy over the same link would come.
func (mesh *Mesh) isRepairedOnLAN(state *stripeState) bool {
	supplier := state.supplier
	return mesh.isLANSupplier(supplier) && supplier.granted != 0 && mesh.GetSilence(supplier) < silenceTimeout
}

// isRestarting reports whether a member of a LAN has just been named a new supplier, which may still be catching up.
func (mesh *Mesh) isRestarting(state *stripeState) bool {
	return mesh.isOnLAN() && state.previous == nil && state.planned != wire.NoSupplier && mesh.now.Sub(state.assignTime) < grantTimeout
}

// isStarvingOnLAN reports whether a member of a LAN lacks chunks of the stripe, or has just been named a new supplier.
func (mesh *Mesh) isStarvingOnLAN(state *stripeState) bool {
	return mesh.isOnLAN() && mesh.now.Sub(state.lackTime) < lackLifetime || mesh.isRestarting(state) && !state.isLeased && !state.hasDelivered
}

// getInheritedStarvation returns the starving stripes that this attendee's consumers should leave to others: its supplier
// on the LAN is starving too, or has just been replaced, or it asks the server itself.
func (mesh *Mesh) getInheritedStarvation() (stripes stripe.Mask) {
	for index := range mesh.upload.starving.IterateIndices() {
		if state := &mesh.stripes[index]; mesh.isRepairedOnLAN(state) && state.supplier.starving.Contains(index) || mesh.isRestarting(state) ||
			index == stripe.Base && mesh.isAskingForConsumers() {
			stripes |= stripe.GetMask(index)
		}
	}
	return stripes
}

// hasAudioGapOnLAN reports whether a member of a LAN lacks an overdue manifest, although later ones arrive.
func (mesh *Mesh) hasAudioGapOnLAN() bool {
	gaps := mesh.store.Coverage.Gaps
	return len(gaps) > 0 && mesh.isOnLAN() && mesh.regionNow.Sub(gaps[0].End) > mesh.stripes[stripe.Base].lag+starvingThreshold
}

// isAskingForConsumers reports whether this attendee's requests for audio stand for those of its consumers: it is supplied within
// its site, and a recent packet of one of them shows that its own link works.
func (mesh *Mesh) isAskingForConsumers() bool {
	return mesh.site.backoff.isInside && mesh.server != nil && !mesh.server.Link.Session.GetEndpoint().IsStream &&
		slices.ContainsFunc(mesh.upload.consumers, func(consumer *Consumer) bool { return mesh.now.Sub(consumer.link.LastReceive) < renewalInterval })
}

// announceStarvation tells the site's consumers of a starving stripe. Their links usually carry other stripes too, and so no keepalives.
func (mesh *Mesh) announceStarvation(wasStarving stripe.Mask) {
	if wasStarving|mesh.upload.starving == 0 {
		return
	}
	for _, consumer := range mesh.upload.consumers {
		if consumer.isLocal && consumer.granted&(wasStarving|mesh.upload.starving) != 0 {
			mesh.sendOffer(consumer)
		}
	}
}

// stallCause is what a supplier on the LAN shows while its stripe is stalled.
type stallCause uint8

const (
	silentStall stallCause = iota
	// unexplainedStall is a supplier that answers and does not say that it is starving.
	unexplainedStall
	starvingStall
	inheritedStall
)

func (mesh *Mesh) getStallCause(supplier *Supplier, index int) stallCause {
	switch {
	case mesh.GetSilence(supplier) > silenceTimeout:
		return silentStall
	case supplier.inherited.Contains(index):
		return inheritedStall
	case supplier.starving.Contains(index):
		return starvingStall
	default:
		return unexplainedStall
	}
}

// superviseLANFlow handles a stalled stripe whose supplier is on the LAN, and returns how long after stallTime to report it. The
// tracker replaces that supplier within a round trip, so the site's link does not carry a lease for each of its consumers.
func (mesh *Mesh) superviseLANFlow(index int) (reportDelay time.Duration) {
	state := &mesh.stripes[index]
	cause := mesh.getStallCause(state.supplier, index)
	if cause != state.stallCause && mesh.getDelay(state) < inheritedFaultDelay {
		state.stallTime = mesh.now // A supplier is not to blame for the time in which it was waiting itself.
	}
	state.stallCause = cause
	if index <= stripe.SecondBase && cause != inheritedStall || cause == silentStall && mesh.isStandby() {
		state.isLeased = state.isLeased || mesh.needsLease(index)
	}
	return [...]time.Duration{lanFaultDelay, faultDelay, faultDelay, inheritedFaultDelay}[cause]
}

// isStartingOnLAN reports whether a new supplier on the LAN is about to deliver the stripe at index, or is waiting for it itself.
func (mesh *Mesh) isStartingOnLAN(index int) bool {
	state := &mesh.stripes[index]
	if !mesh.isLANSupplier(state.supplier) {
		return false
	}
	if mesh.isRepairedOnLAN(state) && state.supplier.granted.Contains(index) {
		return index > stripe.SecondBase || state.supplier.inherited.Contains(index)
	}
	return index > stripe.SecondBase && mesh.now.Sub(state.assignTime) < lanStartTimeout
}

// repairOnLAN asks the supplier for a chunk that may have been lost on the way from it, and returns when to look at it again.
func (mesh *Mesh) repairOnLAN(missing *missingChunk, entry *store.Entry, state *stripeState) (nextAttempt clock.Instant) {
	supplier := state.supplier
	if mesh.now >= mesh.getDeadline(entry) && !missing.isOverdue {
		missing.isOverdue = true
		if mesh.isSupplierAccountable(entry) && supplier.inherited&entry.Stripes == 0 {
			state.delayedCount++
		}
	}
	if supplier.lastLoss < entry.AnnounceTime || mesh.now < supplier.busyUntil {
		return mesh.now
	}
	peerlink.Send(mesh.sender, &supplier.Link, wire.ChunkRequest{Key: missing.key})
	return mesh.now.Add(mesh.site.roundTrip + requestSlack)
}

// isAheadOfStream reports whether entry's manifest came from a neighbor before the TCP connection that is planned to bring
// both. The chunk is then already in that connection.
func (mesh *Mesh) isAheadOfStream(entry *store.Entry, state *stripeState) bool {
	base := &mesh.stripes[stripe.Base]
	return state.planned == wire.ServerSupplier && base.planned == wire.ServerSupplier && base.waitingSince != 0 &&
		entry.AnnounceTime > base.newestAnnounce && mesh.server.Link.Session.GetEndpoint().IsStream
}

// findSiteLink returns an established link to a member of the site, or nil.
func (mesh *Mesh) findSiteLink() *peerlink.Link {
	for _, supplier := range mesh.suppliers {
		if supplier.isLocal && supplier.isEstablished {
			return &supplier.Link
		}
	}
	for _, consumer := range mesh.upload.consumers {
		if consumer.isLocal {
			return &consumer.link
		}
	}
	return nil
}

func (mesh *Mesh) needsSiteMeasurement() bool {
	site := &mesh.site
	rate := site.controller.GetMeasuredRate()
	fullCost := mesh.GetLevelCost(stripe.FullLevel)
	isDoubtful := mesh.isOnLAN() && rate < slowLANCopyCount*fullCost || rate < slowSiteCopyCount*fullCost
	return rate == 0 || isDoubtful && mesh.now.Sub(site.lastMeasurement) >= slowLANInterval ||
		site.controller.NeedsMeasurement(mesh.now, mesh.upload.granted != 0)
}

// runSiteProber measures the upload within the site with packet trains to a neighbor.
func (mesh *Mesh) runSiteProber() {
	site := &mesh.site
	if site.roundTrip == 0 || mesh.upload.limit < 0 {
		return
	}
	if !site.prober.IsRunning() {
		if !mesh.needsSiteMeasurement() {
			return
		}
		site.lastMeasurement = mesh.now
		site.prober.Start(mesh.now.Add(time.Duration(mesh.env.Random.Int64N(int64(trainSpread)))))
	}
	link := mesh.findSiteLink()
	if link == nil || mesh.upload.queuedCount > 0 {
		return
	}
	mesh.sender.Flush()
	mesh.chargePacer(mesh.getPacingRate())
	site.prober.IsWindowLimited = isDataChannel(link)
	site.prober.SendPackets(mesh.now, func(packet wire.TrainPacket) { peerlink.Send(mesh.sender, link, packet) })
	mesh.sender.Flush()
	mesh.upload.chargedBytes = mesh.sender.SentBytes // The rate at which to charge the train is what it measures.
}

func isDataChannel(link *peerlink.Link) bool {
	_, isMultipath := link.Session.(peerlink.Multipath)
	return isMultipath
}

// handleTrainMessage processes a neighbor's TrainPacket or TrainResult.
func (mesh *Mesh) handleTrainMessage(link *peerlink.Link, train *peerlink.FlightReceiver, messageType wire.Type, body []byte) error {
	if messageType == wire.TrainPacketType {
		return wire.Dispatch(body, wire.ParseTrainPacket, func(packet wire.TrainPacket) {
			addPacket := train.AddPacket
			if isDataChannel(link) {
				addPacket = train.AddFlightPacket
			}
			if result, isComplete := addPacket(mesh.now, packet); isComplete {
				peerlink.Send(mesh.sender, link, result)
			}
		})
	}
	return wire.Dispatch(body, wire.ParseTrainResult, func(result wire.TrainResult) {
		// An interim result would make the tracker plan the site as homes, and then again as a LAN.
		if capacity := mesh.site.prober.HandleResult(mesh.now, result); capacity > 0 && !mesh.site.prober.IsRunning() {
			mesh.site.controller.SetCapacity(mesh.now, capacity)
		}
	})
}
