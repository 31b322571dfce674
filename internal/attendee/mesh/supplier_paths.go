package mesh

import (
	"time"

	"example.com/meshrelay/internal/attendee/congestion"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/playout"
	"example.com/meshrelay/internal/protocol/store"
	"example.com/meshrelay/internal/protocol/wire"
)

// isBehindOwnQueue reports whether this attendee's own link explains late stripes. A lease would then make them later.
func (suppliers *supplierSet) isBehindOwnQueue() bool {
	return suppliers.downlink.IsSuspected(suppliers.now) || suppliers.downlink.limit > 0 && suppliers.getDownlinkDelay() > stallTimeout
}

// getDownlinkDelay returns the queueing delay that all current paths have in common. One path alone shows it only
// on a link that is known to be narrow. A server's path shows it best there, since a path that began behind the queue hides it.
func (suppliers *supplierSet) getDownlinkDelay() time.Duration {
	if server := suppliers.server; suppliers.downlink.limit > 0 && server != nil && suppliers.now.Sub(server.Link.LastReceive) < sampleLifetime {
		return server.path.GetLastDelay()
	}
	leastDelay, pathCount := time.Duration(clock.Never), 0
	addPath := func(supplier *Supplier) {
		if supplier != nil && supplier.isEstablished && suppliers.now.Sub(supplier.Link.LastReceive) < sampleLifetime {
			leastDelay, pathCount = min(leastDelay, supplier.path.GetLastDelay()), pathCount+1
		}
	}
	addPath(suppliers.server)
	for _, supplier := range suppliers.neighbors {
		addPath(supplier)
	}
	if pathCount == 0 || pathCount == 1 && suppliers.downlink.limit == 0 {
		return 0
	}
	return leastDelay
}

// getSupplierQueue returns the standing queue of the path from supplier before this attendee's own link.
func (suppliers *supplierSet) getSupplierQueue(supplier *Supplier) time.Duration {
	delay := supplier.path.GetStandingDelay()
	if delay <= congestion.QueueThreshold {
		return delay
	}
	if suppliers.downlink.IsSuspected(suppliers.now) {
		return 0
	}
	return max(min(delay, supplier.path.GetLastDelay())-suppliers.getDownlinkDelay(), 0)
}

// hasStalledWithin reports whether all suppliers have been silent together within duration, as when this attendee's link or process stalls.
func (suppliers *supplierSet) hasStalledWithin(duration time.Duration) bool {
	return suppliers.now.Sub(suppliers.lastReceive) > ownStallSilence || suppliers.now.Sub(suppliers.quietUntil) < duration
}

// isSupplierSilent returns wire.Demand.IsSupplierSilent.
func (suppliers *supplierSet) isSupplierSilent(supplier *Supplier) bool {
	return !supplier.isServer && !supplier.isLocal && suppliers.getSilence(supplier) > silenceTimeout &&
		!suppliers.hasStalledWithin(0) && !suppliers.downlink.IsSuspected(suppliers.now)
}

// isQueuedAtDownlink reports whether this attendee's own link explains why entry is missing: it waits in the link's queue,
// or behind the pacer of a supplier that is still working through earlier chunks.
func (suppliers *supplierSet) isQueuedAtDownlink(entry *store.Entry) bool {
	state := &suppliers.table.states[(entry.Stripes & suppliers.table.tracked).GetFirst()]
	isPaced := state.isSendingBefore(suppliers.now, entry)
	return isPaced || suppliers.regionNow.Sub(entry.AnnounceTime) < min(state.lag, maxTrustedLag)+suppliers.getDownlinkDelay()
}

// getVideoRateLimit returns the most that supplier may send of the video of stripes in bytes per second, or 0.
func (suppliers *supplierSet) getVideoRateLimit(supplier *Supplier, stripes stripe.Mask) int {
	if suppliers.downlink.isVideoPaused && stripes&^stripe.Manifests != 0 {
		return wire.PausedVideoRate
	}
	if suppliers.downlink.limit == 0 || stripes&^stripe.Manifests == 0 {
		return 0
	}
	layout, costs, level := suppliers.store.Layout, suppliers.downlink.costs, suppliers.downlink.level
	videoStripes := (suppliers.table.getPlannedStripes()&^suppliers.downlink.excluded | stripes) &^ stripe.Manifests
	videoCost, ownCost := max(costs.getRate(videoStripes), 1), costs.getRate(stripes&videoStripes)
	spareRate := max(suppliers.downlink.limit-audioReservePercent*suppliers.downlink.getLevelCost(stripe.AudioLevel)/100-videoCost, videoCost/minSpareDivisor)
	// Each class may take all the spare rate, since key frames of different classes rarely coincide.
	var classCounts, counts [stripe.LevelCount]int
	for index := range videoStripes.IterateIndices() {
		classCounts[layout.GetClass(index)]++
		if stripes.Contains(index) {
			counts[layout.GetClass(index)]++
		}
	}
	extraRate := spareRate / layout.GetCount()
	for class, count := range counts {
		extraRate = max(extraRate, spareRate*count/max(classCounts[class], 1))
	}
	// A large thumbnail frame overflows the queue of a link that is too narrow for main video.
	canBurst := level == stripe.FullLevel || suppliers.consumers.granted&stripe.Manifests == 0 && !suppliers.store.HasLargeThumbnail(suppliers.regionNow)
	if suppliers.downlink.GetQueueDepth() >= deepQueueDelay && canBurst && !supplier.isStream() {
		return deepQueueFactor * (ownCost + extraRate)
	}
	return ownCost + extraRate
}

// announceVideoPause tells the suppliers of video when the downlink's queue needs a pause, and when that has ended.
func (suppliers *supplierSet) announceVideoPause() {
	downlink := suppliers.downlink
	if server := suppliers.server; server != nil && server.granted&^stripe.Manifests != 0 && suppliers.activeSince != 0 && server.isStream() {
		downlink.CheckStreamSilence(suppliers.now)
	}
	if downlink.isVideoPaused == downlink.NeedsVideoPause(suppliers.now) {
		return
	}
	downlink.isVideoPaused = !downlink.isVideoPaused
	for _, supplier := range append([]*Supplier{suppliers.server}, suppliers.neighbors...) {
		if supplier != nil && supplier.demanded&^stripe.Manifests != 0 {
			suppliers.sendDemand(supplier, supplier.demanded)
		}
	}
}

// getUsefulAge returns the age up to which a chunk shows that its supplier works. Without a queue on the
// path, late chunks are the backlog of key frames, which every other supplier has too.
func (suppliers *supplierSet) getUsefulAge(from *Supplier) time.Duration {
	if suppliers.getSupplierQueue(from) > congestion.QueueThreshold {
		return playout.OnTimeLimit + suppliers.store.GetGrace()
	}
	return maxBacklogAge + suppliers.store.GetGrace()
}
