package pathrate

import "time"

const (
	// A sample is a burst if it has minBurstPacketCount packets more than the mean rate gives, as a key frame does.
	minBurstPacketCount = 12
	// A burst is clipped if the loss of those further packets exceeds the steady loss by clippedLossShare.
	clippedLossShare = 0.4
	// A path overflows if it has clipped minClippedCount bursts in a row, and loses minSteadyLossShare between them.
	minClippedCount    = 3
	minSteadyLossShare = 0.03
	// lossMemory is the time constant of the steady rate and loss.
	lossMemory = time.Second
	// Loss has risen once maxExcessLossCount more packets are lost than the base loss explains.
	maxExcessLossCount = 8
)

// OverflowDetector tells the loss of a full queue, which may be too short to show a delay, from random loss. Only the former
// grows with the rate. The zero value has seen no loss.
type OverflowDetector struct {
	// These are decaying sums of the samples that are no bursts.
	seconds, sentCount, lostCount float64
	clippedCount                  int
	baseLossShare, excessCount    float64
}

// AddSample records that lostCount of the sentCount packets of duration were lost.
func (detector *OverflowDetector) AddSample(duration time.Duration, sentCount, lostCount int) {
	sent, lost, steadyShare := float64(sentCount), float64(lostCount), detector.getSteadyLossShare()
	burstCount := sent - detector.sentCount*duration.Seconds()/max(detector.seconds, duration.Seconds())
	if burstCount >= minBurstPacketCount {
		if detector.clippedCount++; lost-steadyShare*sent < clippedLossShare*(1-steadyShare)*burstCount {
			detector.clippedCount = 0
		}
		lost = steadyShare * sent
	} else {
		detector.excessCount = max(detector.excessCount+lost-(1.5*detector.baseLossShare+minSteadyLossShare)*sent, 0)
	}
	weight := max(1-float64(duration)/float64(lossMemory), 0)
	detector.seconds = weight*detector.seconds + duration.Seconds()
	detector.sentCount, detector.lostCount = weight*detector.sentCount+sent, weight*detector.lostCount+lost
}

func (detector *OverflowDetector) getSteadyLossShare() float64 {
	return max(detector.lostCount, 0) / max(detector.sentCount, 1)
}

// IsOverflowing reports whether the steady rate exceeds the path's.
func (detector *OverflowDetector) IsOverflowing() bool {
	return detector.clippedCount >= minClippedCount && detector.getSteadyLossShare() >= minSteadyLossShare
}

// ResetBaseLoss takes the current loss for the path's own. The owner calls it while it sends little.
func (detector *OverflowDetector) ResetBaseLoss() {
	detector.baseLossShare, detector.excessCount, detector.clippedCount = detector.getSteadyLossShare(), 0, 0
}

// HasLossRisen reports whether the loss has clearly exceeded that of the last ResetBaseLoss.
func (detector *OverflowDetector) HasLossRisen() bool {
	return detector.excessCount >= maxExcessLossCount
}
