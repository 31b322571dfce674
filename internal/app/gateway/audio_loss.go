package gateway

import (
	"sync"
	"time"

	"github.com/pion/rtcp"
)

// maxReorderedCount is the largest decrease of a cumulative loss that is attributed to reordered packets.
const maxReorderedCount = 25

// audioLossMeter finds the packets of one audio track that were sent and that the viewer's reports name as lost.
type audioLossMeter struct {
	// addLoss and limiter may be nil.
	addLoss func(packetCount int)
	limiter *levelLimiter

	mutex        sync.Mutex
	lastSequence uint16
	// skippedCount is the sequence numbers without a packet, which a viewer also reports as lost.
	sentCount, skippedCount, lostCount int
	// lastReport is the previous report, and lastSkippedCount was skippedCount at its arrival.
	lastReport       rtcp.ReceptionReport
	lastSkippedCount int
	// lastSentCount was sentCount at lastReportTime.
	lastSentCount  int
	lastReportTime time.Time
	// totalOffset is added to a report's cumulative loss, which restarts at 0 when the viewer recreates its receive stream.
	totalOffset int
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

// getTotalLost returns the cumulative loss of report, which is a signed 24-bit number.
func getTotalLost(report rtcp.ReceptionReport) int { return int(int32(report.TotalLost<<8) >> 8) }

// detectCounterRestart reports whether the FractionLost of report accounts for its whole cumulative loss, and for more than
// the increase since previous.
func detectCounterRestart(previous, report rtcp.ReceptionReport) bool {
	const fractionScale = 256
	total, fraction := getTotalLost(report), int(report.FractionLost)
	expectedCount := int(int16(report.LastSequenceNumber - previous.LastSequenceNumber))
	return total >= 0 && total*fractionScale < (fraction+1)*expectedCount && (total-getTotalLost(previous))*fractionScale < fraction*expectedCount
}

func (meter *audioLossMeter) handleReport(report rtcp.ReceptionReport) {
	meter.mutex.Lock()
	total := getTotalLost(report)
	if detectCounterRestart(meter.lastReport, report) {
		// The viewer never reports the sequence numbers that were skipped between lastReport and the restart.
		meter.totalOffset = meter.lostCount + max(meter.lastSkippedCount, meter.skippedCount-total)
	} else if decrease := getTotalLost(meter.lastReport) - total; decrease > maxReorderedCount {
		meter.totalOffset += decrease // The first report after a restart was lost.
	}
	meter.lastReport, meter.lastSkippedCount = report, meter.skippedCount
	addedCount := max(min(meter.totalOffset+total-meter.skippedCount, meter.sentCount)-meter.lostCount, 0)
	meter.lostCount += addedCount
	startTime, sentCount := meter.lastReportTime, meter.sentCount-meter.lastSentCount
	meter.lastReportTime, meter.lastSentCount = time.Now(), meter.sentCount
	meter.mutex.Unlock()
	if meter.limiter != nil {
		meter.limiter.addAudioReport(startTime, sentCount, addedCount)
	}
	if addedCount > 0 && meter.addLoss != nil {
		meter.addLoss(addedCount)
	}
}
