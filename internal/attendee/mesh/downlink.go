package mesh

import (
	"cmp"
	"time"

	"example.com/meshrelay/internal/attendee/congestion"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/store"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// A second is lossy if over 1/lossyDivisor of the packets from all suppliers were lost.
	lossyDivisor = 16
	// costMemory is the announced time after which the sums of a costMeter are halved.
	costMemory = 4 * time.Second
	// maxMeteredAge is the age above which a manifest may no longer announce all its chunks.
	maxMeteredAge = 500 * time.Millisecond
	// defaultChunkBytes is the wire length of a chunk of a stripe that has not been received.
	defaultChunkBytes = 1000
	// sampleLifetime is how long a path's last packet tells the queue of the downlink.
	sampleLifetime = 200 * time.Millisecond
	// On a narrow downlink, repairs of video take the capacity that the level leaves, but at least
	// 1/minRepairDivisor of it, in bursts of repairBurst.
	minRepairDivisor = 16
	repairBurst      = time.Second
	// A narrow downlink is probed every probeInterval, and after confirmationInterval if it seemed wider.
	probeInterval        = time.Second
	confirmationInterval = 250 * time.Millisecond
	// Video is paced so that it leaves audioReservePercent of the audio's rate free, which covers two speakers at once.
	// It always gets 1/minSpareDivisor more than its mean rate.
	audioReservePercent = 140
	minSpareDivisor     = 4
	// A queue of deepQueueDelay holds a key frame, so video is sent deepQueueFactor times as fast, unless the slow link
	// would then delay the audio of consumers too.
	deepQueueDelay  = 100 * time.Millisecond
	deepQueueFactor = 2
	// drainMargin is added to the time until the last packets of an excluded stripe arrive.
	drainMargin = 100 * time.Millisecond
	// maxProbeAge is the age of the oldest manifest in a probe.
	maxProbeAge = 650 * time.Millisecond
)

// costMeter measures the wire rate of every stripe from the manifests, whether or not the stripe is received.
type costMeter struct {
	duration   time.Duration
	byteCounts [stripe.MaxCount]int32
	// hasExcerpts is true if the sums are of excerpts, which omit the stripes above the attendee's level.
	hasExcerpts bool
	// lastTime is the region time at which a manifest was last added.
	lastTime clock.Instant
}

func (meter *costMeter) addManifest(regionNow clock.Instant, parsed *manifest.Manifest, wireBytes int) {
	if regionNow.Sub(parsed.End) > maxMeteredAge {
		return
	}
	if meter.hasExcerpts != parsed.IsExcerpt {
		*meter = costMeter{hasExcerpts: parsed.IsExcerpt}
	}
	if meter.duration >= costMemory {
		meter.duration /= 2
		for index := range meter.byteCounts {
			meter.byteCounts[index] /= 2
		}
	}
	meter.lastTime = regionNow
	meter.duration += min(parsed.End.Sub(parsed.Start), costMemory)
	meter.byteCounts[stripe.Base] += int32(wireBytes)
	meter.byteCounts[stripe.SecondBase] += int32(wireBytes)
}

// getRate returns the total rate of stripes in bytes per second.
func (meter *costMeter) getRate(stripes stripe.Mask) int {
	var byteCount time.Duration
	for index := range stripes.IterateIndices() {
		byteCount += time.Duration(meter.byteCounts[index])
	}
	return int(byteCount * time.Second / max(meter.duration, manifest.ActiveInterval))
}

// downlinkState is what this attendee's own link carries.
type downlinkState struct {
	congestion.Downlink
	costs costMeter
	// chunkBytes is the mean wire length of each stripe's chunks, or 0.
	chunkBytes [stripe.MaxCount]int32
	// excluded holds the stripes that do not fit the link, which are neither requested nor relayed.
	excluded stripe.Mask
	level    stripe.Level
	// limit is the rate in bytes per second that suppliers and repairs must stay under, or 0.
	limit       int
	repairPacer congestion.Pacer
	lastProbe   clock.Instant
	// lastDelay is the queueing delay of the last packet.
	lastDelay time.Duration
	// receivedCount and lostCount cover the current second.
	receivedCount, lostCount int32
}

func (downlink *downlinkState) getChunkBytes(index int) int {
	if index == stripe.Fallback && downlink.chunkBytes[index] == 0 {
		index++ // It is a thumbnail too.
	}
	return cmp.Or(int(downlink.chunkBytes[index]), defaultChunkBytes)
}

