package mesh

import (
	"time"

	"example.com/meshrelay/internal/attendee/congestion"
	"example.com/meshrelay/internal/protocol/media/stripe"
)

// A policer on a LAN, such as the rate limit of a Wi-Fi client, has no queue, so it shows only as loss. One lossy path does not tell
// whose policer it is. Its consumer has it paced, and reports that rate as its own. Its supplier lowers its rate if most paths are lossy.

const (
	// lossWindow holds the losses of one key frame.
	lossWindow = 150 * time.Millisecond
	// One path alone needs more gaps than it has associations of video. Fewer suffice if most paths have them.
	minSingleGapCount, minSharedGapCount = 3, 2
	// A policed path is paced at pacedCopyCount times the media's rate, which passes a key frame in about 130 ms.
	pacedCopyCount = 2
	// A policed supplier keeps minPolicedCopyPercent of one copy's rate, and so the audio of all its consumers.
	minPolicedCopyPercent = 180
)

// checkLANLoss ends a lossWindow. It lowers the rate within the site if over two thirds of the consumers there have lost packets.
func (consumers *consumerSet) checkLANLoss() {
	pathCount, lossyCount, receivedRate := 0, 0, 0
	for _, consumer := range consumers.connected {
		if consumer.isLocal && consumer.granted != 0 {
			pathCount, receivedRate = pathCount+1, receivedRate+consumer.receiveRate
			if consumer.loss.IsPoliced(minSharedGapCount) {
				lossyCount++
			}
		}
		consumer.loss = congestion.LossSample{}
	}
	// An office relay has declared its rate. Its consumers all lose packets when they start together.
	uplink := consumers.uplink
	if lossyCount < max(2, pathCount*2/3+1) || !uplink.isOnLAN() || consumers.config.LANRate > 0 || uplink.processor.IsOverloaded() {
		return
	}
	// Half of what has arrived leaves room for key frames.
	if uplink.site.controller.NotePolicer(consumers.now, max(receivedRate/2, minPolicedCopyPercent*consumers.downlink.MediaRate/100)) {
		consumers.shedConsumers()
	}
}

// checkLANLoss ends a lossWindow. It limits the downlink if a supplier on the LAN has lost packets. Padding ends that limit.
func (suppliers *supplierSet) checkLANLoss() {
	downlink := suppliers.downlink
	downlink.isLANPathPoliced = downlink.isLANPathPoliced && downlink.GetCapacity() > 0
	for _, supplier := range suppliers.neighbors {
		if supplier.loss.IsPoliced(minSingleGapCount) && suppliers.table.isLANSupplier(supplier) && supplier.granted&^stripe.Manifests != 0 && downlink.GetCapacity() == 0 {
			downlink.isLANPathPoliced = downlink.NotePolicer(suppliers.now, pacedCopyCount*downlink.MediaRate)
		}
		supplier.loss = congestion.LossSample{}
	}
}

// IsLANPathPoliced reports whether the limit of the downlink is due to loss on the LAN.
func (mesh *Mesh) IsLANPathPoliced() bool {
	return mesh.downlink.isLANPathPoliced && mesh.downlink.limit > 0
}

// limitPolicedRate returns siteRate, in bytes per second, or the rate of a policed path if that is lower.
func (mesh *Mesh) limitPolicedRate(siteRate int) int {
	if mesh.IsLANPathPoliced() {
		return min(siteRate, mesh.downlink.limit)
	}
	return siteRate
}
