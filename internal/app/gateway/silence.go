package gateway

import "time"

const (
	silenceCheckInterval = time.Second
	// silentCheckCount checks last longer than pathDelayInterval. Counting them makes a pause of this process no silence.
	silentCheckCount = 3
)

// silenceMonitor reports when a viewer has stopped sending RTCP and STUN, and when it sends again.
type silenceMonitor struct {
	// setSilent may be nil.
	setSilent      func(isSilent bool)
	inboundTotal   uint64
	unchangedCount int
}

func (monitor *silenceMonitor) sampleInbound(session *session) {
	if monitor.setSilent == nil {
		return
	}
	transport := session.connection.SCTP().Transport().ICETransport()
	if pair, isSelected := transport.GetSelectedCandidatePairStats(); isSelected {
		monitor.addTotal(transport.Stats().BytesReceived + pair.RequestsReceived + pair.ResponsesReceived)
	}
}

// addTotal takes a number that changes with each packet from the viewer.
func (monitor *silenceMonitor) addTotal(inboundTotal uint64) {
	wasSilent := monitor.unchangedCount >= silentCheckCount
	if monitor.unchangedCount++; inboundTotal != monitor.inboundTotal {
		monitor.inboundTotal, monitor.unchangedCount = inboundTotal, 0
	}
	if isSilent := monitor.unchangedCount >= silentCheckCount; isSilent != wasSilent {
		monitor.setSilent(isSilent)
	}
}
