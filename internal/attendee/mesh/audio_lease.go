package mesh

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

// Every ticket lets its holder lease the manifests, and so the audio, beside the stripes that it names. A consumer whose audio is
// overdue asks its other neighbors, which takes one round trip and no egress. The links are those of tickets, so the cell's audit of
// consumers covers them.

const (
	// The manifests are leased when they are silentLeaseDelay behind their usual lag and their supplier has been silent for
	// leaseSilence, or when they are starvedLeaseDelay behind.
	silentLeaseDelay  = 40 * time.Millisecond
	leaseSilence      = 80 * time.Millisecond
	starvedLeaseDelay = 130 * time.Millisecond
	// maxLeaseSourceCount neighbors send at once, since those that are asked first may lack the manifests too.
	maxLeaseSourceCount = 3
	// maxIdleConsumerCount bounds the consumers without stripes, so that all fit a wire.ConsumerList.
	maxIdleConsumerCount = 16
	// leasedFaultDelay replaces the delay of a Fault while a neighbor delivers. It exceeds most stalls of a process.
	leasedFaultDelay = 1600 * time.Millisecond
	// maxLeaseDuration ends a lease that the planned supplier has not, so that it starts again only if it is needed.
	maxLeaseDuration = 5 * time.Second
	// The planned supplier has caught up if it delivers a manifest at most caughtUpMargin older than the newest.
	caughtUpMargin = 40 * time.Millisecond
)

// audioLease is a temporary standing request for the manifests to neighbors that the tracker has not planned for them.
type audioLease struct {
	sources []*Supplier
	// lastDelivery is when a source last delivered, or 0. No source is added before nextAttempt.
	start, lastDelivery, nextAttempt clock.Instant
	// requestedAfter is the end of the newest manifest when a source was last added. One that only repeats it has stalled too.
	requestedAfter clock.Instant
	// hasPlannedRecovered is true if the planned supplier has caught up since start.
	hasPlannedRecovered bool
	video               videoLease
}

// keepIdleLink dials the peer of directive, from which audio can then be leased. It replaces the previous one at its index.
func (suppliers *supplierSet) keepIdleLink(directive *wire.Directive) {
	if int(directive.Level) < len(suppliers.idlePeers) && directive.Peer.IsAttendee() {
		suppliers.idlePeers[directive.Level] = directive.Peer
		suppliers.getOrDialSupplier(directive)
	}
}

// noteLeaseDelivery records a standing manifest that ends at the region time end.
func (suppliers *supplierSet) noteLeaseDelivery(from *Supplier, end clock.Instant) {
	lease, base := &suppliers.lease, &suppliers.table.states[stripe.Base]
	isTimely := suppliers.regionNow.Sub(end) < base.lag+starvedLeaseDelay
	switch {
	case len(lease.sources) == 0:
	case from == base.supplier || from.isServer && base.planned == wire.ServerSupplier:
		lease.hasPlannedRecovered = lease.hasPlannedRecovered || suppliers.store.Coverage.NewestEnd.Sub(end) <= caughtUpMargin && isTimely
	case end > lease.requestedAfter && isTimely && slices.Contains(lease.sources, from):
		lease.lastDelivery = suppliers.now
		suppliers.offerVideoSource(from)
	}
}

// isLeaseDelivering reports whether a neighbor has delivered leased manifests within silenceTimeout.
func (suppliers *supplierSet) isLeaseDelivering() bool {
	return len(suppliers.lease.sources) > 0 && suppliers.lease.lastDelivery != 0 && suppliers.now.Sub(suppliers.lease.lastDelivery) < silenceTimeout
}

// needsLeaseSource reports whether the manifests are overdue, and this attendee's own link is not the cause. Behind a queue they are
// late and still arrive, and a second copy would lengthen it.
func (suppliers *supplierSet) needsLeaseSource() bool {
	base := &suppliers.table.states[stripe.Base]
	age := suppliers.regionNow.Sub(suppliers.store.Coverage.NewestEnd) - min(base.lag, maxTrustedLag)
	delay := min(age-suppliers.getDownlinkDelay(), suppliers.now.Sub(suppliers.newestManifestTime)) - suppliers.manifestInterval
	if delay <= silentLeaseDelay || !base.planned.IsAttendee() || !suppliers.table.tracked.Contains(stripe.Base) {
		return false
	}
	isNarrow := suppliers.downlink.limit > 0 && suppliers.downlink.level < stripe.FullLevel
	isSilent := suppliers.activeSince != 0 && (base.supplier == nil || suppliers.now.Sub(base.supplier.Link.LastReceive) > leaseSilence)
	return (isSilent || delay > starvedLeaseDelay) && !isNarrow && suppliers.now >= suppliers.quietUntil && !suppliers.isBehindOwnQueue()
}

