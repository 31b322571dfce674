package spool

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// The resend rates are in bytes per second.
	minResendRate     = 8_000
	initialResendRate = 128_000
	maxResendRate     = 2_000_000
	// While chunks are not sent live, the rate doubles up to unsentRateFactor times theirs, so that the backlog stays
	// bounded. The factor covers each copy, and resends that yield half of the time.
	unsentRateFactor = 2 * requiredCopyCount
	// rateInterval is the time between rate changes. It spans four polls.
	rateInterval = 200 * time.Millisecond
	// baselineWindow is the time after which the baseline accepts a longer route, at the earliest.
	baselineWindow = 2 * time.Second
	// Resends pause while the latest round trip exceeds the baseline by maxQueueDelay. Their rate halves
	// when an interval's mean exceeds it by maxStandingDelay, which drains the queue and so keeps the
	// baseline true. Both margins widen with the link's jitter.
	maxQueueDelay    = 15 * time.Millisecond
	maxStandingDelay = 8 * time.Millisecond
)

// resendPacer is a token bucket whose rate follows the queueing delay that polls measure.
type resendPacer struct {
	rate, tokenBytes                   float64
	refillTime, changeTime, windowTime clock.Instant
	// latestSendTime and latestRoundTrip are those of the newest poll that any server has answered.
	latestSendTime  clock.Instant
	latestRoundTrip time.Duration
	// jitter is the smoothed decrease from one round trip to the next. A growing queue adds nothing to it.
	jitter time.Duration
	// minMeans has the least mean round trip of an interval, in this baselineWindow and the previous one.
	minMeans     [2]time.Duration
	roundTripSum time.Duration
	sampleCount  int
	// wasLimited is true if a resend waited for tokens in this interval, and hasYielded if resends paused.
	wasLimited, hasYielded bool
	// unsentBytes counts the new chunks of this interval that only resends carry. unsentRate is their smoothed rate.
	unsentBytes int
	unsentRate  float64
	// isFallback is true if the round trips are those to the fallback region.
	isFallback bool
}

func (pacer *resendPacer) getBaseline() time.Duration {
	return min(pacer.minMeans[0], pacer.minMeans[1])
}

// addReply takes the first reply to each poll, so that one slow server does not count as a queue.
func (pacer *resendPacer) addReply(now, sendTime clock.Instant) {
	if sendTime <= pacer.latestSendTime {
		return
	}
	roundTrip := now.Sub(sendTime)
	if pacer.latestSendTime == 0 {
		pacer.rate, pacer.minMeans = initialResendRate, [2]time.Duration{roundTrip, roundTrip}
	}
	pacer.jitter += (min(max(pacer.latestRoundTrip-roundTrip, 0), 4*maxQueueDelay) - pacer.jitter) / 16
	pacer.latestSendTime, pacer.latestRoundTrip = sendTime, roundTrip
	pacer.roundTripSum += roundTrip
	pacer.sampleCount++
	if now.Sub(pacer.changeTime) >= rateInterval {
		pacer.changeRate(now, pacer.roundTripSum/time.Duration(pacer.sampleCount))
		pacer.changeTime, pacer.roundTripSum, pacer.sampleCount = now, 0, 0
		pacer.wasLimited, pacer.hasYielded = false, false
	}
}

func (pacer *resendPacer) changeRate(now clock.Instant, meanRoundTrip time.Duration) {
	if now.Sub(pacer.windowTime) >= baselineWindow {
		pacer.windowTime, pacer.minMeans = now, [2]time.Duration{meanRoundTrip, pacer.minMeans[0]}
	}
	pacer.minMeans[0] = min(pacer.minMeans[0], meanRoundTrip)
	pacer.unsentRate += (float64(pacer.unsentBytes)/now.Sub(pacer.changeTime).Seconds() - pacer.unsentRate) / 16
	pacer.unsentBytes = 0
	neededRate := min(unsentRateFactor*pacer.unsentRate, maxResendRate)
	switch {
	case !pacer.wasLimited:
		pacer.rate += (max(initialResendRate, neededRate) - pacer.rate) / 4 // An unused rate is no longer known to fit.
	case meanRoundTrip > pacer.getBaseline()+maxStandingDelay+3*pacer.jitter:
		pacer.rate = max(pacer.rate/2, minResendRate)
	case pacer.rate < neededRate:
		pacer.rate = min(2*pacer.rate, neededRate)
	case !pacer.hasYielded:
		pacer.rate = min(pacer.rate+max(pacer.rate/8, minResendRate), maxResendRate)
	}
}

func (pacer *resendPacer) refillTokens(now clock.Instant, isLiveWaiting bool, yieldingRate float64) {
	rate := pacer.rate
	if isLiveWaiting || pacer.latestRoundTrip > pacer.getBaseline()+maxQueueDelay+4*pacer.jitter {
		pacer.hasYielded = true
		rate = yieldingRate // Yields at once, also to a key frame, without waiting for the next rate change.
	}
	pacer.tokenBytes = min(pacer.tokenBytes+rate*now.Sub(pacer.refillTime).Seconds(), rate*2*resendInterval.Seconds())
	pacer.refillTime = now
}

// consumeTokens reports whether a message may be sent now. The bucket may go into debt by one message.
func (pacer *resendPacer) consumeTokens(messageBytes int) bool {
	if pacer.tokenBytes <= 0 {
		pacer.wasLimited = true
		return false
	}
	pacer.tokenBytes -= float64(messageBytes)
	return true
}
