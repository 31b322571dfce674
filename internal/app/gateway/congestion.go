package gateway

import (
	"sync"
	"time"

	"github.com/pion/rtcp"
)

// A viewer that reports more than 10% loss (in units of 1/256) twice in a row, or whose TCP connection
// is too slow for its video, is congested for firstCongestionDuration, since the cause may be a brief fault of the server
// or the network. If it was congested within congestionMemory, congestionDuration applies.
const (
	congestionLossFraction  = 26
	firstCongestionDuration = 5 * time.Second
	congestionDuration      = 30 * time.Second
	congestionMemory        = time.Minute
	// lossReportDelay covers the two receiver reports that can include one burst of loss.
	lossReportDelay = 2 * time.Second
)

type congestionDetector struct {
	// setCongested may be nil.
	setCongested func(bool)
	// lossyReportCount belongs to the caller of handleReport.
	lossyReportCount int

	mutex sync.Mutex
	// endTime is zero while the viewer is not congested.
	endTime time.Time
	// recoveryTime is when the last congestion ended.
	recoveryTime time.Time
	// isRecoveryMeasured is true once endCongestion has ended a congestion. isRelapse is true if this one has followed the last at once,
	// and padding has not met a narrow link since.
	isRecoveryMeasured, isRelapse bool
	// ignoreEndTime is when reports of loss count again.
	ignoreEndTime time.Time
}

// ignoreLossReports disregards the loss so far, whose cause the caller has removed.
func (detector *congestionDetector) ignoreLossReports() {
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	detector.ignoreEndTime = time.Now().Add(lossReportDelay)
}

func (detector *congestionDetector) isIgnoringLossReports() bool {
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	return time.Now().Before(detector.ignoreEndTime)
}

func (detector *congestionDetector) handleReport(report *rtcp.ReceiverReport, ssrc uint32) {
	for _, block := range report.Reports {
		if block.SSRC == ssrc && block.FractionLost >= congestionLossFraction && !detector.isIgnoringLossReports() {
			detector.lossyReportCount++
		} else if block.SSRC == ssrc {
			detector.lossyReportCount = 0
		}
	}
	isLossy := detector.lossyReportCount >= 2
	if isLossy {
		detector.lossyReportCount = 0
	}
	detector.updateState(isLossy)
}

// updateState starts or extends the congestion if hasEvidence is true, and otherwise ends it when it is due.
func (detector *congestionDetector) updateState(hasEvidence bool) {
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	switch isCongested := !detector.endTime.IsZero(); {
	case detector.setCongested == nil:
	case hasEvidence:
		duration := firstCongestionDuration
		if time.Since(detector.recoveryTime) < congestionMemory {
			duration = congestionDuration
		}
		detector.endTime = time.Now().Add(duration)
		if !isCongested {
			detector.isRelapse = detector.isRecoveryMeasured && time.Since(detector.recoveryTime) < 2*firstCongestionDuration
			detector.setCongested(true)
		}
	case isCongested && time.Now().After(detector.endTime):
		detector.endTime, detector.recoveryTime = time.Time{}, time.Now()
		detector.setCongested(false)
	}
}

// endCongestion follows padding that has passed at the full rate. It does not end a relapse, whose cause padding does not show.
func (detector *congestionDetector) endCongestion() {
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	if !detector.endTime.IsZero() && !detector.isRelapse {
		detector.endTime, detector.recoveryTime, detector.isRecoveryMeasured = time.Time{}, time.Now(), true
		detector.setCongested(false)
	}
}

// delayTrial extends a congestion, because padding at the full rate has not passed.
func (detector *congestionDetector) delayTrial() {
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	if !detector.endTime.IsZero() {
		detector.endTime, detector.isRelapse = time.Now().Add(congestionDuration), false
	}
}