// superviseAudioLease adds one source in each round trip while the manifests are overdue, and ends a lease that is no longer needed.
func (suppliers *supplierSet) superviseAudioLease() {
	lease, base := &suppliers.lease, &suppliers.table.states[stripe.Base]
	previousCount := len(lease.sources)
	lease.sources = slices.DeleteFunc(lease.sources, func(source *Supplier) bool {
		hasPlannedRecovered := lease.hasPlannedRecovered && (source != lease.video.source || lease.video.hasPlannedRecovered)
		return source.isClosed || source == base.supplier || hasPlannedRecovered || suppliers.now.Sub(lease.start) > maxLeaseDuration
	})
	isChanged := len(lease.sources) != previousCount
	if suppliers.now >= lease.nextAttempt && suppliers.needsLeaseSource() {
		if source := suppliers.selectLeaseSource(); source != nil {
			if len(lease.sources) == 0 {
				*lease = audioLease{sources: lease.sources, start: suppliers.now}
			}
			lease.hasPlannedRecovered = false
			lease.sources = append(slices.Delete(lease.sources, 0, len(lease.sources)/maxLeaseSourceCount), source)
			lease.requestedAfter = suppliers.store.Coverage.NewestEnd
			lease.nextAttempt, isChanged = suppliers.now.Add(source.Link.Session.GetHandshakeRoundTrip()+requestSlack), true
		}
	}
	if isChanged {
		if !slices.Contains(lease.sources, lease.video.source) {
			lease.video = videoLease{}
		}
		suppliers.sendDemands()
	}
}

// selectLeaseSource returns the neighbor with the least round trip among those that are heard and send no manifests, or nil.
// Randomness spreads the consumers of one stalled relay.
func (suppliers *supplierSet) selectLeaseSource() (best *Supplier) {
	bestCost := time.Duration(clock.Never)
	for _, neighbor := range suppliers.neighbors {
		maxSilence := leaseSilence
		if neighbor.granted == 0 || suppliers.activeSince == 0 {
			maxSilence = 2 * renewalInterval
		}
		if !neighbor.isEstablished || neighbor.isProbe || neighbor.demanded&stripe.Manifests != 0 || suppliers.now.Sub(neighbor.Link.LastReceive) > maxSilence {
			continue
		}
		if cost := neighbor.Link.Session.GetHandshakeRoundTrip() + time.Duration(suppliers.env.Random.Int64N(int64(requestSlack))); cost < bestCost {
			best, bestCost = neighbor, cost
		}
	}
	return best
}

// getLeasableStripes returns the manifests if consumer has leased them, or the uplink has room for that.
func (consumers *consumerSet) getLeasableStripes(consumer *Consumer) stripe.Mask {
	base := stripe.GetMask(stripe.Base)
	if consumer.granted&base != 0 {
		return base
	}
	if consumers.getBookedRate(consumer.isLocal)+consumers.downlink.costs.getRate(base) > consumers.uplink.getSendRate(consumer) {
		return 0
	}
	return base
}

// getBookedRate returns the bytes per second that are granted within the site, or outside it.
func (consumers *consumerSet) getBookedRate(isLocal bool) (rate int) {
	for _, consumer := range consumers.connected {
		if consumer.isLocal == isLocal {
			rate += consumers.downlink.costs.getRate(consumer.granted)
		}
	}
	return rate
}

// hasRoomForIdleLink reports whether one more consumer without stripes may connect.
func (consumers *consumerSet) hasRoomForIdleLink() bool {
	idleCount := 0
	for _, consumer := range consumers.connected {
		if consumer.allowed == 0 {
			idleCount++
		}
	}
	return idleCount < maxIdleConsumerCount
}
