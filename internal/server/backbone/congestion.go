package backbone

import (
	"math"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/pathrate"
)

// trafficClass is the priority of a message to another region. Audio, its repair and control messages have none, and are never shed.
type trafficClass uint8

// The classes, in the order in which they are shed.
const (
	// unshownClass is main video that is on no channel.
	unshownClass trafficClass = iota
	// auxiliaryClass is video parity, video resends, and the thumbnails that the speakers' region does not show.
	auxiliaryClass
	mainClass
	thumbnailClass
	classCount
)

// classPolicies has the queueing delay above which each class backs off. The servers of a region control their shares of a link
// independently, and these delays give them one order: a class keeps the queue below the delay of the next.
var classPolicies = [classCount]struct {
	maxQueueDelay time.Duration
	// minExcessCount is the number of consecutive decisions above maxQueueDelay before the first decrease. It gives the lower
	// classes time to yield, and lets a key frame pass.
	minExcessCount int
	// decreaseFactor is the part of its rate that a class keeps. A part of a main video is undecodable, and only probes the link.
	// growthPerSecond is the relative increase of a limit.
	decreaseFactor, growthPerSecond float64
}{
	unshownClass:   {40 * time.Millisecond, 1, 0, 0.15},
	auxiliaryClass: {80 * time.Millisecond, 1, 0.5, 0.2},
	mainClass:      {200 * time.Millisecond, 2, 0, 0.3},
	thumbnailClass: {280 * time.Millisecond, 4, 0.5, 0.5},
}

const (
	// sampleWindow is the time over which the least queueing delay counts, so that one late heartbeat means nothing.
	sampleWindow = 150 * time.Millisecond
	// minDrainRate is the fall of the queueing delay, per unit of time, at which a further decrease is needless.
	minDrainRate = 0.05
	// maxLossShare is the loss at which unshownClass yields, for a link that polices its rate without a queue. Other classes
	// yield only to an overflow. It is measured over at least minLossSampleCount messages.
	maxLossShare, minLossSampleCount = 0.05, 200
	// A limit grows only after holdDuration without a queue above its class's delay. That exceeds the interval of key frames, so a
	// link that their bursts fill gets no lower class.
	holdDuration = 2500 * time.Millisecond
	// Within plateauShare of the rate at which the link last overflowed, a limit grows by only plateauGrowth per second.
	plateauShare, plateauGrowth = 0.2, 0.06
	// pauseInterval is how often shown video may be paused instead of limited. A queue that a lower class has built
	// must drain for the audio, but says nothing about the rate that fits.
	pauseInterval = 20 * time.Second
	// linearGrowth restarts a limit of zero, in bytes per second per second.
	linearGrowth = 5000
	// burstDuration is the capacity of a class's token bucket, at its rate. It passes a key frame.
	burstDuration = 250 * time.Millisecond
	// Shown video that sheds a third of its bytes is of no use to viewers, and only probes the link. It then has probeBurstDuration
	// and a third of its queueing delay, so that a failed probe costs no audio.
	probeBurstDuration, probeDelayDivisor = 50 * time.Millisecond, 3
	// maxFollowedRate, in bytes per second, exceeds any main video, and keeps the growth of an unused limit finite.
	maxFollowedRate = 1e9
	// releaseDelay is how long a limit must shed nothing before it is removed. It exceeds the interval of key frames.
	releaseDelay = 3 * time.Second
)

// congestionController limits the video that this server sends to one other region.
type congestionController struct {
	limits [classCount]classLimit
	// samples has the queueing delays of sampleWindow, and at least the last two.
	samples              []delaySample
	sentCount, lostCount int
	// queueDelay is the estimate at decisionTime. A decision follows the previous one by the time that its effect takes to be reported.
	queueDelay               time.Duration
	decisionTime, sampleTime clock.Instant
	// hasOverflowed is true while mainClass has a limit that an overflow has caused.
	hasOverflowed bool
}

type delaySample struct {
	time  clock.Instant
	delay time.Duration
}

