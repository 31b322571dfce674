package speaker

import "slices"

const (
	// pingLossSampleCount is the inverse weight of a new sample, and the number of samples that a path needs to count as better.
	pingLossSampleCount = 128
	// A path is worse if it loses pingLossMargin more than pingLossFactor times another's share. Loss on the speaker's
	// own uplink affects all paths, and does not explain that.
	pingLossMargin, pingLossFactor = 0.1, 3
)

// pingLoss measures the loss on the path to one server. Only pings have the same size and timing on all paths.
type pingLoss struct {
	// pendingCounters has the packet counters of the pings in flight.
	pendingCounters []uint32
	share           float64
	sampleCount     int
}

// removePacket reports whether the packet with counter was a ping in flight.
func (loss *pingLoss) removePacket(counter uint32) bool {
	index := slices.Index(loss.pendingCounters, counter)
	if index >= 0 {
		loss.pendingCounters = slices.Delete(loss.pendingCounters, index, index+1)
	}
	return index >= 0
}

// addOutcome records whether the packet with counter arrived, if it was a ping.
func (loss *pingLoss) addOutcome(counter uint32, isReceived bool) {
	if !loss.removePacket(counter) {
		return
	}
	loss.sampleCount = min(loss.sampleCount+1, pingLossSampleCount)
	if loss.share -= loss.share / pingLossSampleCount; !isReceived {
		loss.share += 1.0 / pingLossSampleCount
	}
}

// hasLessLoss reports whether link, which has a session, loses far fewer pings than other. TCP hides its loss.
func (link *serverLink) hasLessLoss(other *serverLink) bool {
	return link.pingLoss.sampleCount == pingLossSampleCount && !link.session.GetEndpoint().IsStream &&
		other.pingLoss.share > pingLossMargin+pingLossFactor*link.pingLoss.share
}