func (downlink *downlinkState) addChunkBytes(index, wireBytes int) {
	mean := downlink.getChunkBytes(index)
	downlink.chunkBytes[index] = int32(mean + (wireBytes-mean)/8)
}

// GetDownlink returns the measurement of this attendee's own link.
func (mesh *Mesh) GetDownlink() *congestion.Downlink { return &mesh.downlink.Downlink }

// GetLevelCost returns the wire rate of level in bytes per second. It is at least that of the picture, which main video replaces.
func (mesh *Mesh) GetLevelCost(level stripe.Level) int {
	costs, layout := &mesh.downlink.costs, mesh.store.Layout
	return max(costs.getRate(layout.GetLevelStripes(level)), costs.getRate(layout.GetLevelStripes(min(level, stripe.PictureLevel))))
}

// IsLevelCostStale reports whether all recent manifests were too late to be measured. GetLevelCost may then be far too low.
func (mesh *Mesh) IsLevelCostStale() bool {
	return mesh.regionNow.Sub(mesh.downlink.costs.lastTime) > maxMeteredAge
}

// LimitDownlink stops receiving and relaying the stripes that level does not need, without waiting for the tracker.
// stripe.FullLevel excludes nothing. Suppliers and repairs keep under limit bytes per second, unless that is 0.
func (mesh *Mesh) LimitDownlink(level stripe.Level, limit int) {
	mesh.downlink.level, mesh.downlink.limit = level, limit
	var excluded stripe.Mask
	if level < stripe.FullLevel {
		excluded = ^mesh.store.Layout.GetLevelStripes(level)
	}
	if excluded == mesh.downlink.excluded {
		return
	}
	if excluded&^mesh.downlink.excluded != 0 {
		mesh.downlink.WaitForDrain(mesh.now.Add(mesh.downlink.lastDelay + mesh.repair.roundTrip + drainMargin))
	}
	mesh.downlink.excluded = excluded
	mesh.trackedStripes &^= excluded
	for index := range excluded.IterateIndices() {
		state := &mesh.stripes[index]
		*state = stripeState{planned: state.planned, assignTime: state.assignTime, lag: initialLag}
	}
	for _, consumer := range mesh.upload.consumers {
		mesh.shedStripes(consumer, consumer.granted&excluded&^stripe.Manifests)
	}
	mesh.sendDemands()
}

// isBehindOwnQueue reports whether this attendee's own link explains late stripes. A lease would then make them later.
func (mesh *Mesh) isBehindOwnQueue() bool {
	return mesh.downlink.IsSuspected(mesh.now) || mesh.downlink.limit > 0 && mesh.getDownlinkDelay() > stallTimeout
}

// getDownlinkDelay returns the queueing delay that all current paths have in common. One path alone shows it only
// on a link that is known to be narrow. A server's path shows it best there, since a path that began behind the queue hides it.
func (mesh *Mesh) getDownlinkDelay() time.Duration {
	if server := mesh.server; mesh.downlink.limit > 0 && server != nil && mesh.now.Sub(server.Link.LastReceive) < sampleLifetime {
		return server.path.GetLastDelay()
	}
	leastDelay, pathCount := time.Duration(clock.Never), 0
	addPath := func(supplier *Supplier) {
		if supplier != nil && supplier.isEstablished && mesh.now.Sub(supplier.Link.LastReceive) < sampleLifetime {
			leastDelay, pathCount = min(leastDelay, supplier.path.GetLastDelay()), pathCount+1
		}
	}
	addPath(mesh.server)
	for _, supplier := range mesh.suppliers {
		addPath(supplier)
	}
	if pathCount == 0 || pathCount == 1 && mesh.downlink.limit == 0 {
		return 0
	}
	return leastDelay
}

// getSupplierQueue returns the standing queue of the path from supplier before this attendee's own link.
func (mesh *Mesh) getSupplierQueue(supplier *Supplier) time.Duration {
	delay := supplier.path.GetStandingDelay()
	if delay <= congestion.QueueThreshold {
		return delay
	}
	if mesh.downlink.IsSuspected(mesh.now) {
		return 0
	}
	return max(min(delay, supplier.path.GetLastDelay())-mesh.getDownlinkDelay(), 0)
}