// classLimit is a token bucket whose rate is in bytes per second. It applies only while isActive.
type classLimit struct {
	// isPaused sheds everything until the queue has drained. No other pause starts before nextPauseTime.
	isActive, isPaused bool
	nextPauseTime      clock.Instant
	rate, tokens       float64
	// overflowRate is the rate before the last decrease.
	overflowRate float64
	// excessTime is when the queue was last above the class's delay, or the limit was decreased.
	refillTime, shedTime, excessTime clock.Instant
	isProbing                        bool
	// offerTime is that of the last message of mainClass. isUnproven is true from a shed message until the class has
	// passed whole for holdDuration. The limit of an idle class lapses without that proof.
	offerTime  clock.Instant
	isUnproven bool
	// isResumed is true from resumeMainLimit until the limit sheds or falls.
	isResumed bool
	// sentBytes and shedBytes count since the last decision, and excessCount counts the consecutive decisions above the class's delay.
	sentBytes, shedBytes, excessCount int
}

// admitMessage reports whether a message of class may be sent now, and debits it if so.
func (controller *congestionController) admitMessage(now clock.Instant, class trafficClass, messageBytes int) bool {
	limit, cost := &controller.limits[class], messageBytes+packetOverheadBytes
	if limit.isPaused {
		return false
	}
	if limit.isActive {
		burst := burstDuration
		if limit.isProbing {
			burst = probeBurstDuration
		}
		limit.tokens = min(limit.tokens+limit.rate*now.Sub(limit.refillTime).Seconds(), limit.rate*burst.Seconds())
		limit.refillTime = now
		if limit.tokens <= 0 {
			limit.shedTime, limit.shedBytes, limit.isUnproven, limit.isResumed = now, limit.shedBytes+cost, true, false
			return false
		}
		limit.tokens -= float64(cost)
	}
	limit.sentBytes += cost
	return true
}

// resumeMainLimit precedes each message of mainClass. When a turn returns to this server, the last rate applies again if its limit
// lapsed unproven, or if isNarrow, since a sibling sheds on the same link.
func (controller *congestionController) resumeMainLimit(now clock.Instant, isNarrow bool) {
	limit := &controller.limits[mainClass]
	isIdle := now.Sub(limit.offerTime) >= releaseDelay
	if limit.isUnproven && limit.offerTime.Sub(limit.shedTime) >= holdDuration {
		limit.isUnproven = false
	}
	if !limit.isActive && (limit.isUnproven || isIdle && isNarrow) {
		limit.isActive, limit.isResumed, limit.isUnproven, limit.shedTime = true, true, false, now
	}
	limit.offerTime = now
}

func (controller *congestionController) getMaxQueueDelay(class trafficClass) time.Duration {
	if controller.limits[class].isProbing {
		return classPolicies[class].maxQueueDelay / probeDelayDivisor
	}
	return classPolicies[class].maxQueueDelay
}

// isLimiting reports whether lowestClass or a higher one has a limit.
func (controller *congestionController) isLimiting(lowestClass trafficClass) bool {
	return slices.ContainsFunc(controller.limits[lowestClass:], func(limit classLimit) bool { return limit.isActive && !limit.isResumed || limit.isPaused })
}

// addSample takes a measurement of any of the region's servers, whose least round trip is roundTrip.
func (controller *congestionController) addSample(now clock.Instant, sample pathSample, roundTrip time.Duration, isSiblingShedding bool) {
	controller.samples = append(controller.samples, delaySample{time: now, delay: sample.queueDelay})
	for len(controller.samples) > 2 && now.Sub(controller.samples[0].time) > sampleWindow {
		controller.samples = slices.Delete(controller.samples, 0, 1)
	}
	queueDelay := sample.queueDelay
	for _, recent := range controller.samples {
		queueDelay = min(queueDelay, recent.delay)
	}
	controller.sentCount, controller.lostCount = controller.sentCount+sample.sentCount, controller.lostCount+sample.lostCount
	isOnset := false
	for class, policy := range classPolicies {
		limit := &controller.limits[class]
		limit.isPaused = limit.isPaused && queueDelay > policy.maxQueueDelay/2
		if queueDelay > controller.getMaxQueueDelay(trafficClass(class)) {
			limit.excessTime = now
			isOnset = isOnset || limit.excessCount == 0
		}
	}
	if isSiblingShedding {
		controller.followSibling(now, queueDelay)
	}
	controller.increaseLimits(now)
	elapsed := now.Sub(controller.decisionTime)
	if elapsed >= roundTrip+controller.queueDelay+2*sampleWindow || (isOnset && elapsed >= sampleWindow) {
		controller.decreaseLimits(now, queueDelay)
	}
}

