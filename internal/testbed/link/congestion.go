package link

import "time"

const (
	// Windows count segments.
	minWindow, maxWindow = 4, 256
	// initialRoundCount is the initial window times the pacing gain of a connection's start.
	initialRoundCount = 28
	// A loss is detected a round trip after the next segments, which follow after about lossDetectionDelay, and after
	// 1/reorderDivisor of a round trip more (RFC 8985). It lowers the pace by lossPaceFactor.
	lossDetectionDelay = 15 * time.Millisecond
	reorderDivisor     = 4
	lossPaceFactor     = 0.85
	// Once in drainInterval, BBR holds the window at drainWindow for drainDuration to measure the round trip.
	drainInterval, drainDuration = 10 * time.Second, 200 * time.Millisecond
	drainWindow                  = minWindow
)

// congestionControl models BBR, which the server selects, for a sender that is limited by its media. See
// journal/decisions/tcp-model.md for the calibration.
type congestionControl struct {
	openTime, roundTrip time.Duration
	// window shrinks only when a queue overflows. It stands for BBR's estimate of the path's bandwidth.
	window float64
	// roundCount is the most segments that one round trip has had to carry, and sets the pace.
	roundCount   float64
	nextSendTime time.Duration
	// After a loss, recoveryWindow applies until the segments before recoveryEnd are acknowledged.
	recoveryWindow float64
	recoveryEnd    uint32
	// overflowEnd is the same for an overflow, so that one burst of drops shrinks the window once.
	overflowEnd uint32
}

func newCongestionControl(now, roundTrip time.Duration) congestionControl {
	return congestionControl{openTime: now, roundTrip: roundTrip, window: maxWindow, roundCount: initialRoundCount}
}

func (control *congestionControl) getWindow(now time.Duration, acknowledgedCount uint32) uint32 {
	if (now-control.openTime)%drainInterval >= drainInterval-drainDuration {
		return uint32(min(control.window, drainWindow))
	}
	if acknowledgedCount < control.recoveryEnd {
		return uint32(min(control.window, control.recoveryWindow))
	}
	return uint32(control.window)
}

// reserveSendTime returns when a segment leaves that makes inFlightCount.
func (control *congestionControl) reserveSendTime(now time.Duration, inFlightCount uint32) time.Duration {
	sendTime := max(now, control.nextSendTime)
	control.roundCount = min(max(control.roundCount, float64(inFlightCount)), control.window)
	control.nextSendTime = sendTime + time.Duration(float64(control.roundTrip)/control.roundCount)
	return sendTime
}

func (control *congestionControl) noteAcknowledged(segmentCount uint32) {
	control.window = min(control.window+float64(segmentCount)/control.window, maxWindow)
}

// noteLoss starts packet conservation: for a round trip, a segment leaves only for one that has arrived.
func (control *congestionControl) noteLoss(segment *Packet, sentCount, acknowledgedCount uint32) {
	inFlight := float64(sentCount - acknowledgedCount)
	if segment.dropCause == overflowed && segment.sequence >= control.overflowEnd {
		control.window, control.overflowEnd = max(min(control.window, inFlight)/2, minWindow), sentCount
	}
	if acknowledgedCount >= control.recoveryEnd {
		// The count of acknowledged segments stops at the lost one, so those that arrive after it stay in the window.
		control.recoveryWindow, control.recoveryEnd = max(2*inFlight, minWindow), sentCount
		control.roundCount = max(control.roundCount*lossPaceFactor, initialRoundCount/2)
	}
}
