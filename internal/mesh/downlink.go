package mesh

import "time"

const (
	// The downlink is congested in a second that loses over 1/congestedLossDivisor of the packets, or in
	// which most arrive over paths with a standing queue of congestedQueueDelay.
	congestedLossDivisor = 12
	congestedQueueDelay  = 30 * time.Millisecond
)

// downlinkState counts the current second's packets from all suppliers. What most of them have in common
// is this attendee's own link.
type downlinkState struct{ receivedCount, lostCount, queuedCount int32 }

func (downlink *downlinkState) countPacket(lostCount int, queueDelay time.Duration) {
	downlink.receivedCount, downlink.lostCount = downlink.receivedCount+1, downlink.lostCount+int32(lostCount)
	if queueDelay > congestedQueueDelay {
		downlink.queuedCount++
	}
}

// checkDownlink ends the second.
func (mesh *Mesh) checkDownlink() {
	if downlink := mesh.downlink; congestedLossDivisor*downlink.lostCount > downlink.receivedCount || 2*downlink.queuedCount > downlink.receivedCount {
		mesh.counters.CongestedSeconds++
	}
	mesh.downlink = downlinkState{}
}
