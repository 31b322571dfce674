package speaker

import (
	"math"
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// The downlink is congested once feedback waits downlinkQueueDelay in a queue that has stood for downlinkQueueDuration. The
	// packets behind a stall or one key frame arrive together.
	downlinkQueueDelay, downlinkQueueDuration = 180 * time.Millisecond, 200 * time.Millisecond
	// A queue stands while all feedback waits minDownlinkQueueDelay, so the time in which it grows counts.
	minDownlinkQueueDelay = downlinkQueueDelay / 3
	// A queue that is too short for that shows as a loss of over 1/downlinkLossDivisor in a downlinkLossPeriod.
	downlinkLossDivisor, downlinkLossPeriod = 8, 2 * time.Second
	// maxCountedGap bounds the consecutive lost packets that count, since an outage is no congestion.
	maxCountedGap = 8
	// Video pauses for minVideoHold, and for videoHoldFactor times longer after each failure within maxVideoHold of the last try.
	minVideoHold, maxVideoHold, videoHoldFactor = 3 * time.Second, time.Minute, 3
)

// downlinkMonitor decides when the speaker declines the other speakers' video, so that their audio and the feedback arrive.
type downlinkMonitor struct {
	// queueStart is the arrival of the first of the consecutive packets that waited minDownlinkQueueDelay, or 0.
	queueStart clock.Instant
	// The counts cover the forwarder's packets since periodStart.
	periodStart              clock.Instant
	receivedCount, lostCount int
	hold                     time.Duration
	holdEnd                  clock.Instant
	// baseDelay and baseLossShare remained during the last hold, so video does not cause them. Only the excess is congestion.
	baseDelay     time.Duration
	baseLossShare float64
}

func (downlink *downlinkMonitor) isCongested(now clock.Instant) bool { return now < downlink.holdEnd }

// addDelay takes the excess delays of the forwarder's feedback and of the packet that it acknowledges. A longer route raises both.
func (downlink *downlinkMonitor) addDelay(now clock.Instant, returnDelay, uplinkDelay time.Duration) {
	downlink.baseDelay = min(downlink.baseDelay, max(returnDelay, 0))
	switch queueDelay := returnDelay - max(downlink.baseDelay, uplinkDelay); {
	case queueDelay < minDownlinkQueueDelay:
		downlink.queueStart = 0
	case downlink.queueStart == 0:
		downlink.queueStart = now
	case queueDelay >= downlinkQueueDelay && now.Sub(downlink.queueStart) >= downlinkQueueDuration:
		downlink.pauseVideo(now)
	}
}

// addPacket counts a packet of the forwarder that follows gapCount missing ones. gapCount is negative if it was overtaken.
func (downlink *downlinkMonitor) addPacket(now clock.Instant, gapCount int) {
	if !downlink.isCongested(now) {
		downlink.evaluateLoss(now)
	}
	downlink.receivedCount++
	downlink.lostCount += min(max(gapCount, -1), maxCountedGap)
}

// evaluateLoss ends the period after a hold, or after downlinkLossPeriod.
func (downlink *downlinkMonitor) evaluateLoss(now clock.Instant) {
	sentCount := max(downlink.receivedCount+downlink.lostCount, 1)
	lossShare := float64(max(downlink.lostCount, 0)) / float64(sentCount)
	switch {
	case downlink.periodStart < downlink.holdEnd:
		if downlink.lostCount > maxCountedGap {
			downlink.baseLossShare = lossShare
		}
	case now.Sub(downlink.periodStart) < downlinkLossPeriod:
		return
	case downlink.lostCount-int(downlink.baseLossShare*float64(sentCount)) > max(sentCount/downlinkLossDivisor, maxCountedGap):
		downlink.pauseVideo(now)
	default:
		downlink.baseLossShare = min(downlink.baseLossShare, lossShare)
	}
	downlink.startPeriod(now)
}

func (downlink *downlinkMonitor) startPeriod(now clock.Instant) {
	downlink.periodStart, downlink.receivedCount, downlink.lostCount = now, 0, 0
}

// restartBaseline measures baseDelay and baseLossShare from now on.
func (downlink *downlinkMonitor) restartBaseline(now clock.Instant) {
	downlink.baseDelay, downlink.baseLossShare = math.MaxInt64, 0
	downlink.startPeriod(now)
}

func (downlink *downlinkMonitor) pauseVideo(now clock.Instant) {
	if downlink.isCongested(now) {
		return
	}
	if now.Sub(downlink.holdEnd) > maxVideoHold {
		downlink.hold = 0
	}
	downlink.hold = min(max(videoHoldFactor*downlink.hold, minVideoHold), maxVideoHold)
	downlink.holdEnd = now.Add(downlink.hold)
	downlink.restartBaseline(now)
}