// reserveRepair reports whether the downlink has room for byteCount of repaired video, and then counts the bytes.
func (mesh *Mesh) reserveRepair(byteCount int) bool {
	downlink := &mesh.downlink
	if downlink.limit == 0 {
		return true
	}
	if downlink.repairPacer.GetBacklog(mesh.now) > repairBurst {
		return false
	}
	spareRate := max(downlink.limit-mesh.GetLevelCost(downlink.level), downlink.limit/minRepairDivisor, 1)
	downlink.repairPacer.AddBytes(mesh.now, byteCount, spareRate)
	return true
}

// isQueuedAtDownlink reports whether this attendee's own link explains why entry is missing: it waits in the link's queue,
// or behind the pacer of a supplier that is still working through earlier chunks.
func (mesh *Mesh) isQueuedAtDownlink(entry *store.Entry) bool {
	state := &mesh.stripes[(entry.Stripes & mesh.trackedStripes).GetFirst()]
	isPaced := entry.AnnounceTime >= state.newestAnnounce && mesh.now.Sub(state.lastDelivery) < silenceTimeout
	return isPaced || mesh.regionNow.Sub(entry.AnnounceTime) < min(state.lag, maxTrustedLag)+mesh.getDownlinkDelay()
}

// getVideoRateLimit returns the most that one supplier of stripes may send of video in bytes per second, or 0.
func (mesh *Mesh) getVideoRateLimit(stripes stripe.Mask) int {
	if mesh.downlink.limit == 0 || stripes&^stripe.Manifests == 0 {
		return 0
	}
	layout, costs, level := mesh.store.Layout, &mesh.downlink.costs, mesh.downlink.level
	videoStripes := layout.GetLevelStripes(level) &^ stripe.Manifests
	videoCost, ownCost := max(costs.getRate(videoStripes), 1), costs.getRate(stripes&videoStripes)
	spareRate := max(mesh.downlink.limit-audioReservePercent*mesh.GetLevelCost(stripe.AudioLevel)/100-videoCost, videoCost/minSpareDivisor)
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
	canBurst := level == stripe.FullLevel || mesh.upload.granted&stripe.Manifests == 0 && !mesh.store.HasLargeThumbnail(mesh.regionNow)
	if mesh.downlink.GetQueueDepth() >= deepQueueDelay && canBurst {
		return deepQueueFactor * (ownCost + extraRate)
	}
	return ownCost + extraRate
}

// canResend reports whether the downlink has room for the lostCount packets from supplier. It always has for audio alone.
func (mesh *Mesh) canResend(supplier *Supplier, lostCount int) bool {
	return supplier.demanded != 0 && supplier.demanded&^stripe.Manifests == 0 || mesh.reserveRepair(lostCount*defaultChunkBytes)
}

// probeDownlink asks a neighbor for recent manifests again, which it sends in one burst.
func (mesh *Mesh) probeDownlink() {
	downlink, interval := &mesh.downlink, probeInterval
	if downlink.HasUnconfirmedBurst(mesh.now) {
		interval = confirmationInterval
	}
	if downlink.excluded == 0 || downlink.limit == 0 || downlink.IsWider() || downlink.IsSuspected(mesh.now) ||
		mesh.now.Sub(downlink.lastProbe) < interval || len(mesh.suppliers) == 0 {
		return
	}
	supplier := mesh.suppliers[mesh.env.Random.IntN(len(mesh.suppliers))]
	if supplier.granted == 0 {
		return
	}
	byteCount := downlink.GetProbeBytes() + defaultChunkBytes
	span := min(time.Duration(byteCount)*time.Second/time.Duration(max(mesh.GetLevelCost(stripe.AudioLevel), 1)), maxProbeAge)
	downlink.lastProbe = mesh.now
	end := mesh.store.Coverage.NewestEnd
	peerlink.Send(mesh.sender, &supplier.Link, wire.ManifestRequest{Start: end.Add(-span), End: end})
}

// countAnnouncement adds a video chunk to the cost of its stripes.
func (downlink *downlinkState) countAnnouncement(regionNow clock.Instant, entry *store.Entry) {
	if regionNow.Sub(entry.AnnounceTime) > maxMeteredAge {
		return
	}
	for index := range entry.Stripes.IterateIndices() {
		downlink.costs.byteCounts[index] += int32(downlink.getChunkBytes(index))
	}
}

// checkLoss ends the second.
func (mesh *Mesh) checkLoss() {
	downlink := &mesh.downlink
	if lossyDivisor*downlink.lostCount > downlink.receivedCount {
		mesh.counters.LossySeconds++
	}
	downlink.receivedCount, downlink.lostCount = 0, 0
}
