package mesh

import (
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
)

// Within a LAN, a ticket also lets its holder lease video. The consumers of a stalled relay take it from the neighbor that answers
// their audioLease. Rescues for all of them would fill the site's link, whereas most members of a LAN upload nothing.

// maxLeasedUtilizationPercent of its rate within the LAN may be booked when a member grants video. The rest drains key frames.
const maxLeasedUtilizationPercent = 50

// videoLease is the part of an audioLease that replaces a supplier on the LAN.
type videoLease struct {
	// source is one of audioLease.sources, or nil.
	source *Supplier
	start  clock.Instant
	// hasPlannedRecovered is true if the planned supplier's video has caught up since start. Its manifests do so earlier.
	hasPlannedRecovered bool
}

// offerVideoSource leases the video from a source that has just delivered timely manifests, unless another one still works.
func (suppliers *supplierSet) offerVideoSource(from *Supplier) {
	lease := &suppliers.lease.video
	if !suppliers.table.isLANSupplier(from) || suppliers.downlink.limit > 0 || lease.source == from || suppliers.isVideoLeaseWorking() {
		return
	}
	previous := *lease
	if *lease = (videoLease{source: from, start: suppliers.now}); suppliers.getLeasedVideo(from) == 0 {
		*lease = previous
		return
	}
	suppliers.sendDemands()
}

// getLeasedVideo returns the stripes that are leased from supplier: the video that shares the planned supplier of the audio.
func (suppliers *supplierSet) getLeasedVideo(supplier *Supplier) (stripes stripe.Mask) {
	if supplier != suppliers.lease.video.source {
		return 0
	}
	table := suppliers.table
	for index := range (table.tracked &^ stripe.Manifests).IterateIndices() {
		if table.states[index].planned == table.states[stripe.Base].planned {
			stripes |= stripe.GetMask(index)
		}
	}
	return stripes
}

// isVideoLeaseWorking reports whether the source is heard, and has granted video or has not had the time to.
func (suppliers *supplierSet) isVideoLeaseWorking() bool {
	lease := &suppliers.lease.video
	return lease.source != nil && suppliers.now.Sub(lease.source.Link.LastReceive) <= leaseSilence &&
		(lease.source.granted&^stripe.Manifests != 0 || suppliers.now.Sub(lease.start) < leaseSilence)
}

// isVideoLeased reports whether a working source sends the video stripe at index instead of its planned supplier.
func (suppliers *supplierSet) isVideoLeased(index int) bool {
	return index > stripe.SecondBase && suppliers.isVideoLeaseWorking() && suppliers.lease.video.source.demanded.Contains(index)
}

// getLeasableVideo returns those of stripes that consumer has leased already, or all that this attendee receives if its uplink within
// the LAN has room for them.
func (consumers *consumerSet) getLeasableVideo(consumer *Consumer, stripes stripe.Mask) stripe.Mask {
	if !consumer.isLocal || !consumers.uplink.isOnLAN() {
		return 0
	}
	stripes &= consumers.upstream.getTrackedStripes() &^ stripe.Manifests
	bookedRate := consumers.getBookedRate(true) + consumers.downlink.costs.getRate(stripes&^consumer.granted)
	if bookedRate > consumers.uplink.getSendRate(consumer)/100*maxLeasedUtilizationPercent {
		return stripes & consumer.granted
	}
	return stripes
}
