package gateway

import "sync"

// audioLossMeter finds the packets of one audio track that were sent and that the viewer's reports name as lost.
type audioLossMeter struct {
	// addLoss may be nil.
	addLoss func(packetCount int)

	mutex        sync.Mutex
	lastSequence uint16
	// skippedCount is the sequence numbers without a packet, which a viewer also reports as lost.
	sentCount, skippedCount, lostCount int
}

func (meter *audioLossMeter) notePacket(sequence uint16) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	if meter.sentCount > 0 {
		meter.skippedCount += int(sequence - meter.lastSequence - 1)
	}
	meter.lastSequence = sequence
	meter.sentCount++
}

// handleReport takes the cumulative loss of a reception report, which is a signed 24-bit number.
func (meter *audioLossMeter) handleReport(totalLost uint32) {
	meter.mutex.Lock()
	addedCount := max(min(int(int32(totalLost<<8)>>8)-meter.skippedCount, meter.sentCount)-meter.lostCount, 0)
	meter.lostCount += addedCount
	meter.mutex.Unlock()
	if addedCount > 0 && meter.addLoss != nil {
		meter.addLoss(addedCount)
	}
}