// checkOverflow stops main video that overflows a queue too short for its maxQueueDelay. The growing limit then ramps up with
// parts of that video, and returns to 0 when the loss rises.
func (controller *congestionController) checkOverflow(now clock.Instant, detector *pathrate.OverflowDetector) {
	limit := &controller.limits[mainClass]
	controller.hasOverflowed = controller.hasOverflowed && limit.isActive
	switch {
	case limit.isActive && limit.rate == 0:
		detector.ResetBaseLoss()
	case detector.IsOverflowing() || controller.hasOverflowed && detector.HasLossRisen():
		limit.decreaseRate(now, max(now.Sub(controller.decisionTime), sampleWindow), 0)
		controller.hasOverflowed = true
	}
}

// increaseLimits raises the highest class that sheds, and removes the limits that no longer do.
func (controller *congestionController) increaseLimits(now clock.Instant) {
	elapsed := min(now.Sub(controller.sampleTime), time.Second)
	controller.sampleTime = now
	for class := range slices.Backward(controller.limits[:]) {
		limit := &controller.limits[class]
		limit.isActive = limit.isActive && now.Sub(limit.shedTime) < releaseDelay
		if !limit.isActive {
			continue
		}
		limit.increaseRate(now, elapsed, classPolicies[class].growthPerSecond)
		return
	}
}

func (limit *classLimit) increaseRate(now clock.Instant, elapsed time.Duration, growthPerSecond float64) {
	growth := limit.rate*growthPerSecond + linearGrowth
	if math.Abs(limit.rate-limit.overflowRate) < plateauShare*limit.overflowRate {
		growth = limit.rate * plateauGrowth
	}
	if now.Sub(limit.excessTime) >= holdDuration {
		limit.rate += growth * elapsed.Seconds()
	}
}

// followSibling applies while a sibling limits main video on the same link. Both see the same queue, so the rate that
// resumeMainLimit applies rises and falls with the sibling's.
func (controller *congestionController) followSibling(now clock.Instant, queueDelay time.Duration) {
	limit, policy := &controller.limits[mainClass], classPolicies[mainClass]
	switch {
	case limit.isActive:
	case queueDelay > policy.maxQueueDelay/probeDelayDivisor:
		limit.rate, limit.excessTime = 0, now
	default:
		limit.increaseRate(now, min(now.Sub(controller.sampleTime), time.Second), policy.growthPerSecond)
		limit.rate = min(limit.rate, maxFollowedRate)
	}
}

func (controller *congestionController) decreaseLimits(now clock.Instant, queueDelay time.Duration) {
	elapsed := now.Sub(controller.decisionTime)
	isDraining := float64(controller.queueDelay-queueDelay) > minDrainRate*float64(elapsed)
	isLossy := false
	if controller.sentCount >= minLossSampleCount {
		isLossy = float64(controller.lostCount) > maxLossShare*float64(controller.sentCount)
		controller.sentCount, controller.lostCount = 0, 0
	}
	for class := range classCount {
		limit, policy := &controller.limits[class], classPolicies[class]
		limit.excessCount++
		if queueDelay <= controller.getMaxQueueDelay(class) {
			limit.excessCount = 0
		}
		isExcessive := limit.excessCount >= policy.minExcessCount || (limit.excessCount > 0 && limit.isActive)
		switch {
		case limit.isPaused, (!isExcessive || isDraining) && (class != unshownClass || !isLossy):
		case class >= mainClass && !limit.isActive && now >= limit.nextPauseTime:
			limit.isPaused, limit.nextPauseTime, limit.excessCount = true, now.Add(pauseInterval), 0
		default:
			limit.decreaseRate(now, elapsed, policy.decreaseFactor)
		}
		limit.isProbing = limit.isActive && class >= mainClass && 2*limit.shedBytes > limit.sentBytes
		limit.sentBytes, limit.shedBytes = 0, 0
	}
	controller.queueDelay, controller.decisionTime = queueDelay, now
}

// decreaseRate sets the limit to factor times the rate of the last elapsed time.
func (limit *classLimit) decreaseRate(now clock.Instant, elapsed time.Duration, factor float64) {
	limit.overflowRate = float64(limit.sentBytes) / elapsed.Seconds()
	if limit.isActive {
		limit.overflowRate = min(limit.overflowRate, limit.rate)
	}
	limit.isActive, limit.isResumed, limit.rate, limit.tokens = true, false, limit.overflowRate*factor, 0
	limit.refillTime, limit.shedTime, limit.excessTime = now, now, now
}
